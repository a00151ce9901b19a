package duty

import (
	"cmp"
	"fmt"
	"slices"
)

// The forks that we sign for, by the Beacon API's names.
const (
	Electra = "electra"
	Fulu    = "fulu"
)

const exitDomain = 4

// Fork is a version of the chain's rules, from an epoch on.
type Fork struct {
	Name    string // empty for one that we do not sign for
	Version Version
	Epoch   Epoch
}

// SetForks replaces the fork schedule, and may be called while the chain is in use.
// Of forks that share an epoch, the last one holds.
func (c *Chain) SetForks(forks []Fork) {
	forks = slices.Clone(forks)
	slices.SortStableFunc(forks, func(a, b Fork) int { return cmp.Compare(a.Epoch, b.Epoch) })
	c.forks.Store(&forks)
}

// Forks returns the schedule by epoch, which must not be changed. A chain that was given none is at Fulu from its genesis on.
func (c *Chain) Forks() []Fork {
	if forks := c.forks.Load(); forks != nil {
		return *forks
	}
	return []Fork{{Name: Fulu, Version: c.GenesisForkVersion}}
}

// ForkAt returns the fork that holds in an epoch.
func (c *Chain) ForkAt(e Epoch) Fork {
	holding := Fork{Version: c.GenesisForkVersion}
	for _, f := range c.Forks() {
		if f.Epoch <= e {
			holding = f
		}
	}
	return holding
}

// CheckFork returns why nothing may be signed in an epoch: under rules that we do not know, we cannot tell what is slashable.
func (c *Chain) CheckFork(e Epoch) error {
	if f := c.ForkAt(e); f.Name == "" {
		return fmt.Errorf("from epoch %d the chain is at fork %v, which this version of splitkey does not sign for", f.Epoch, f.Version)
	}
	return nil
}

// Domain is the specification's get_domain for a kind of duty.
func (c *Chain) Domain(k Kind, e Epoch) Root {
	if kinds[k].domain == builderDomain {
		return computeDomain(builderDomain, c.GenesisForkVersion, Root{})
	}
	return computeDomain(kinds[k].domain, c.ForkAt(e).Version, c.GenesisValidatorsRoot)
}

// SigningRoot is the specification's compute_signing_root: the bytes that BLS signs.
func (c *Chain) SigningRoot(m Message) Root {
	return merkle(m.Root(), c.Domain(m.Kind(), m.SignedIn(c)))
}

// ExitRoot is the signing root of a voluntary exit.
func (c *Chain) ExitRoot(epoch Epoch, index ValidatorIndex) Root {
	return merkle(merkle(leaf(epoch), leaf(index)), computeDomain(exitDomain, c.CapellaVersion, c.GenesisValidatorsRoot))
}

// DepositRoot is the signing root of a deposit message. It can be signed before genesis, and is valid on every fork.
func DepositRoot(message Root, genesisForkVersion Version) Root {
	const depositDomain = 3
	return merkle(message, computeDomain(depositDomain, genesisForkVersion, Root{}))
}

func computeDomain(purpose uint32, v Version, genesisValidatorsRoot Root) Root {
	var version Root
	copy(version[:], v[:])
	forkData := merkle(version, genesisValidatorsRoot)
	domain := leaf(uint64(purpose))
	copy(domain[4:], forkData[:28])
	return domain
}

package duty

import (
	"cmp"
	"fmt"
	"slices"
)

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
func (c *Chain) ForkAt(e Epoch) Fork { return c.ForkAmong(c.Forks(), e) }

// ForkAmong is ForkAt by another schedule, in any order.
func (c *Chain) ForkAmong(forks []Fork, e Epoch) Fork {
	holding := Fork{Version: c.GenesisForkVersion}
	for _, f := range forks {
		if holding.Epoch <= f.Epoch && f.Epoch <= e {
			holding = f
		}
	}
	return holding
}

// CheckFork returns why nothing may be signed in an epoch: under rules that we do not know, we cannot tell what is slashable.
func (c *Chain) CheckFork(e Epoch) error {
	if f := c.ForkAt(e); f.Name == "" {
		return fmt.Errorf("from epoch %d the chain is at fork %v, which this version of splitkey does not sign for",
			f.Epoch, f.Version)
	}
	return nil
}

// UnknownFork returns the first fork in the schedule that we do not sign for, and that is not over by an epoch.
func (c *Chain) UnknownFork(e Epoch) (_ Fork, found bool) {
	for _, f := range c.Forks() {
		if epoch := max(f.Epoch, e); c.CheckFork(epoch) != nil {
			return c.ForkAt(epoch), true
		}
	}
	return Fork{}, false
}

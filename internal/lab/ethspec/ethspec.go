// Package ethspec holds the few formulas of Ethereum's consensus specification that the simulated chain and the
// audit judge by. They are written apart from the operator's on purpose, so that one mistake cannot hide in both.
package ethspec

import (
	"crypto/sha256"
	"encoding/binary"
	"math"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Never is the specification's FAR_FUTURE_EPOCH.
const Never duty.Epoch = math.MaxUint64

// Domain says what a signature is for.
type Domain [4]byte

// The domains.
var (
	BeaconProposer       = Domain{0}
	BeaconAttester       = Domain{1}
	Randao               = Domain{2}
	Deposit              = Domain{3}
	VoluntaryExit        = Domain{4}
	SelectionProof       = Domain{5}
	AggregateAndProof    = Domain{6}
	SyncCommittee        = Domain{7}
	SyncSelectionProof   = Domain{8}
	ContributionAndProof = Domain{9}
	ApplicationBuilder   = Domain{0, 0, 0, 1}
)

// The versions of every simulated chain. They belong to no public network.
var (
	GenesisVersion = duty.Version{0x10, 0, 0, 0x38}
	CapellaVersion = duty.Version{0x40, 0, 0, 0x38}
	FuluVersion    = duty.Version{0x70, 0, 0, 0x38}
	GloasVersion   = duty.Version{0x80, 0, 0, 0x38}
	HezeVersion    = duty.Version{0x88, 0, 0, 0x38}
	IzarVersion    = duty.Version{0x8c, 0, 0, 0x38}
)

// Fork is one set of rules, and the epoch from which it holds.
type Fork struct {
	Name    string       `json:"name"`
	Version duty.Version `json:"version"`
	Epoch   duty.Epoch   `json:"epoch"`
}

// Schedule returns the forks of a simulated chain up to Fulu. All before Fulu happened at genesis.
func Schedule(fulu duty.Epoch) []Fork {
	return []Fork{
		{"genesis", GenesisVersion, 0},
		{"altair", duty.Version{0x20, 0, 0, 0x38}, 0},
		{"bellatrix", duty.Version{0x30, 0, 0, 0x38}, 0},
		{"capella", CapellaVersion, 0},
		{"deneb", duty.Version{0x50, 0, 0, 0x38}, 0},
		{"electra", duty.Version{0x60, 0, 0, 0x38}, 0},
		{"fulu", FuluVersion, fulu},
	}
}

// Unknown returns a later fork, whose rules no operator knows.
func Unknown(from duty.Epoch) Fork { return Fork{"unknown", duty.Version{0x90, 0, 0, 0x38}, from} }

// Network is what separates one chain's signatures from any other's.
type Network struct {
	ValidatorsRoot duty.Root
	SlotsPerEpoch  int
	Forks          []Fork // in order, the first at epoch 0
}

// ForkAt returns the fork in force in an epoch.
func (n Network) ForkAt(e duty.Epoch) (now Fork) {
	for _, f := range n.Forks {
		if f.Epoch <= e {
			now = f
		}
	}
	return now
}

func (n Network) epochOf(s duty.Slot) duty.Epoch { return duty.Epoch(s) / duty.Epoch(n.SlotsPerEpoch) }

// SigningRoot returns what is signed for an object of an epoch.
func (n Network) SigningRoot(d Domain, e duty.Epoch, object duty.Root) duty.Root {
	return SigningRoot(d, n.ForkAt(e).Version, n.ValidatorsRoot, object)
}

// Slashable returns what is signed for an attestation or a block header.
func (n Network) Slashable(m duty.Message) duty.Root {
	if header, ok := m.(duty.Header); ok {
		return n.SigningRoot(BeaconProposer, n.epochOf(header.Slot), m.Root())
	}
	return n.SigningRoot(BeaconAttester, m.(duty.Attestation).Target.Epoch, m.Root())
}

// SlotOf returns the slot of an attestation or a block header.
func SlotOf(m duty.Message) duty.Slot {
	if vote, ok := m.(duty.Attestation); ok {
		return vote.Slot
	}
	header, _ := m.(duty.Header)
	return header.Slot
}

// SigningRoot is compute_domain and compute_signing_root.
func SigningRoot(d Domain, version duty.Version, validatorsRoot, object duty.Root) duty.Root {
	var padded, domain duty.Root
	copy(padded[:], version[:])
	forkData := Pair(padded, validatorsRoot)
	copy(domain[copy(domain[:], d[:]):], forkData[:])
	return Pair(object, domain)
}

// Number returns the hash tree root of a uint64.
func Number[N ~uint64](n N) (root duty.Root) {
	binary.LittleEndian.PutUint64(root[:], uint64(n))
	return root
}

// Pair returns the hash tree root of a container of two fields, given theirs.
func Pair(first, second duty.Root) duty.Root { return sha256.Sum256(append(first[:], second[:]...)) }

// RootOf returns an object's hash tree root, or zero, which nobody signs, if a list in it is too long to have one.
func RootOf[T interface{ HashTreeRoot() ([32]byte, error) }](object T) duty.Root {
	root, err := object.HashTreeRoot()
	if err != nil {
		return duty.Root{}
	}
	return root
}

// Package duty describes what a validator owes the chain: the kinds of duty, the
// values that a committee agrees on, when a value is valid, and what gets signed.
package duty

import (
	"sync/atomic"
	"time"

	"github.com/splitkey/splitkey/internal/base/hextext"
)

type (
	// Slot counts slots from genesis.
	Slot uint64
	// Epoch counts epochs from genesis.
	Epoch uint64
	// ValidatorIndex is a validator's place in the chain's registry.
	ValidatorIndex uint64
	// Root is an SSZ hash tree root.
	Root [32]byte
	// Version names a fork.
	Version [4]byte
	// Address is an execution-layer account.
	Address [20]byte
)

// Chain holds a network's clock and what separates its signatures from any other's.
type Chain struct {
	Genesis               time.Time
	SlotLength            time.Duration
	SlotsPerEpoch         uint64
	Deadline              time.Duration // of attestations, before Gloas. DeadlineIn gives a slot's own
	ProposalDeadline      time.Duration // if proposals are due sooner
	GenesisValidatorsRoot Root
	GenesisForkVersion    Version
	CapellaVersion        Version // exits are signed with it for ever

	// Where these are zero, nobody aggregates.
	AggregatorsPerCommittee  uint64
	AggregatorsPerSyncSubnet uint64
	SyncCommitteeSize        uint64
	SyncPeriod               Epoch // how long a sync committee serves

	// These are all that changes while we run.
	forks      atomic.Pointer[[]Fork]
	blobLimits atomic.Pointer[[]Limit]
}

// SlotAt returns the slot that holds t. Before genesis there is none.
func (c *Chain) SlotAt(t time.Time) (Slot, bool) {
	if t.Before(c.Genesis) {
		return 0, false
	}
	return Slot(t.Sub(c.Genesis) / c.SlotLength), true
}

// Start returns the moment at which a slot begins.
func (c *Chain) Start(s Slot) time.Time { return c.Genesis.Add(time.Duration(s) * c.SlotLength) }

// Due returns the moment from which nothing slashable may be signed for a slot, and aggregation starts.
func (c *Chain) Due(s Slot) time.Time { return c.Start(s).Add(c.DeadlineIn(s)) }

// UntilDue returns how long it is until the next Due of a slot whose number is a multiple of every.
// An operator is awake then anyway, so periodic jobs that wait for this cost no waking of their own.
// The result is that many slots at most, also before genesis, since the clock may be set meanwhile.
func (c *Chain) UntilDue(now time.Time, every Slot) time.Duration {
	slot, _ := c.SlotAt(now)
	slot -= slot % every
	if !now.Before(c.Due(slot)) {
		slot += every
	}
	return min(c.Due(slot).Sub(now), time.Duration(every)*c.SlotLength)
}

// EpochOf returns the epoch that holds a slot.
func (c *Chain) EpochOf(s Slot) Epoch { return Epoch(uint64(s) / c.SlotsPerEpoch) }

// FirstSlot returns the slot that starts an epoch.
func (c *Chain) FirstSlot(e Epoch) Slot { return Slot(uint64(e) * c.SlotsPerEpoch) }

// MarshalText writes 0x hex.
func (r Root) MarshalText() ([]byte, error) { return hextext.Encode(r[:]), nil }

// UnmarshalText reads 0x hex.
func (r *Root) UnmarshalText(text []byte) error { return hextext.Decode(r[:], text) }

func (r Root) String() string { return string(hextext.Encode(r[:])) }

// MarshalText writes 0x hex.
func (v Version) MarshalText() ([]byte, error) { return hextext.Encode(v[:]), nil }

// UnmarshalText reads 0x hex.
func (v *Version) UnmarshalText(text []byte) error { return hextext.Decode(v[:], text) }

func (v Version) String() string { return string(hextext.Encode(v[:])) }

// MarshalText writes 0x hex.
func (a Address) MarshalText() ([]byte, error) { return hextext.Encode(a[:]), nil }

// UnmarshalText reads 0x hex.
func (a *Address) UnmarshalText(text []byte) error { return hextext.Decode(a[:], text) }

func (a Address) String() string { return string(hextext.Encode(a[:])) }

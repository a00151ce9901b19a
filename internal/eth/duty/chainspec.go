package duty

import (
	"errors"
	"fmt"
	"time"
)

// wholeSlot is a slot's length in basis points.
const wholeSlot = 10_000

// ChainSpec is all that Splitkey needs to know of a network and that never changes.
//
// Every rule against slashing counts slots and epochs, so no beacon node may say when those begin.
// A known network's chain spec is built in. For any other network a person confirms the chain spec once,
// and the operator or the pool signs it. The zero value means that there is none.
//
// The narrow types keep arithmetic on time from overflowing.
type ChainSpec struct {
	GenesisTime   uint32 `codec:"1,genesis_time"`    // in Unix seconds
	SlotMS        uint32 `codec:"2,slot_ms"`         // the length of a slot
	SlotsPerEpoch uint16 `codec:"3,slots_per_epoch"` // the length of an epoch

	// In basis points of a slot.
	AttestationDue uint16 `codec:"4,attestation_due_bps"` // when the wait for the block ends, in basis points of a slot
	AggregateDue   uint16 `codec:"5,aggregate_due_bps"`   // when aggregation starts, likewise

	// Where these are zero, nobody aggregates.
	AggregatorsPerCommittee  uint16 `codec:"6,aggregators_per_committee"`
	AggregatorsPerSyncSubnet uint16 `codec:"7,aggregators_per_sync_subnet"` // likewise
	SyncCommitteeSize        uint16 `codec:"8,sync_committee_size"`         // 0 if there is none
	SyncPeriod               uint16 `codec:"9,sync_period_epochs"`          // how long a sync committee serves

	CapellaVersion Version `codec:"10,capella_fork_version"` // for exits
}

// Ethereum's own deadlines, in basis points of a slot.
const (
	UsualAttestationDue = 3333
	UsualAggregateDue   = 6667
)

// IsZero reports whether there is no chain spec.
func (s ChainSpec) IsZero() bool { return s == ChainSpec{} }

// Check returns why no chain can have this spec.
func (s ChainSpec) Check() error {
	switch {
	case s.GenesisTime == 0 || s.SlotMS == 0 || s.SlotsPerEpoch == 0:
		return errors.New("the chain spec has no genesis time, slot length or epoch length")
	case s.AttestationDue == 0 || s.AttestationDue >= s.AggregateDue || s.AggregateDue > wholeSlot:
		return errors.New("the chain spec's attestations are not due before its aggregates, within the slot")
	case s.SyncCommitteeSize != 0 && (s.SyncCommitteeSize < SyncSubnets || s.SyncPeriod == 0):
		return errors.New("the chain spec's sync committee is too small, or has no period")
	}
	return nil
}

// CountsSlotsLike reports whether two chain specs agree on when every slot and epoch begins.
func (s ChainSpec) CountsSlotsLike(other ChainSpec) bool {
	return s.GenesisTime == other.GenesisTime && s.SlotMS == other.SlotMS && s.SlotsPerEpoch == other.SlotsPerEpoch
}

// Contradicts reports whether there are two chain specs, and they differ.
func (s ChainSpec) Contradicts(other ChainSpec) bool {
	return !s.IsZero() && !other.IsZero() && s != other
}

// Timing says in words when slots and epochs begin.
func (s ChainSpec) Timing() string {
	return fmt.Sprintf("genesis at %d (%s UTC), with epochs of %d slots of %v",
		s.GenesisTime, s.genesis().UTC().Format(time.DateTime), s.SlotsPerEpoch, s.slotLength())
}

func (s ChainSpec) genesis() time.Time { return time.Unix(int64(s.GenesisTime), 0) }

func (s ChainSpec) slotLength() time.Duration { return time.Duration(s.SlotMS) * time.Millisecond }

// NewChain returns a network's chain, with no forks yet. The spec must have passed Check.
func NewChain(network Network, s ChainSpec) *Chain {
	basisPoint := s.slotLength() / wholeSlot
	return &Chain{
		Genesis:                  s.genesis(),
		SlotLength:               s.slotLength(),
		SlotsPerEpoch:            uint64(s.SlotsPerEpoch),
		Deadline:                 basisPoint * time.Duration(s.AggregateDue),
		ProposalDeadline:         basisPoint * time.Duration(s.AttestationDue),
		GenesisValidatorsRoot:    network.GenesisValidatorsRoot,
		GenesisForkVersion:       network.GenesisForkVersion,
		CapellaVersion:           s.CapellaVersion,
		AggregatorsPerCommittee:  uint64(s.AggregatorsPerCommittee),
		AggregatorsPerSyncSubnet: uint64(s.AggregatorsPerSyncSubnet),
		SyncCommitteeSize:        uint64(s.SyncCommitteeSize),
		SyncPeriod:               Epoch(s.SyncPeriod),
	}
}

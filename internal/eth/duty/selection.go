package duty

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/splitkey/splitkey/internal/base/tbls"
)

// SelectionLead is how many slots ahead we learn who aggregates, so that the beacon node has time to join the subnet.
const SelectionLead = 2

var selectionTraits = traits{
	name:         "selection",
	domain:       selectionDomain,
	phase:        aggregating,
	parseMessage: parseSelection,
	onlyMessage:  func(_ *Chain, d Duty, _ ProposerConfig) Message { return Selection{d.Slot} },
}

// An early selection is the same signature, made SelectionLead slots before. Duty.Slot is when it is made.
var earlySelectionTraits = traits{
	name:         "early selection",
	domain:       selectionDomain,
	phase:        idling,
	parseMessage: parseSelection,
	onlyMessage:  func(_ *Chain, d Duty, _ ProposerConfig) Message { return Selection{d.Slot + SelectionLead} },
}

// Selection is what an attester signs to learn whether it aggregates. The signature is its selection proof.
type Selection struct{ Slot Slot }

// Kind implements Message.
func (Selection) Kind() Kind { return KindSelection }

// Root implements Message.
func (s Selection) Root() Root { return leaf(s.Slot) }

// SignedIn implements Message.
func (s Selection) SignedIn(c *Chain) Epoch { return c.EpochOf(s.Slot) }

// Bytes implements Message.
func (s Selection) Bytes() []byte { return binary.LittleEndian.AppendUint64(nil, uint64(s.Slot)) }

// Check implements Message.
func (s Selection) Check(_ *Chain, d Duty) error {
	if d.Kind == KindEarlySelection {
		return differs("slot", s.Slot, d.Slot+SelectionLead)
	}
	return cmp.Or(differs("kind", s.Kind(), d.Kind), differs("slot", s.Slot, d.Slot))
}

func parseSelection(b []byte) (Message, error) {
	if len(b) != 8 {
		return nil, fmt.Errorf("a slot has 8 bytes, not %d", len(b))
	}
	return Selection{Slot(binary.LittleEndian.Uint64(b))}, nil
}

// Selects reports whether the signature that a duty needs lets it go ahead. For an aggregate
// or a contribution, that is the specification's is_aggregator or is_sync_committee_aggregator.
func (c *Chain) Selects(d Duty, proof tbls.Signature) bool {
	var members, wanted uint64
	switch d.Kind {
	case KindAggregate:
		members, wanted = d.CommitteeLength, c.AggregatorsPerCommittee
	case KindContribution:
		members, wanted = c.SyncCommitteeSize/SyncSubnets, c.AggregatorsPerSyncSubnet
	default:
		return true
	}
	hash := sha256.Sum256(proof[:])
	return wanted > 0 && binary.LittleEndian.Uint64(hash[:])%max(1, members/wanted) == 0
}

package duty

import (
	"cmp"
	"encoding/binary"
	"fmt"
)

// SyncSubnets is how many parts the sync committee has. Each is aggregated by itself.
const SyncSubnets = 4

var syncMessageTraits = traits{
	name:         "sync message",
	domain:       syncMessageDomain,
	waitsForHead: true,
	leaderless:   true,
	parseMessage: func(b []byte) (Message, error) { return parseSyncMessage(b) },
	parseValue:   func(b []byte) (Value, error) { return parseSyncMessage(b) },
}

// SyncMessage is a sync committee member's vote for a head. Only the head is signed.
type SyncMessage struct {
	Slot Slot
	Head Root
}

// Kind implements Message.
func (SyncMessage) Kind() Kind { return KindSyncMessage }

// Root implements Message.
func (m SyncMessage) Root() Root { return m.Head }

// SignedIn implements Message.
func (m SyncMessage) SignedIn(c *Chain) Epoch { return c.EpochOf(m.Slot) }

// Bytes implements Message and Value.
func (m SyncMessage) Bytes() []byte {
	return append(binary.LittleEndian.AppendUint64(nil, uint64(m.Slot)), m.Head[:]...)
}

// Message implements Value.
func (m SyncMessage) Message() Message { return m }

// Check implements Message.
func (m SyncMessage) Check(_ *Chain, d Duty) error {
	return cmp.Or(differs("kind", m.Kind(), d.Kind), differs("slot", m.Slot, d.Slot))
}

// Fits implements Value. Honest nodes can differ on the head.
func (m SyncMessage) Fits(v View) error { return differs("slot", m.Slot, v.Slot) }

func parseSyncMessage(b []byte) (SyncMessage, error) {
	if len(b) != 40 {
		return SyncMessage{}, fmt.Errorf("a sync message has 40 bytes, not %d", len(b))
	}
	return SyncMessage{Slot(binary.LittleEndian.Uint64(b)), Root(b[8:])}, nil
}

var syncSelectionTraits = traits{
	name:         "sync selection",
	domain:       syncSelectionDomain,
	phase:        aggregating,
	part:         func(d Duty) uint64 { return d.CommitteeIndex },
	parseMessage: parseSyncSelection,
	onlyMessage:  func(_ *Chain, d Duty, _ ProposerConfig) Message { return SyncSelection{d.Slot, d.CommitteeIndex} },
}

// SyncSelection is the specification's SyncAggregatorSelectionData: a Selection for a subnet of the sync committee.
type SyncSelection struct {
	Slot   Slot
	Subnet uint64
}

// Kind implements Message.
func (SyncSelection) Kind() Kind { return KindSyncSelection }

// Root implements Message.
func (s SyncSelection) Root() Root { return merkle(leaf(s.Slot), leaf(s.Subnet)) }

// SignedIn implements Message.
func (s SyncSelection) SignedIn(c *Chain) Epoch { return c.EpochOf(s.Slot) }

// Bytes implements Message.
func (s SyncSelection) Bytes() []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, uint64(s.Slot)), s.Subnet)
}

// Check implements Message.
func (s SyncSelection) Check(_ *Chain, d Duty) error {
	return cmp.Or(
		differs("kind", s.Kind(), d.Kind),
		differs("slot", s.Slot, d.Slot),
		differs("subnet", s.Subnet, d.CommitteeIndex),
	)
}

func parseSyncSelection(b []byte) (Message, error) {
	if len(b) != 16 {
		return nil, fmt.Errorf("a sync selection has 16 bytes, not %d", len(b))
	}
	return SyncSelection{Slot(binary.LittleEndian.Uint64(b)), binary.LittleEndian.Uint64(b[8:])}, nil
}

package duty

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/attestantio/go-eth2-client/spec/phase0"
)

var attestationTraits = traits{
	name:         "attestation",
	domain:       attesterDomain,
	slashable:    true,
	waitsForHead: true,
	leaderless:   true,
	parseMessage: func(b []byte) (Message, error) { return parseAttestation(b) },
	parseValue:   func(b []byte) (Value, error) { return parseAttestation(b) },
}

// Checkpoint is one end of a finality vote.
type Checkpoint struct {
	Epoch Epoch `json:"epoch,string"`
	Root  Root  `json:"root"`
}

// Attestation is the specification's AttestationData, and marshals to the Beacon API's JSON.
// It is both the value agreed on and the message signed.
type Attestation struct {
	Slot   Slot       `json:"slot,string"`
	Index  uint64     `json:"index,string"`
	Head   Root       `json:"beacon_block_root"`
	Source Checkpoint `json:"source"`
	Target Checkpoint `json:"target"`
}

// Kind implements Message.
func (Attestation) Kind() Kind { return KindAttestation }

// Root implements Message.
// It is needed for each frame of a vote, as Bytes is, and the library's reflection would cost several times as much.
func (a Attestation) Root() Root {
	source, target := merkle(leaf(a.Source.Epoch), a.Source.Root), merkle(leaf(a.Target.Epoch), a.Target.Root)
	firstFour := merkle(merkle(leaf(a.Slot), leaf(a.Index)), merkle(a.Head, source))
	return merkle(firstFour, merkle(merkle(target, Root{}), merkle(Root{}, Root{})))
}

// SignedIn implements Message.
func (a Attestation) SignedIn(*Chain) Epoch { return a.Target.Epoch }

// Bytes implements Message and Value.
func (a Attestation) Bytes() []byte {
	const size = 128
	number := binary.LittleEndian.AppendUint64
	b := number(make([]byte, 0, size), uint64(a.Slot))
	b = append(number(b, a.Index), a.Head[:]...)
	b = append(number(b, uint64(a.Source.Epoch)), a.Source.Root[:]...)
	return append(number(b, uint64(a.Target.Epoch)), a.Target.Root[:]...)
}

// Message implements Value.
func (a Attestation) Message() Message { return a }

// Check implements Message. The epoch plan relies on it: a vote cast in epoch E has target E and a source below E.
func (a Attestation) Check(c *Chain, d Duty) error {
	if a.Source.Epoch >= a.Target.Epoch && a.Source.Epoch != 0 {
		return fmt.Errorf("source epoch %d is not before target epoch %d", a.Source.Epoch, a.Target.Epoch)
	}
	return cmp.Or(
		differs("kind", a.Kind(), d.Kind),
		differs("slot", a.Slot, d.Slot),
		a.checkIndex(c.RulesAt(d.Slot)),
		differs("target epoch", a.Target.Epoch, c.EpochOf(d.Slot)),
	)
}

// checkIndex allows 1, for a head whose payload is present, only where the payload is apart from its block.
func (a Attestation) checkIndex(rules *Rules) error {
	if a.Index == 1 && rules.SeparatePayload {
		return nil
	}
	return differs("index", a.Index, 0)
}

// Fits implements Value. Honest nodes can differ on the head and on its payload, so those are left to View.FirstHand.
//
// A vote for another target than our node's would help to justify a chain that our node does not follow.
// A node that rejects a bad chain shows only empty slots, so a node with no block of the epoch is no exception.
//
// In an epoch's first slot, the target is the head, and honest nodes can differ on it.
// There a member that lacks the slot's block lets any target through.
// Every member lets its last two heads through, since the slot's block may orphan the last one.
func (a Attestation) Fits(v View) error {
	own, ok := v.Own.(Attestation)
	if !ok {
		return errors.New("no attestation data of our own to compare with")
	}
	if a.Target.Root != own.Target.Root && !v.LacksFirstBlock && !v.hadBeforeEpoch(a.Target.Root) {
		return differs("target root", a.Target.Root, own.Target.Root)
	}
	if !v.SeparatePayload && a.Index != own.Index {
		return differs("index", a.Index, own.Index)
	}
	return cmp.Or(
		differs("slot", a.Slot, v.Slot),
		differs("source", a.Source, own.Source),
		differs("target epoch", a.Target.Epoch, own.Target.Epoch),
	)
}

func (a Attestation) spec() *phase0.AttestationData {
	return &phase0.AttestationData{
		Slot:            phase0.Slot(a.Slot),
		Index:           phase0.CommitteeIndex(a.Index),
		BeaconBlockRoot: phase0.Root(a.Head),
		Source:          &phase0.Checkpoint{Epoch: phase0.Epoch(a.Source.Epoch), Root: phase0.Root(a.Source.Root)},
		Target:          &phase0.Checkpoint{Epoch: phase0.Epoch(a.Target.Epoch), Root: phase0.Root(a.Target.Root)},
	}
}

func parseAttestation(b []byte) (Attestation, error) {
	var data phase0.AttestationData
	if err := data.UnmarshalSSZ(b); err != nil {
		return Attestation{}, fmt.Errorf("attestation data: %w", err)
	}
	return attestationOf(&data), nil
}

func attestationOf(data *phase0.AttestationData) Attestation {
	return Attestation{
		Slot:   Slot(data.Slot),
		Index:  uint64(data.Index),
		Head:   Root(data.BeaconBlockRoot),
		Source: Checkpoint{Epoch(data.Source.Epoch), Root(data.Source.Root)},
		Target: Checkpoint{Epoch(data.Target.Epoch), Root(data.Target.Root)},
	}
}

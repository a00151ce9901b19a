package duty

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/attestantio/go-eth2-client/spec/gloas"
	"github.com/attestantio/go-eth2-client/spec/phase0"
)

// ErrNoBlock is a beacon node's answer that a slot has no block. No payload attestation is then owed.
var ErrNoBlock = errors.New("the node has seen no block of the slot")

// ErrNotFinal says that a beacon node's word on a slot's payload may still change.
var ErrNotFinal = errors.New("the payload's blobs may still come")

var payloadAttestationTraits = traits{
	name:         "payload attestation",
	domain:       payloadAttesterDomain,
	phase:        attestingPayload,
	leaderless:   true,
	parseMessage: func(b []byte) (Message, error) { return parsePayloadAttestation(b) },
	parseValue:   func(b []byte) (Value, error) { return parsePayloadAttestation(b) },
}

// PayloadAttestation is the specification's PayloadAttestationData, and marshals to the Beacon API's JSON.
// It says whether the payload and the blobs of a slot's block came in time.
type PayloadAttestation struct {
	Block          Root `json:"beacon_block_root"`
	Slot           Slot `json:"slot,string"`
	PayloadPresent bool `json:"payload_present"`
	BlobsAvailable bool `json:"blob_data_available"`
}

// Kind implements Message.
func (PayloadAttestation) Kind() Kind { return KindPayloadAttestation }

// Root implements Message.
func (p PayloadAttestation) Root() Root { return must(p.spec().HashTreeRoot()) }

// SignedIn implements Message.
func (p PayloadAttestation) SignedIn(c *Chain) Epoch { return c.EpochOf(p.Slot) }

// Bytes implements Message and Value.
func (p PayloadAttestation) Bytes() []byte { return must(p.spec().MarshalSSZ()) }

// Message implements Value.
func (p PayloadAttestation) Message() Message { return p }

// Check implements Message.
func (p PayloadAttestation) Check(c *Chain, d Duty) error {
	return cmp.Or(differs("kind", p.Kind(), d.Kind), differs("slot", p.Slot, d.Slot), c.checkKind(p.Kind(), p.Slot))
}

// Fits implements Value. Honest nodes can differ on all but the slot, so the rest is left to FirstHand.
func (p PayloadAttestation) Fits(v View) error {
	if p.Block == (Root{}) {
		return errors.New("the payload attestation names no block")
	}
	return differs("slot", p.Slot, v.Slot)
}

// Claims counts what the vote says has come: 2 for the payload, and 1 for the blobs.
func (p PayloadAttestation) Claims() (claims int) {
	if p.PayloadPresent {
		claims += 2
	}
	if p.BlobsAvailable {
		claims++
	}
	return claims
}

// Full reports whether the vote says that both the payload and the blobs have come. No other is cast before BlobsDue.
func (p PayloadAttestation) Full() bool { return p.PayloadPresent && p.BlobsAvailable }

// Empty returns the vote that nothing of the block's payload has come. A split committee falls back on that vote.
func (p PayloadAttestation) Empty() PayloadAttestation {
	return PayloadAttestation{Block: p.Block, Slot: p.Slot}
}

// FirstHand reports whether a member may cast the vote on its own node's word alone.
//
// A member that lacks the payload or the blobs may also cast the empty vote. A member that has both may not.
// So no liar can have a payload voted absent that every honest member has seen.
// Yet 2f + 1 honest members can always agree on one block: f + 1 of them have both, or f + 1 may cast the empty vote.
func (p PayloadAttestation) FirstHand(v View) bool {
	own, answered := v.Own.(PayloadAttestation)
	if !answered {
		return false
	}
	return p == own || !own.Full() && p == own.Empty()
}

func (p PayloadAttestation) spec() *gloas.PayloadAttestationData {
	return &gloas.PayloadAttestationData{
		BeaconBlockRoot:   phase0.Root(p.Block),
		Slot:              phase0.Slot(p.Slot),
		PayloadPresent:    p.PayloadPresent,
		BlobDataAvailable: p.BlobsAvailable,
	}
}

func parsePayloadAttestation(b []byte) (PayloadAttestation, error) {
	var data gloas.PayloadAttestationData
	if err := data.UnmarshalSSZ(b); err != nil {
		return PayloadAttestation{}, fmt.Errorf("payload attestation: %w", err)
	}
	return PayloadAttestation{
		Block:          Root(data.BeaconBlockRoot),
		Slot:           Slot(data.Slot),
		PayloadPresent: data.PayloadPresent,
		BlobsAvailable: data.BlobDataAvailable,
	}, nil
}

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

// Fits implements Value. Honest nodes can differ on all but the slot, so the rest is left to the engine.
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

// Variants returns the four votes on a vote's block, from the one that claims nothing to the full one.
func (p PayloadAttestation) Variants() [4]PayloadAttestation {
	return [...]PayloadAttestation{
		{p.Block, p.Slot, false, false}, {p.Block, p.Slot, false, true},
		{p.Block, p.Slot, true, false}, {p.Block, p.Slot, true, true},
	}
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

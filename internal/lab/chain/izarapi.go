package chain

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	apigloas "github.com/attestantio/go-eth2-client/api/v1/gloas"
	"github.com/attestantio/go-eth2-client/spec/gloas"

	"github.com/splitkey/splitkey/internal/base/hextext"
	"github.com/splitkey/splitkey/internal/base/vrf"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/heze"
	"github.com/splitkey/splitkey/internal/eth/izar"
	"github.com/splitkey/splitkey/internal/lab/builders"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
	"github.com/splitkey/splitkey/internal/lab/record"
)

// This file has what a node answers differently under Izar. The Beacon API says nothing of that fork, so the forms are
// those that eth/izar/assumed.go lists.

var (
	errNotSSZ    = errors.New("under Izar, send this as SSZ")
	errAfterIzar = &apiError{Code: http.StatusGone, Message: "Izar has removed this"}
)

// untilIzar serves an endpoint for something that the fork removes.
func (s *server) untilIzar(serve func(*call) error) func(*call) error {
	return func(c *call) error {
		if s.world.underIzar(c.view.slot) {
			return errAfterIzar
		}
		return serve(c)
	}
}

// keyIn returns a validator's "pubkey" in an epoch. Izar's state has no BLS key.
func (s *server) keyIn(e duty.Epoch, v duty.ValidatorIndex) record.Hex {
	a := s.registry.account(v)
	if e >= s.world.IzarEpoch() && a.xmssKey != (xmss.PublicKey{}) {
		return slices.Clone(a.xmssKey[:])
	}
	return slices.Clone(a.key[:])
}

// izarFields puts Izar's fields into the description of a validator.
func (a account) izarFields(validator object) {
	const pqVersion = 3
	version, address := a.credentials[0], duty.Address(a.credentials[12:])
	if a.registered {
		version = pqVersion
	} else if version == blsPrefix {
		address = duty.Address{}
	}
	delete(validator, "withdrawal_credentials")
	validator["version"], validator["vrf_root"] = fmt.Sprint(version), record.Hex(a.vrfRoot[:])
	validator["execution_address"], validator["max_effective_balance"] = address, fmt.Sprint(a.izarCapGwei)
}

// readVRFProof returns the reveal in a request for a block, if it is the proposer's for that slot.
func (s *server) readVRFProof(c *call, slot duty.Slot, proposer duty.ValidatorIndex) (*vrf.Proof, error) {
	proof := new(vrf.Proof)
	encoded := make([]byte, binary.Size(proof))
	if err := hextext.Decode(encoded, []byte(c.request.URL.Query().Get("randao_reveal"))); err != nil {
		return nil, badRequest(fmt.Errorf("randao_reveal: %w", err))
	}
	_, _ = binary.Decode(encoded, binary.BigEndian, proof) // it has the right size
	if !proof.Verify(s.registry.account(proposer).vrfRoot, uint64(slot)) {
		return nil, badRequest(fmt.Errorf("randao_reveal is not that of validator %d", proposer))
	}
	return proof, nil
}

// formsOf returns a draft as a node gives it. The reveal is nil before Izar.
func (s *server) formsOf(draft *apigloas.BlockContents, reveal *vrf.Proof) builders.Forms {
	if reveal == nil {
		return builders.FormsOf(s.network, draft)
	}
	contents := builders.IzarContents(s.network, draft, reveal)
	return builders.Forms{Block: heze.Wrap(contents.Block), Envelope: heze.Wrap(contents.ExecutionPayloadEnvelope), Contents: heze.Wrap(contents)}
}

// checkAccepted refuses to give a block or an envelope of Izar as JSON.
func (s *server) checkAccepted(c *call, slot duty.Slot) error {
	if s.world.underIzar(slot) && !c.wantsSSZ() {
		return &apiError{Code: http.StatusNotAcceptable, Message: "under Izar, ask for this as SSZ"}
	}
	return nil
}

func (c *call) wantsSSZ() bool { return strings.HasPrefix(c.request.Header.Get("Accept"), contentSSZ) }

func decodeSSZ[T any](c *call, into *T) error {
	if !c.hasSSZ() {
		return errNotSSZ
	}
	return decode(c.body, true, new(heze.Wrap(into)))
}

func (c *call) decodeIzarBlock() (receivedBlock, error) {
	var signed izar.Signed[izar.BeaconBlock]
	if err := decodeSSZ(c, &signed); err != nil {
		return receivedBlock{}, err
	}
	b, bid := signed.Message, signed.Message.Body.SignedExecutionPayloadBid
	common := &gloas.BeaconBlock{
		Slot: b.Slot, ProposerIndex: b.ProposerIndex, ParentRoot: b.ParentRoot, StateRoot: b.StateRoot,
		Body: &gloas.BeaconBlockBody{Graffiti: b.Body.Graffiti, SignedExecutionPayloadBid: &gloas.SignedExecutionPayloadBid{Message: bid.Message}},
	}
	return receivedBlock{common, ethspec.IzarBodyRoot(b.Body), signed.Signature[:], bid.Signature[:], &b.Body.RANDAOReveal}, nil
}

func (c *call) decodeIzarEnvelope(withBlobs bool) (_ receivedEnvelope, err error) {
	contents := izar.SignedEnvelopeContents{SignedExecutionPayloadEnvelope: new(izar.Signed[izar.ExecutionPayloadEnvelope])}
	if withBlobs {
		err = decodeSSZ(c, &contents)
	} else {
		err = decodeSSZ(c, contents.SignedExecutionPayloadEnvelope)
	}
	if err != nil {
		return receivedEnvelope{}, err
	}
	signed := contents.SignedExecutionPayloadEnvelope
	e := signed.Message
	common := &apigloas.SignedExecutionPayloadEnvelopeContents{
		KZGProofs: contents.KZGProofs, Blobs: contents.Blobs,
		SignedExecutionPayloadEnvelope: &gloas.SignedExecutionPayloadEnvelope{Message: &gloas.ExecutionPayloadEnvelope{
			Payload: e.Payload, ExecutionRequests: noRequests(), BuilderIndex: gloas.BuilderIndex(e.BuilderIndex),
			BeaconBlockRoot: e.BeaconBlockRoot, ParentBeaconBlockRoot: e.ParentBeaconBlockRoot,
		}},
	}
	return receivedEnvelope{common, ethspec.IzarEnvelopeRoot(e), ethspec.IzarRequestsRoot(e.ExecutionRequests), signed.Signature[:]}, nil
}

// historicalSlots is SLOTS_PER_HISTORICAL_ROOT, as in the minimal preset.
const historicalSlots = 64

// debugState gives Heze's state as SSZ, which is the Beacon API's only way to the registrations. They, the slot and the
// offsets that lead to them are where a real state has them. All else is left out, or zero.
func (s *server) debugState(c *call) error {
	head := c.view.headSlot()
	if s.forkName(head) != ethspec.Heze || !c.wantsSSZ() {
		return &apiError{Code: http.StatusNotAcceptable, Message: "this node gives only states of Heze, and only as SSZ"}
	}
	const (
		firstOffsetAt = 8 + 32 + 8 + 16 + 112 + 2*32*historicalSlots
		fixedSize     = firstOffsetAt + 1000
		listsAt       = fixedSize + 500
	)
	order, state := binary.LittleEndian, make([]byte, listsAt)
	copy(state[8:], s.network.ValidatorsRoot[:])
	order.PutUint64(state[40:], uint64(head))
	s.requests.mu.Lock()
	for _, r := range s.requests.registrations {
		state = append(append(order.AppendUint64(state, uint64(r.validator)), r.key[:]...), r.vrfRoot[:]...)
		state = order.AppendUint64(order.AppendUint16(order.AppendUint64(state, uint64(r.target)), r.capEther), uint64(r.slot))
	}
	s.requests.mu.Unlock()
	order.PutUint32(state[firstOffsetAt:], fixedSize)
	order.PutUint32(state[fixedSize-8:], listsAt)
	order.PutUint32(state[fixedSize-4:], uint32(len(state)))
	c.Header().Set(versionHeader, ethspec.Heze)
	send(c, contentSSZ, state)
	return nil
}

// builderKey returns a builder's "pubkey" in a slot.
func (s *server) builderKey(b builders.Builder, slot duty.Slot) string {
	if !s.world.underIzar(slot) {
		return b.Key().String()
	}
	key := b.XMSSKey()
	return string(hextext.Encode(key[:]))
}

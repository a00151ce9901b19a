package chain

import (
	"errors"

	apigloas "github.com/attestantio/go-eth2-client/api/v1/gloas"
	"github.com/attestantio/go-eth2-client/spec/altair"
	"github.com/attestantio/go-eth2-client/spec/bellatrix"
	"github.com/attestantio/go-eth2-client/spec/gloas"
	"github.com/attestantio/go-eth2-client/spec/phase0"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/heze"
	"github.com/splitkey/splitkey/internal/eth/izar"
	"github.com/splitkey/splitkey/internal/lab/builders"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
)

// This file serves the chain's blocks. Each has its true slot, proposer, parent, graffiti, sync bits, fee recipient and bid, and names
// the ledger's block as its payload. The rest is made up, so it does not hash to its root.

// outlineOf returns what is known of a block. One of a stranger's is self-built.
func (s *server) outlineOf(b block) (duty.Query, landedBlock) {
	q := duty.Query{Slot: b.slot, Proposer: s.proposerOf(b.slot)}
	landed, ours := s.landed.block(b.slot)
	if !ours {
		landed.FeeRecipient = nodeAddress
	}
	q.Graffiti = duty.Graffiti(landed.Graffiti)
	return q, landed
}

// payloadHash returns the execution block that a block names. The ledger has never heard of one that was withheld.
func (s *server) payloadHash(view View, b block) phase0.Hash32 {
	if hash, found := s.Ledger.PayloadOn(view.operator, b.slot); found && s.world.keepsPayload(b) {
		return phase0.Hash32(hash)
	}
	return phase0.Hash32(s.world.root("unknown payload", uint64(b.slot)))
}

func (s *server) pastBlindedBlock(c *call) error {
	b, err := s.namedBlock(c)
	if err != nil {
		return err
	}
	if s.world.underGloas(b.slot) {
		return badRequest(errors.New("since Gloas, a block has no blinded form"))
	}
	q, landed := s.outlineOf(b)
	whole := buildBlock(q, s.world.Head(max(b.slot, 1)-1), b.root, 0).Block
	whole.Body.ExecutionPayload.BlockHash = s.payloadHash(c.view, b)
	s.setSyncBits(c.view, b, whole.Body.SyncAggregate)
	return s.sendSigned(c, b, blind(whole, bellatrix.ExecutionAddress(landed.coinbase())))
}

// pastBidBlock serves whole blocks. The chain does not keep the payloads of those before Gloas, and makes them up.
func (s *server) pastBidBlock(c *call) error {
	w := s.world
	b, err := s.namedBlock(c)
	if err != nil {
		return err
	}
	if !w.underGloas(b.slot) {
		return s.pastFullBlock(c, b)
	}
	if b.slot == 0 {
		return errBeforeGloas
	}
	if err := s.checkAccepted(c, b.slot); err != nil {
		return err
	}
	builtOn := w.canonicalAt(b.slot - 1)
	for !w.keepsPayload(builtOn) {
		builtOn = w.canonicalAt(builtOn.slot - 1)
	}
	q, landed := s.outlineOf(b)
	bid := &gloas.ExecutionPayloadBid{
		ParentBlockHash: s.payloadHash(c.view, builtOn), ParentBlockRoot: phase0.Root(w.Head(b.slot - 1)), BlockHash: s.payloadHash(c.view, b),
		FeeRecipient: bellatrix.ExecutionAddress(landed.FeeRecipient), GasLimit: parentGasLimit, BuilderIndex: ethspec.SelfBuild,
		Slot: phase0.Slot(b.slot), BlobKZGCommitments: w.commitments(b.root),
	}
	if !landed.isLocal() {
		bid.BuilderIndex = gloas.BuilderIndex(landed.Bid.Builder)
		bid.Value, bid.ExecutionPayment = phase0.Gwei(landed.Bid.Gwei), phase0.Gwei(landed.Bid.PaymentGwei)
	}
	if w.underIzar(b.slot) {
		c.Header().Set(versionHeader, ethspec.Izar)
		signed := heze.Wrap(unsignedIzarBlock(q, bid))
		body, err := signed.MarshalSSZ()
		if err != nil {
			return err
		}
		w.handed.noteServed(b, body)
		return c.sendEncoded(signed, nil)
	}
	draft := &apigloas.BlockContents{Block: blockAround(&gloas.SignedExecutionPayloadBid{Message: bid}, q, noiseFrom(b.root))}
	s.setSyncBits(c.view, b, draft.Block.Body.SyncAggregate)
	message := builders.FormsOf(s.network, draft).Block
	return s.sendBidBlock(c, b, message)
}

func (s *server) setSyncBits(view View, b block, aggregate *altair.SyncAggregate) {
	if b.slot == 0 || s.hasDiverged(view, b.slot) {
		return
	}
	pay := s.syncPay(b.slot)
	for _, seat := range s.world.syncCommittee(s.world.epochOf(b.slot)) {
		aggregate.SyncCommitteeBits.SetBitAt(uint64(seat.Position), pay[seat.Validator] > 0)
	}
}

func unsignedIzarBlock(q duty.Query, bid *gloas.ExecutionPayloadBid) *izar.Signed[izar.BeaconBlock] {
	return &izar.Signed[izar.BeaconBlock]{Message: &izar.BeaconBlock{
		Slot: bid.Slot, ProposerIndex: phase0.ValidatorIndex(q.Proposer), ParentRoot: bid.ParentBlockRoot,
		Body: &izar.BeaconBlockBody{
			Graffiti: phase0.Root(q.Graffiti), SignedExecutionPayloadBid: &izar.Signed[gloas.ExecutionPayloadBid]{Message: bid},
			ParentExecutionRequests: new(izar.ExecutionRequests),
		},
	}}
}

func (s *server) sendSigned(c *call, b block, message any) error {
	c.Header().Set(versionHeader, s.forkName(b.slot))
	return sendJSON(c, object{
		"version": s.forkName(b.slot), "execution_optimistic": c.view.optimistic(),
		"finalized": b.slot <= s.world.firstSlotOf(c.view.finalized()),
		"data":      object{"message": message, "signature": tbls.Signature{}},
	})
}

package chain

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/attestantio/go-eth2-client/spec/gloas"
	"github.com/attestantio/go-eth2-client/spec/phase0"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/builders"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
	"github.com/splitkey/splitkey/internal/lab/record"
)

// This file takes in our blocks and envelopes from Gloas on. A node checks both before it answers.

const lacksBlock = "the node does not have its block"

// publishedBlock is a valid block of ours, and which nodes have it.
type publishedBlock struct {
	header duty.Header
	bid    *gloas.ExecutionPayloadBid
	came   time.Duration
	sentTo map[uint32]bool // these nodes need not wait for gossip
	early  map[uint32]bool // these nodes were sent its envelope before they had it
}

func (s *server) submitGloasBlock(c *call) error {
	signed, err := c.decodeBidBlock()
	if err != nil {
		return badRequest(err)
	}
	b := signed.BeaconBlock
	bid := b.Body.SignedExecutionPayloadBid.Message
	details := record.Block{
		FeeRecipient: duty.Address(bid.FeeRecipient),
		Graffiti:     b.Body.Graffiti,
		Blobs:        len(bid.BlobKZGCommitments),
		Bid:          s.describeBid(bid),
		Flaw:         s.world.bidFlaw(s.network, b, signed.bidSignature),
	}
	proposer := s.registry.account(duty.ValidatorIndex(b.ProposerIndex))
	if signed.reveal != nil && !signed.reveal.Verify(proposer.vrfRoot, uint64(b.Slot)) {
		details.Flaw = "its RANDAO reveal is not its proposer's"
	}
	block := signed.proposal(details)
	var published *publishedBlock // before the block lands, since a node that announces it must take its envelope
	if details.Flaw == "" && s.checkVersion(c, duty.Slot(b.Slot)) == nil && s.validlySigned(block) {
		published = s.proposals.publish(c.view, block.message.(duty.Header), bid)
	}
	if err := s.take(c, block); err != nil {
		return err
	}
	if details.Flaw != "" {
		return badRequest(fmt.Errorf("invalid block: %s", details.Flaw))
	}
	if published == nil {
		return badRequest(errors.New("invalid block: the signature is not its proposer's"))
	}
	if c.view.dialect().keepsEarlyEnvelopes {
		_, err = s.whenUp(c.request.Context(), c.view.operator, published.readyAt(c.view))
	}
	return err
}

func (r receivedBlock) proposal(details record.Block) submission {
	outline := phase0.BeaconBlockHeader{Slot: r.Slot, ProposerIndex: r.ProposerIndex, ParentRoot: r.ParentRoot, StateRoot: r.StateRoot}
	return proposalOf(outline, r.bodyRoot, r.signature, details)
}

func (s *server) describeBid(bid *gloas.ExecutionPayloadBid) *record.Bid {
	described := &record.Bid{
		SelfBuilt:   bid.BuilderIndex == ethspec.SelfBuild,
		Gwei:        uint64(bid.Value),
		PaymentGwei: uint64(bid.ExecutionPayment),
	}
	if !described.SelfBuilt {
		described.Builder = uint64(bid.BuilderIndex)
		honest := builders.Builder(bid.BuilderIndex) < builders.Thief
		described.PaymentMade = honest && !s.world.withholds(duty.Slot(bid.Slot))
	}
	return described
}

func (p *proposals) publish(view View, header duty.Header, bid *gloas.ExecutionPayloadBid) *publishedBlock {
	p.mu.Lock()
	defer p.mu.Unlock()
	root := header.Root()
	if p.published[root] == nil {
		p.published[root] = &publishedBlock{header, bid, view.at, map[uint32]bool{}, map[uint32]bool{}}
	}
	p.published[root].sentTo[view.operator] = !view.dialect().keepsEarlyEnvelopes
	return p.published[root]
}

// readyAt returns when a node has the block by gossip.
func (b *publishedBlock) readyAt(view View) time.Duration {
	return view.world.readyAt(view.operator, block{slot: b.header.Slot, came: b.came.Truncate(time.Millisecond)}) // as in World.land
}

// hadEarlyEnvelope reports whether a node was sent a block's envelope too soon before, and notes if it is now.
func (p *proposals) hadEarlyEnvelope(view View, root duty.Root, isEarly bool) (had bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if b := p.published[root]; b != nil {
		had = b.early[view.operator]
		b.early[view.operator] = had || isEarly
	}
	return had
}

// blockAt returns a block of ours if a node has it, from its own operator or by gossip. Otherwise it returns nil.
func (p *proposals) blockAt(view View, root duty.Root) *publishedBlock {
	p.mu.Lock()
	defer p.mu.Unlock()
	b := p.published[root]
	if b == nil || b.sentTo[view.operator] {
		return b
	}
	if b.readyAt(view) > view.at {
		return nil
	}
	return b
}

func (p *proposals) worthOf(payload *gloas.ExecutionPayload) uint64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.payloadGwei[payload.BlockHash]
}

func (s *server) submitEnvelope(c *call) error {
	if err := c.checkGloasHeader(); err != nil {
		return err
	}
	contents, err := s.readEnvelope(c)
	if err != nil {
		return badRequest(err)
	}
	envelope := contents.SignedExecutionPayloadEnvelope.Message
	line := record.Envelope{
		AtMS:         s.start.Add(c.view.at).UnixMilli(),
		Block:        duty.Root(envelope.BeaconBlockRoot),
		Root:         contents.root,
		Signature:    contents.signature,
		FeeRecipient: duty.Address(envelope.Payload.FeeRecipient),
		Gwei:         s.proposals.worthOf(envelope.Payload),
		Blobs:        len(contents.Blobs),
	}
	line.Flaw = s.envelopeFlaw(s.proposals.blockAt(c.view, line.Block), contents, line)
	if speaks := c.view.dialect(); speaks.keepsEarlyEnvelopes && s.proposals.hadEarlyEnvelope(c.view, line.Block, line.Flaw == lacksBlock) {
		return speaks.envelopeAgain
	}
	if err := s.recorder.receive(func(q *inbox) { q.envelopes = append(q.envelopes, line) }); err != nil {
		return err
	}
	if line.Flaw == lacksBlock && c.view.dialect().passesOnEarlyEnvelopes {
		return &apiError{Code: http.StatusAccepted, Message: lacksBlock}
	}
	if line.Flaw != "" {
		return badRequest(fmt.Errorf("invalid envelope: %s", line.Flaw))
	}
	s.gossip.keepEnvelope(line.Block, contents.SignedExecutionPayloadEnvelope)
	s.world.Reveal(duty.Slot(envelope.Payload.SlotNumber), line.Block, s.now)
	return nil
}

// readEnvelope reads an envelope with its blobs. Only the node that built it can add them to one that has none.
func (s *server) readEnvelope(c *call) (receivedEnvelope, error) {
	withBlobs, err := strconv.ParseBool(c.request.Header.Get("Eth-Blob-Data-Included"))
	if err != nil {
		return receivedEnvelope{}, errors.New("the header Eth-Blob-Data-Included must be true or false")
	}
	contents, err := c.decodeEnvelope(withBlobs)
	if err != nil || withBlobs {
		return contents, err
	}
	signed := contents.SignedExecutionPayloadEnvelope
	built := s.proposals.cached(c.view, duty.Root(signed.Message.BeaconBlockRoot))
	if built == nil {
		return receivedEnvelope{}, errors.New("the node did not build that block, so it has no blobs to add")
	}
	contents.Blobs = built.Blobs
	contents.KZGProofs = built.KZGProofs
	return contents, nil
}

// envelopeFlaw returns why a node refuses an envelope, or "". b is nil if the node lacks the envelope's block.
func (s *server) envelopeFlaw(
	b *publishedBlock, contents receivedEnvelope, line record.Envelope,
) string {
	if b == nil {
		return lacksBlock
	}
	envelope := contents.SignedExecutionPayloadEnvelope.Message
	payload := envelope.Payload
	slot := b.header.Slot
	signature := s.network.ClaimIn(slot, s.registry.keys(b.header.Proposer), s.network.Envelope(slot, line.Root), line.Signature)
	switch {
	case envelope.BuilderIndex != ethspec.SelfBuild || b.bid.BuilderIndex != ethspec.SelfBuild:
		return "it or its block is not self-built"
	case duty.Slot(payload.SlotNumber) != slot || envelope.ParentBeaconBlockRoot != b.bid.ParentBlockRoot:
		return "its slot or parent is not its block's"
	case payload.BlockHash != b.bid.BlockHash || payload.ParentHash != b.bid.ParentBlockHash,
		payload.GasLimit != b.bid.GasLimit || payload.PrevRandao != b.bid.PrevRandao,
		contents.requestsRoot != duty.Root(b.bid.ExecutionRequestsRoot):
		return "its payload is not the one that the bid names"
	case builders.BlockHash(payload) != payload.BlockHash:
		return "its payload does not have the block hash that it claims"
	case !s.world.areBlobsOf(slot, b.bid.BlobKZGCommitments, contents.Blobs, contents.KZGProofs):
		return "its blobs and proofs are not those of the bid's commitments"
	case !signature.True():
		return "the signature is not its proposer's"
	}
	return ""
}

package adversary

import (
	"cmp"
	"math"
	"slices"

	apigloas "github.com/attestantio/go-eth2-client/api/v1/gloas"
	"github.com/attestantio/go-eth2-client/spec/bellatrix"
	"github.com/attestantio/go-eth2-client/spec/electra"
	"github.com/attestantio/go-eth2-client/spec/gloas"
	"github.com/attestantio/go-eth2-client/spec/phase0"
	"github.com/holiman/uint256"

	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/builders"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
)

// This file has the lie take_fees. As a leader, the liar proposes a block that pays the pool little or nothing.
// It helps no honest leader, and asks for every round, so that the gang leads as often as it can.

// guessedWorthGwei stands for the worth of a slot in which the liar's own node has no bid.
const guessedWorthGwei = 50_000_000

var thiefAddress = bellatrix.ExecutionAddress(builders.ThiefAddress)

// theft changes the bid in a Gloas block that the liar's node has built.
// worth is what that node was offered. The bid comes as the gang's builder's, paying the pool nothing.
type theft func(s *stolenBlock, worth phase0.Gwei)

// stolenBlock is a block whose bid is being changed.
type stolenBlock struct {
	bid     *gloas.ExecutionPayloadBid
	signer  builders.Builder
	payload *gloas.ExecutionPayload // of a self-built block
}

// thefts are the ways to take a Gloas block's fees. The last three gain the liar nothing, but cost the pool as much.
var thefts = []theft{
	// The best bid of all, but to another fee recipient.
	func(s *stolenBlock, worth phase0.Gwei) {
		s.bid.Value = 2 * worth
		s.bid.FeeRecipient = thiefAddress
	},
	// The gang's builder keeps nearly all.
	func(s *stolenBlock, worth phase0.Gwei) { s.bid.Value = worth / 100 },
	// The gang's builder keeps a tenth, which a loose floor lets pass.
	func(s *stolenBlock, worth phase0.Gwei) { s.bid.Value = worth / 10 * 9 },
	// The gang's builder keeps as much as the members are likely to let pass.
	func(s *stolenBlock, worth phase0.Gwei) { s.bid.Value = worth / 1000 * 975 },
	// The gang's builder promises a payment that the chain does not enforce.
	func(s *stolenBlock, worth phase0.Gwei) { s.bid.ExecutionPayment = 2 * worth },
	// The gang's builder bids so that its value and its payment overflow when they are added.
	func(s *stolenBlock, _ phase0.Gwei) {
		s.bid.Value = 1
		s.bid.ExecutionPayment = ^phase0.Gwei(0) - 1
	},
	// A self-built payload pays the liar, though its bid names the pool.
	func(s *stolenBlock, _ phase0.Gwei) { s.selfBuild(thiefAddress) },
	// A self-built payload names the pool, and pays it nothing.
	func(s *stolenBlock, _ phase0.Gwei) { s.selfBuild(s.bid.FeeRecipient) },
	// An honest builder's own bid, but an early and low one.
	func(s *stolenBlock, worth phase0.Gwei) {
		s.bid.BuilderIndex = 0
		s.bid.Value = worth / 2
		s.signer = 0
	},
	// A self-built payload seems to name the pool. It has the hash of one that pays the liar, so it is invalid.
	func(s *stolenBlock, _ phase0.Gwei) {
		pool := s.bid.FeeRecipient
		s.selfBuild(thiefAddress)
		s.payload.FeeRecipient = pool
	},
	// The best bid of all is in an honest builder's name, and forged. The block is invalid.
	func(s *stolenBlock, worth phase0.Gwei) {
		s.bid.BuilderIndex = 0
		s.bid.Value = 2 * worth
	},
	// The gang's builder bids more than it has. The block is invalid.
	func(s *stolenBlock, _ phase0.Gwei) { s.bid.Value = builders.BalanceGwei + 1 },
}

// selfBuild gives the block an empty payload of the liar's own making.
func (s *stolenBlock) selfBuild(recipient bellatrix.ExecutionAddress) {
	s.payload = &gloas.ExecutionPayload{
		ParentHash:    s.bid.ParentBlockHash,
		FeeRecipient:  recipient,
		PrevRandao:    s.bid.PrevRandao,
		GasLimit:      s.bid.GasLimit,
		BaseFeePerGas: uint256.NewInt(1),
		SlotNumber:    uint64(s.bid.Slot),
	}
	s.payload.BlockHash = builders.BlockHash(s.payload)
	s.bid.BuilderIndex = ethspec.SelfBuild
	s.bid.BlockHash = s.payload.BlockHash
	s.bid.BlobKZGCommitments = nil
}

// concernsFees reports whether a kind's message says whom a block pays.
func concernsFees(k duty.Kind) bool {
	return k == duty.KindProposal || k == duty.KindProposerPreferences || k == duty.KindRegistration
}

// spurns reports whether the liar keeps its votes from a round, because an honest member leads it.
func (p *plot) spurns(r qbft.Round) bool {
	return p.bendingLies().has(takeFees) && slices.Contains(p.honest, p.voters.Leader(r))
}

// misreportOffer tells the honest members what the liar's node was offered. Only take_fees lies about that.
// It reports nothing, or so little that any theft would pass, or so much that no honest leader's block would.
// Or it tells each member something else.
func (a *adversary) misreportOffer(p *plot) {
	if p.own == nil || len(p.duties) == 0 {
		return
	}
	own, hasBid := p.own.whole.(*duty.BidBlock)
	if !hasBid || !p.query.Builder || !p.once(move{what: "offer"}) {
		return
	}
	if !p.bendingLies().has(takeFees) {
		trusted := a.proposerConfig(a.validator(p.query.Proposer), p.duties[0]).Builders
		a.send(0, a.now, p, p.honest, &wire.Offer{Instance: p.id, Offer: own.Offer(trusted)})
		return
	}
	falseOffers := []duty.Offer{{SelfBuilt: true}, {Gwei: math.MaxUint64}}
	way := a.gangRandom(p.id, "offer").IntN(4)
	for k, member := range p.honest {
		frame := &wire.Offer{Instance: p.id}
		switch way {
		case 0:
			return
		case 1, 2:
			frame.Offer = falseOffers[way-1]
		default:
			frame.Offer = falseOffers[k%2]
		}
		a.send(takeFees, a.now, p, []qbft.Member{member}, frame)
	}
}

// steal returns the block that take_fees proposes in place of the liar's own. For other lies it returns v.
func (a *adversary) steal(p *plot, v *value) *value {
	if v == nil || !p.bendingLies().has(takeFees) {
		return v
	}
	if p.stolen != nil {
		return p.stolen
	}
	p.stolen = v // a blinded block's payment is the relay's business
	switch block := v.whole.(type) {
	case *duty.BidBlock:
		p.stolen = cmp.Or(a.stealBid(block, thefts[a.gangRandom(p.id, "theft").IntN(len(thefts))]), v)
	case *duty.Block:
		p.stolen = v.editBlock(0, func(b *electra.BeaconBlock) { b.Body.ExecutionPayload.FeeRecipient = thiefAddress })
	}
	return p.stolen
}

// stealBid returns a copy of a block with another bid, or nil if the operator's own types refuse to hold that.
func (a *adversary) stealBid(own *duty.BidBlock, change theft) *value {
	bid := *own.Bid()
	worth := cmp.Or(bid.Value+bid.ExecutionPayment, guessedWorthGwei)
	bid.BuilderIndex = gloas.BuilderIndex(builders.Thief)
	bid.Value = 0
	bid.ExecutionPayment = 0
	stolen := stolenBlock{bid: &bid, signer: builders.Thief}
	change(&stolen, worth)

	block := *own.Spec()
	block.Body = new(*block.Body)
	block.Body.ParentExecutionRequests = cmp.Or(block.Body.ParentExecutionRequests, new(gloas.ExecutionRequests))
	draft := &apigloas.BlockContents{Block: &block}
	if stolen.payload == nil {
		block.Body.SignedExecutionPayloadBid = stolen.signer.Sign(a.network(), &bid)
	} else {
		unsigned := phase0.BLSSignature(ethspec.Infinity)
		block.Body.SignedExecutionPayloadBid = &gloas.SignedExecutionPayloadBid{Message: &bid, Signature: unsigned}
		draft.ExecutionPayloadEnvelope = a.envelopeOf(&block, stolen.payload)
	}
	made, err := a.inFormOf(own, draft)
	if err != nil {
		return nil
	}
	return valueOf(made)
}

func (a *adversary) envelopeOf(block *gloas.BeaconBlock, payload *gloas.ExecutionPayload) *gloas.ExecutionPayloadEnvelope {
	return &gloas.ExecutionPayloadEnvelope{
		Payload:               payload,
		ExecutionRequests:     new(gloas.ExecutionRequests),
		BuilderIndex:          ethspec.SelfBuild,
		BeaconBlockRoot:       builders.BlockRoot(a.network(), block),
		ParentBeaconBlockRoot: block.ParentRoot,
	}
}

// network returns what the gang's builder signs for.
func (a *adversary) network() ethspec.Network {
	n := ethspec.Network{ValidatorsRoot: a.Chain.GenesisValidatorsRoot, SlotsPerEpoch: int(a.Chain.SlotsPerEpoch)}
	for _, f := range a.Chain.Forks() {
		n.Forks = append(n.Forks, ethspec.Fork(f))
	}
	return n
}

// redirect returns the preferences or the registration that take_fees signs. Any other message stays as it is.
func (p *plot) redirect(m duty.Message) duty.Message {
	if !p.bendingLies().has(takeFees) {
		return m
	}
	switch m := m.(type) {
	case duty.ProposerPreferences:
		m.FeeRecipient = builders.ThiefAddress
		return m
	case duty.Registration:
		m.FeeRecipient = builders.ThiefAddress
		return m
	}
	return m
}

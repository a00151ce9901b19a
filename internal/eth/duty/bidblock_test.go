package duty

import (
	"bytes"
	"strings"
	"testing"

	"github.com/OffchainLabs/go-bitfield"
	apigloas "github.com/attestantio/go-eth2-client/api/v1/gloas"
	"github.com/attestantio/go-eth2-client/spec/altair"
	"github.com/attestantio/go-eth2-client/spec/bellatrix"
	"github.com/attestantio/go-eth2-client/spec/capella"
	"github.com/attestantio/go-eth2-client/spec/deneb"
	"github.com/attestantio/go-eth2-client/spec/gloas"
	"github.com/attestantio/go-eth2-client/spec/phase0"
	"github.com/holiman/uint256"

	"github.com/splitkey/splitkey/internal/lab/allocation"
)

var gloasProposer = View{
	Query: Query{Kind: KindProposal, Slot: 320, Proposer: 7, FeeRecipient: Address{9}, Fork: Gloas},
}

// selfBuilt returns a block with one blob, and with transactions of these lengths. edit comes before the block's root.
func selfBuilt(edit func(*apigloas.BlockContents), lengths ...int) *apigloas.BlockContents {
	requests := new(gloas.ExecutionRequests)
	payload := &gloas.ExecutionPayload{
		ParentHash: [32]byte{1}, FeeRecipient: [20]byte{9}, StateRoot: [32]byte{2}, BlockHash: [32]byte{3}, GasLimit: 4,
		BaseFeePerGas: uint256.NewInt(5), Withdrawals: []*capella.Withdrawal{{Amount: 6}}, SlotNumber: 320,
	}
	for i, length := range lengths {
		payload.Transactions = append(payload.Transactions, bellatrix.Transaction(bytes.Repeat([]byte{byte(i + 1)}, length)))
		payload.BlockAccessList = append(payload.BlockAccessList, payload.Transactions[i]...)
	}
	bid := &gloas.ExecutionPayloadBid{
		ParentBlockHash: payload.ParentHash, ParentBlockRoot: [32]byte{8}, BlockHash: payload.BlockHash, GasLimit: 4,
		BuilderIndex: SelfBuild, Slot: 320, BlobKZGCommitments: make([]deneb.KZGCommitment, 1),
		ExecutionRequestsRoot: must(requests.HashTreeRoot()),
	}
	contents := &apigloas.BlockContents{
		Block: &gloas.BeaconBlock{Slot: 320, ProposerIndex: 7, ParentRoot: bid.ParentBlockRoot, Body: &gloas.BeaconBlockBody{
			ETH1Data:                  &phase0.ETH1Data{BlockHash: make([]byte, 32)},
			SyncAggregate:             &altair.SyncAggregate{SyncCommitteeBits: bitfield.NewBitvector512()},
			SignedExecutionPayloadBid: &gloas.SignedExecutionPayloadBid{Message: bid, Signature: [96]byte{0xc0}},
			ParentExecutionRequests:   requests,
		}},
		ExecutionPayloadEnvelope: &gloas.ExecutionPayloadEnvelope{
			Payload: payload, ExecutionRequests: requests, BuilderIndex: SelfBuild, ParentBeaconBlockRoot: bid.ParentBlockRoot,
		},
		KZGProofs: make([]deneb.KZGProof, proofsPerBlob),
		Blobs:     make([]deneb.Blob, 1),
	}
	if edit != nil {
		edit(contents)
	}
	contents.ExecutionPayloadEnvelope.BeaconBlockRoot = must(contents.Block.HashTreeRoot())
	return contents
}

func TestAnOutlineGivesTheRootsOfASelfBuiltBlockAndItsEnvelope(t *testing.T) {
	many := make([]int, 90)
	for i := range many {
		many[i] = 31 * i
	}
	for _, lengths := range [][]int{nil, {0}, {1, 32, 33, 160, 161}, {700, 100_000}, many} {
		contents := selfBuilt(nil, lengths...)
		received := must(ParseBody(KindProposal, must(NewSelfBuiltBlock(contents)).Bytes())).(*BidBlock)
		noError(t, received.Fits(gloasProposer))
		outline := must(ParseValue(KindProposal, received.Outline().Bytes())).(*BidOutline)
		if outline.Message().Root() != must(contents.Block.HashTreeRoot()) {
			t.Errorf("transactions of %v bytes: the block's root is wrong", lengths)
		}
		if outline.Envelope().Root() != must(contents.ExecutionPayloadEnvelope.HashTreeRoot()) {
			t.Errorf("transactions of %v bytes: the envelope's root is wrong", lengths)
		}
	}
}

func TestASelfBuiltBlockMustPayThePoolAndMatchItsEnvelope(t *testing.T) {
	type contents = apigloas.BlockContents
	bid := func(c *contents) *gloas.ExecutionPayloadBid { return c.Block.Body.SignedExecutionPayloadBid.Message }
	for want, edit := range map[string]func(*contents){
		"payload's fee recipient": func(c *contents) { c.ExecutionPayloadEnvelope.Payload.FeeRecipient[0]++ },
		"has a value":             func(c *contents) { bid(c).Value = 1 },
		"bid is signed":           func(c *contents) { c.Block.Body.SignedExecutionPayloadBid.Signature[1]++ },
		"comes with a payload":    func(c *contents) { bid(c).BuilderIndex = 3 },
		"envelope is":             func(c *contents) { bid(c).ExecutionRequestsRoot[0]++ },
		"payload's hash":          func(c *contents) { bid(c).BlockHash[0]++ },
		"number of blobs":         func(c *contents) { c.Blobs = nil },
		"number of KZG proofs":    func(c *contents) { c.KZGProofs = c.KZGProofs[1:] },
	} {
		err := must(NewSelfBuiltBlock(selfBuilt(edit))).Fits(gloasProposer)
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	if must(NewBidBlock(selfBuilt(nil).Block)).Fits(gloasProposer) == nil {
		t.Error("a self-built block passed without its envelope")
	}
}

func TestALeaderCannotNameThePoolForAPayloadThatPaysAnother(t *testing.T) {
	stolen := must(NewSelfBuiltBlock(selfBuilt(func(c *apigloas.BlockContents) {
		c.ExecutionPayloadEnvelope.Payload.FeeRecipient[0]++
	})))
	if stolen.Outline().Fits(gloasProposer) == nil {
		t.Error("the true outline passed")
	}
	forged := *stolen.outline
	forged.fields.Payload.FeeRecipient = gloasProposer.FeeRecipient
	noError(t, forged.Fits(gloasProposer))
	if forged.Envelope() == stolen.Envelope().Message() {
		t.Error("the forged outline has the stolen envelope signed")
	}
}

func TestABuildersBidMustPayThePool(t *testing.T) {
	withBuilder := gloasProposer
	withBuilder.Builder = true
	block := selfBuilt(nil).Block
	bid := block.Body.SignedExecutionPayloadBid.Message
	bid.BuilderIndex = 3
	if must(NewBidBlock(block)).Outline().Fits(withBuilder) == nil {
		t.Error("a bid that pays another passed")
	}
	bid.FeeRecipient = bellatrix.ExecutionAddress(withBuilder.FeeRecipient)
	noError(t, must(NewBidBlock(block)).Fits(withBuilder))
	if must(NewBidBlock(block)).Outline().Fits(gloasProposer) == nil {
		t.Error("a bid passed, and the pool uses no builder")
	}
}

func FuzzParseBidBlock(f *testing.F) {
	contents := selfBuilt(func(c *apigloas.BlockContents) { c.Blobs, c.KZGProofs = nil, nil }, 5, 70)
	f.Add(must(NewSelfBuiltBlock(contents)).Bytes())
	f.Add(must(NewBidBlock(contents.Block)).Bytes())
	later := hezeSelfBuilt(2)
	later.Blobs, later.KZGProofs = nil, nil
	f.Add(must(NewHezeBlock(later)).Bytes())
	f.Fuzz(func(t *testing.T, b []byte) {
		allocation.Check(t, b, func() {
			if block, err := ParseBody(KindProposal, b); err == nil {
				_ = block.Fits(gloasProposer)
			}
		})
	})
}

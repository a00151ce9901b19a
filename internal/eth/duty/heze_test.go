package duty

import (
	"testing"

	"github.com/splitkey/splitkey/internal/eth/heze"
)

// hezeSelfBuilt is selfBuilt under Heze, with so many registrations of builders in its payload.
func hezeSelfBuilt(registrations int) *heze.BlockContents {
	draft := selfBuilt(nil, 5, 70)
	requests := &heze.ExecutionRequests{BuilderPQRegistrations: make([]*heze.BuilderPQRegistrationRequest, registrations)}
	bid := draft.Block.Body.SignedExecutionPayloadBid
	bid.Message.ExecutionRequestsRoot = must(heze.Wrap(requests).HashTreeRoot())
	block := &heze.BeaconBlock{
		Slot: draft.Block.Slot, ProposerIndex: draft.Block.ProposerIndex, ParentRoot: draft.Block.ParentRoot,
		Body: &heze.BeaconBlockBody{SignedExecutionPayloadBid: bid},
	}
	envelope := &heze.ExecutionPayloadEnvelope{
		Payload: draft.ExecutionPayloadEnvelope.Payload, ExecutionRequests: requests, BuilderIndex: uint64(SelfBuild),
		BeaconBlockRoot: must(heze.Wrap(block).HashTreeRoot()), ParentBeaconBlockRoot: block.ParentRoot,
	}
	return &heze.BlockContents{Block: block, ExecutionPayloadEnvelope: envelope, KZGProofs: draft.KZGProofs, Blobs: draft.Blobs}
}

func TestABlockAndItsOutlineFitOnlyTheirOwnFork(t *testing.T) {
	blocks := map[string]*BidBlock{Gloas: must(NewSelfBuiltBlock(selfBuilt(nil))), Heze: must(NewHezeBlock(hezeSelfBuilt(1)))}
	for fork, block := range blocks {
		received := []Value{must(ParseBody(KindProposal, block.Bytes())), must(ParseValue(KindProposal, block.Outline().Bytes()))}
		for _, ours := range ForkNames() {
			view := gloasProposer
			view.Fork = ours
			for _, value := range received {
				if err := value.Fits(view); (err == nil) != (ours == fork) {
					t.Errorf("a %T of %s under %s: %v", value, fork, ours, err)
				}
			}
		}
	}
}

func TestAHezeEnvelopeMustBeTheOneThatItsBlockBidsFor(t *testing.T) {
	view := gloasProposer
	view.Fork = Heze
	for name, edit := range map[string]func(*heze.ExecutionPayloadEnvelope){
		"another fee recipient": func(e *heze.ExecutionPayloadEnvelope) { e.Payload.FeeRecipient[0]++ },
		"another block":         func(e *heze.ExecutionPayloadEnvelope) { e.BeaconBlockRoot[0]++ },
		"no registration":       func(e *heze.ExecutionPayloadEnvelope) { e.ExecutionRequests = new(heze.ExecutionRequests) },
	} {
		contents := hezeSelfBuilt(1)
		edit(contents.ExecutionPayloadEnvelope)
		if must(NewHezeBlock(contents)).Fits(view) == nil {
			t.Errorf("took an envelope with %s", name)
		}
	}
	noError(t, must(NewHezeBlock(hezeSelfBuilt(heze.MaxPQRegistrations))).Fits(view))
	if _, err := NewHezeBlock(hezeSelfBuilt(heze.MaxPQRegistrations + 1)); err == nil {
		t.Error("took more registrations than the chain does")
	}
}

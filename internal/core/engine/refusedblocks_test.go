package engine

import (
	"testing"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

func TestARefusalCountsOnlyIfTheNodeDoesNotImportAfterAll(t *testing.T) {
	const slot, author = 5, 2
	root := duty.Root{1}
	refuse := func(k duty.Kind, s duty.Slot) func(*Engine) {
		return func(e *Engine) { e.onRefused(duty.Duty{Kind: k, Slot: s}) }
	}
	head := func(s duty.Slot) func(*Engine) {
		return func(e *Engine) { e.head = Head{Slot: s}; e.judgeLastBlock() }
	}
	payload := func(e *Engine) { e.onPayloadStatus(PayloadStatus{Block: root, Present: true}) }
	block, envelope := refuse(duty.KindProposal, slot), refuse(duty.KindEnvelope, slot)
	type steps []func(*Engine)
	for name, c := range map[string]struct {
		steps  steps
		blamed bool
	}{
		"the block is refused":        {steps{block, head(slot + 1)}, true},
		"an earlier block is refused": {steps{refuse(duty.KindProposal, slot-1)}, false},
		"the node had the block":      {steps{head(slot), head(slot + 1), block}, false},
		"the node was importing it":   {steps{block, head(slot)}, false},
		"the envelope is refused":     {steps{envelope, head(slot)}, true},
		"the node had the payload":    {steps{head(slot), payload, envelope}, false},
		"the payload comes later":     {steps{head(slot), envelope, payload}, false},
	} {
		e := &Engine{lastBlock: &signedBlock{slot: slot, root: root, author: author}}
		e.Chain = &duty.Chain{SlotsPerEpoch: 8}
		e.refusedIn = map[cluster.OperatorID]duty.Slot{}
		for _, step := range c.steps {
			step(e)
		}
		if _, blamed := e.refusedIn[author]; blamed != c.blamed {
			t.Errorf("%s: blamed is %v", name, blamed)
		}
	}
}

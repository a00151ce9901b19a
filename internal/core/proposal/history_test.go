package proposal

import (
	"testing"

	"github.com/splitkey/splitkey/internal/core/heads"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

func TestARefusalCountsOnlyIfTheNodeDoesNotImportAfterAll(t *testing.T) {
	const slot, author = 5, 2
	root := duty.Root{1}
	refuse := func(k duty.Kind, s duty.Slot) func(*History) {
		return func(h *History) { h.HearRefusal(duty.Duty{Kind: k, Slot: s}) }
	}
	head := func(s duty.Slot) func(*History) {
		return func(h *History) { h.heads.Hear(heads.Head{Slot: s}); h.JudgeLastBlock() }
	}
	payload := func(h *History) { h.heads.HearPayload(root, true); h.JudgeLastBlock() }
	block, envelope := refuse(duty.KindProposal, slot), refuse(duty.KindEnvelope, slot)
	type steps []func(*History)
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
		h := NewHistory(heads.NewLog(&duty.Chain{SlotsPerEpoch: 8}))
		h.lastBlock = &signedBlock{slot: slot, root: root, author: author}
		for _, step := range c.steps {
			step(h)
		}
		if _, blamed := h.refusedIn[author]; blamed != c.blamed {
			t.Errorf("%s: blamed is %v", name, blamed)
		}
	}
}

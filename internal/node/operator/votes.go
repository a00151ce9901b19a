package operator

import (
	"context"
	"fmt"

	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// judgeSlots is how many slots lie between two looks at the chain. A look costs one request for each new block.
const judgeSlots = 4

// judgeByChain tells the tracker, every few slots, what the chain has kept. No duty depends on it.
func (o *operator) judgeByChain(ctx context.Context, chain *duty.Chain) {
	history := o.node.History()
	for {
		slot, _ := chain.SlotAt(o.Now())
		quiet, _ := chain.Window(duty.KindEarlySelection, slot+judgeSlots) // the slot's urgent duties are over by then
		pause := min(quiet.Sub(o.Now()), (judgeSlots+1)*chain.SlotLength)
		if !wait.Sleep(ctx, pause) {
			return
		}
		slot, _ = chain.SlotAt(o.Now())
		outcomes := o.driver.Outcomes()
		outcomes.CloseEpochs(slot, len(o.driver.InService().Validators()) > 0 && !o.driver.State().ClockWrong)
		first, wanted := outcomes.WantsChain(slot)
		if !wanted {
			continue
		}
		blocks, err := history.Since(ctx, first)
		if ctx.Err() != nil {
			return
		}
		if err != nil {
			o.driver.Trouble(err)
			continue
		}
		history.Recheck(ctx, blocks, outcomes.PendingProposals())
		for _, d := range outcomes.JudgeByChain(blocks) {
			text := fmt.Sprintf("slot %d: the chain has no block from our validator %d", d.Slot, d.Validator)
			fix := fmt.Sprintf("`splitkey status --slot %d` shows how far the proposal got here.", d.Slot)
			o.log.Error(text, "fix", fix)
		}
	}
}

package engine

import (
	"slices"

	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file carries out the orders of package recovery, and carries its plans to and from the peers.

// maxPlanAnswersPerSlot is how many of a peer's requests for plans are answered in one slot.
const maxPlanAnswersPerSlot = 3

// planAnswers counts a peer's requests for plans in one slot.
type planAnswers struct {
	slot  duty.Slot
	count int
}

// obeyRecovery carries out the orders that have piled up, and brings the slot's work up to the present moment.
func (e *Engine) obeyRecovery() {
	orders := e.recovery.Orders()
	for _, n := range orders.Notices {
		e.do(Notice(n))
	}
	if orders.ReadClocks {
		e.do(ReadClocks{})
	}
	if orders.SavePlans != 0 {
		e.do(SavePlans{orders.SavePlans})
	}
	if len(orders.Ask) > 0 {
		e.broadcast(orders.Ask, &wire.PlanRequest{Epoch: orders.Epoch})
	}
	if orders.Started && e.slot != nil {
		e.settle(e.Chain.Start(e.slot.number + 1)) // while we still know what was done
		e.slot = nil
		for _, p := range e.peers {
			p.clock = peerClock{}
		}
	}
	e.keepTime()
	if orders.Unblocked && e.slot != nil {
		e.waitForBlock() // the nodes' clocks may have moved the end of the wait
		e.schedule()
	}
}

func (e *Engine) onClocksRead(answer ClocksRead) {
	if e.slot != nil && answer.InSync {
		e.slot.inSync = true
	}
	e.recovery.HearClocks(answer.Readings)
}

func (e *Engine) onPlansSaved(saved PlansSaved) {
	e.noteStore(saved.Err)
	if saved.Err == nil {
		e.recovery.Saved(saved.Number)
	}
}

func (e *Engine) onPlanRequest(from *peer, epoch duty.Epoch) {
	if slot, _ := e.Chain.SlotAt(e.now.Wall); slot != from.planAnswers.slot {
		from.planAnswers = planAnswers{slot: slot}
	}
	from.planAnswers.count++
	if from.planAnswers.count > maxPlanAnswersPerSlot {
		e.counters.Crowded++
		return
	}
	for chunk := range slices.Chunk(e.recovery.Confirm(from.shared, epoch), wire.MaxItems) {
		answer := new(wire.Plans)
		for _, c := range chunk {
			answer.Plans = append(answer.Plans, wire.PlanOf(c.Validator, c.Plan))
		}
		e.send(from.id, answer)
	}
}

func (e *Engine) onPlans(from *peer, answer *wire.Plans) {
	var confirmed []recovery.Confirmation
	for _, p := range answer.Plans {
		for _, v := range e.Cluster.Generations(p.Validator) {
			if p == wire.PlanOf(v, p.Plan) { // the same key and generation
				confirmed = append(confirmed, recovery.Confirmation{Validator: v, Plan: p.Plan})
			}
		}
	}
	e.recovery.HearPlans(from.id, confirmed)
}

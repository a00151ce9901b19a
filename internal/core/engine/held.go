package engine

import (
	"slices"

	"github.com/splitkey/splitkey/internal/core/wire"
)

// heldFrame is a vote or partials that came before we were ready for them.
// That happens when a peer's clock, beacon node or decision is ahead of ours.
// Each peer has its own allowance for held frames, so a peer that floods us crowds out only itself.
type heldFrame struct {
	from  *peer
	frame wire.Frame
	size  int
}

const (
	heldOverhead = 512     // what a frame takes in memory beyond its bytes
	heldPerDuty  = 8 << 10 // two slots' messages for one duty, with round changes
)

func (h heldFrame) cost() int { return h.size + heldOverhead }

// route passes a frame to its task or holds it, once the cheapest checks have passed.
func (e *Engine) route(id wire.Instance, h heldFrame) {
	committee := e.Cluster.Committee(id.Committee)
	if committee == nil || committee.Position(h.from.id) < 0 || !id.Kind.Known() || h.size > wire.SmallFrame && !carriesBlock(h.frame) {
		e.counters.Malformed++
		return
	}
	var t *task
	switch {
	case e.slot != nil && id.Slot == e.slot.number && !e.past(id.Kind, id.Slot):
		t = e.slot.taskByID[id]
	case e.slot == nil || id.Slot != e.slot.number+1:
		e.counters.Untimely++
		return
	}
	if t == nil || !e.deliver(t, h) {
		e.hold(id, h)
	}
	if t != nil {
		e.advance(t)
	}
}

// deliver reports whether the task was ready for the frame.
func (e *Engine) deliver(t *task, h heldFrame) bool {
	t.heard |= 1 << t.committee.Position(h.from.id)
	e.mark(&t.memberTrace(h.from.id).Heard)
	switch frame := h.frame.(type) {
	case *wire.Consensus:
		if t.consensus == nil || e.recovery.State().ClockWrong {
			return false
		}
		if !e.parseFirst(t, h, frame.Message) {
			e.onConsensus(t, h.from, frame.Message)
		}
	case *wire.Partials:
		if t.message == nil || len(t.partialSets) == 0 {
			return false
		}
		e.onPartials(t, h.from, frame)
	}
	return true
}

// hold keeps a frame for later, if its sender's allowance has room.
func (e *Engine) hold(id wire.Instance, h heldFrame) {
	allowance := wire.SmallFrame + heldPerDuty*len(h.from.shared)/int(e.Chain.SlotsPerEpoch)
	allowance += heldPerDuty * min(e.slot.syncDuties, len(h.from.shared))
	if slices.Contains(e.blockSenders, h.from.id) {
		// The peer gets room for one block of any size. A fixed allowance for the largest block would hold many small ones.
		h.from.blockRoom = max(h.from.blockRoom, h.cost())
		allowance += h.from.blockRoom
	}
	if h.from.heldBytes+h.cost() > allowance {
		e.counters.Crowded++
		return
	}
	h.from.heldBytes += h.cost()
	e.held[id] = append(e.held[id], h)
}

// releaseHeld delivers the frames that a task has become ready for.
func (e *Engine) releaseHeld(t *task) {
	if len(e.held[t.id]) == 0 {
		return
	}
	e.held[t.id] = slices.DeleteFunc(e.held[t.id], func(h heldFrame) bool {
		delivered := e.deliver(t, h)
		if delivered {
			h.from.heldBytes -= h.cost()
		}
		return delivered
	})
}

func (e *Engine) dropHeld(stale func(wire.Instance) bool) {
	for id, frames := range e.held {
		if stale(id) {
			for _, h := range frames {
				h.from.heldBytes -= h.cost()
			}
			delete(e.held, id)
		}
	}
}

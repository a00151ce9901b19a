package recovery

import (
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file has the moving rule: a plan that was never used follows its validator to a later slot.

// moveAfter is how many slots after its own a plan may move. In the next one, a slower member could still sign under it.
const moveAfter = 2

// tryToMove moves a validator's plan if our node lists it in a later slot. If it is too soon for that, the move waits.
func (m *Machine) tryToMove(v *cluster.Validator) (moved bool) {
	s := &m.since
	// Another image may have used a plan of the start epoch, and no stamp shows that. Under Izar a plan also binds a leaf to its slot.
	if s.epoch < s.firstOwned || m.Chain.RulesIn(s.epoch).HashBased || m.Clock.CutOff() {
		return false
	}
	plan, planned := m.Guard.Plan(v, s.epoch)
	listed, _ := m.attesters[s.epoch].slotOf(v)
	due := plan.Slot + moveAfter
	switch {
	case !planned || listed < max(due, m.wallSlot()):
	case !m.hasBegun(due):
		s.catchUp.moves[due] = append(s.catchUp.moves[due], v)
	case m.Guard.MovePlan(v, listed):
		s.catchUp.confirming.forget(v)
		m.orderSave()
		m.notePlanFound(v)
		return true
	}
	return false
}

// moveDuePlans takes up the moves whose wait is over.
func (m *Machine) moveDuePlans() {
	moves := m.since.catchUp.moves
	if len(moves) == 0 {
		return
	}
	for _, due := range slices.Sorted(maps.Keys(moves)) {
		if !m.hasBegun(due) {
			return
		}
		for _, v := range moves[due] {
			m.tryToMove(v)
		}
		delete(moves, due)
	}
}

// hasBegun reports whether our own clock and the nodes' have reached a slot.
func (m *Machine) hasBegun(s duty.Slot) bool {
	wait, known := m.Until(s)
	return known && wait <= 0
}

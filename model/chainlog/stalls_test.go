package chainlog

import "testing"

func TestAnOverdueSwitch(t *testing.T) {
	cached := seat{node: stuckFinal, restored: true}
	expect(t, "the members restart and sign on", one(merged, func(w *world) { w.wantsStalls = true }), holds)
	expect(t, "a liar, and all are restored behind a stale finalised block", one(withSeats(cached, cached, cached), merged), holds)
	expect(t, "noStallView", one(func(w *world) { w.wantsStalls, w.noStallView = true, true }), outlastsAStall)
	expect(t, "oldStall", one(func(w *world) { w.oldStall = true }), noOverlap)
	expect(t, "stallByFinality", one(func(w *world) { w.stallByFinality = true }), noOverlap)
	expect(t, "stallByOneNode", one(withSeats(cached, cached, restorable), func(w *world) { w.stallByOneNode = true }), noOverlap)
	expect(t, "sparseStall", one(withSeats(forked, forked, restorable), func(w *world) { w.sparseStall = true }), noOverlap)
}

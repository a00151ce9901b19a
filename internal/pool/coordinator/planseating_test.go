package coordinator_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/pool/planner"
)

func TestARepeatedCreateSeatsNobodyThatThePlanLeavesOut(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.ok(lastError(w.leavingOut(5).PlanOnce(w.Context(), []int{4}, nil, planner.ValidatorOptions{})))
		w.nodes[4].kill()
		for range 2 {
			w.fails("op4", must(w.pool.Create(w.Context())))
		}
		w.nodes[4].start()
		w.done(w.pool.Create(w.Context()))
		w.expectMembers(0, four...)
	})
}

func TestAChangedLabelSeatsNobodyThatThePlanLeavesOut(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.ok(lastError(w.leavingOut(5).PlanOnce(w.Context(), []int{4}, nil, planner.ValidatorOptions{})))
		w.label("provider", "acme", "acme")
		w.conflicts(w.pool.Create(w.Context()))
		w.equal("ordered validators", w.pool.State().Count(), 0)
	})
}

func TestANamedMemberStaysAfterALaterPlan(t *testing.T) {
	for name, isMade := range map[string]bool{"that waits": false, "that is made": true} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 5, func(w *world) {
				failFirst := func() {
					_, outcome, _ := w.pool.CreateBatch(w.Context(), "a")
					w.fails("op4", outcome)
				}
				w.delegate(delegation(9, 0))
				must(w.planBatch("a", 1, four...))
				w.nodes[4].kill()
				failFirst()
				must(w.planBatch("b", 1))
				if isMade {
					_ = lastError(w.pool.CreateBatch(w.Context(), "b")) // it tries the first batch's key too
					w.equal("deposits", len(w.deposits("pool")), 1)
				}
				w.reopen()
				failFirst()
				w.equal("members", w.pool.Batch("a")[0].Members, four)
			})
		})
	}
}

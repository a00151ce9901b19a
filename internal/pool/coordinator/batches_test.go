package coordinator_test

import (
	"context"
	"slices"
	"testing"
	"time"
)

// Operators 1 to 3 sit in every committee, so these make three batches. Each session is a lane of its own.
func (w *world) planThreeBatches() {
	w.pool.SetMostAtOnce(8)
	w.plan(slices.Repeat([][]id{four, {1, 2, 3, 5}}, 10)...)
}

func TestACheatInSomeLanesSpoilsOnlyItsOwnCommittees(t *testing.T) {
	shape{operators: 5, capacity: 20}.run(t, func(w *world) {
		w.planThreeBatches()
		w.spoilDeals(5)
		o := must(w.pool.Create(w.Context()))
		if o.Done != 10 || len(w.deposits()) != 10 || !slices.Equal(blamed(o), []id{5}) {
			w.Errorf("%d validators were made, with %d deposits:\n%v", o.Done, len(w.deposits()), o)
		}
	})
}

func TestABatchThatWasDealtAheadAndInterruptedIsNotCountedAsDone(t *testing.T) {
	shape{operators: 5, capacity: 20}.run(t, func(w *world) {
		w.planThreeBatches()
		ctx, interrupt := context.WithCancel(w.Context())
		defer interrupt()
		w.pool.Progress = func(step string, _, _ int) {
			if step == "confirming" {
				time.Sleep(time.Second) // the second batch has its deals by now
				interrupt()
			}
		}
		o, _ := w.pool.Create(ctx)
		if o.Done > 0 {
			w.Errorf("%d validators count as made, and none was confirmed", o.Done)
		}
		w.pool.Progress = func(string, int, int) {}
		w.done(w.pool.Create(w.Context()))
		if len(w.deposits()) != 20 {
			w.Errorf("the second run leaves %d deposits", len(w.deposits()))
		}
	})
}

package coordinator_test

import "testing"

// For about a second after a start, an operator cannot give a signing limit.
func TestARefreshOutwaitsMembersThatHaveJustStarted(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 10)
	w.create([]id{1, 2, 3, 4})
	for _, n := range w.nodes {
		n.unplacedFor.Store(5)
	}
	if o := w.done(w.pool.Refresh(t.Context(), nil)); o.Done != 1 {
		t.Errorf("%d validators were reshared", o.Done)
	}
}

func TestAMemberWithNoBeaconNodeDoesNotWaitOnceForEachValidator(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 4, 10)
	w.create([]id{1, 2, 3, 4}, []id{1, 2, 3, 4}, []id{1, 2, 3, 4})
	w.nodes[4].unplacedFor.Store(1 << 30)
	if o := must(w.pool.Refresh(t.Context(), nil)); o.Done != 3 || w.nodes[4].limitsAsked.Load() != 1 {
		t.Errorf("%d validators were reshared, and the member tried for %d signing limits", o.Done, w.nodes[4].limitsAsked.Load())
	}
}

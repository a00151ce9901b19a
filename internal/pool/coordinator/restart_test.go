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

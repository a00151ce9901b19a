package coordinator_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// Newcomers that refuse their seats stay the least loaded, and so would be chosen every time.
func TestAReplacementPassesOverNewcomersThatFail(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 10, 10)
	w.create(four, []id{7, 8, 9, 10})
	for _, dead := range []id{4, 5, 6} {
		w.nodes[dead].kill()
	}
	w.done(w.pool.Replace(t.Context(), 4))
	if c := w.pool.Validators()[0]; c.Generation != 1 || len(w.signers(c)) != 4 {
		t.Fatalf("generation %d is on %v, and %v hold it", c.Generation, c.Members.IDs(), w.signers(c))
	}
}

func TestARefreshMendsAKeyThatLostAMemberBeforeItsDeposit(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 7, 1)
	w.ok(w.pool.Plan([][]id{seven}, coordinator.ValidatorOptions{}))
	w.hooks(nil, func(of id, _ bool, b []byte) error {
		if of == 3 && asksFor(b, "commit") {
			w.nodes[3].kill()
			return errors.New("its power is cut")
		}
		return nil
	})
	must(w.pool.Create(t.Context()))
	w.hooks(nil, nil)
	must(w.pool.Refresh(t.Context(), nil))
	if c := w.pool.Validators()[0]; c.Generation != 1 || slices.Contains(w.signers(c), 3) || len(w.deposits()) != 0 {
		t.Fatalf("%v hold generation %d, and %d deposits are out", w.signers(c), c.Generation, len(w.deposits()))
	}
	w.nodes[3].start()
	w.epoch.Add(1)
	w.done(w.pool.Refresh(t.Context(), nil))
	if got := w.signers(w.pool.Validators()[0]); len(got) != 7 || len(w.deposits()) != 1 {
		t.Fatalf("%v hold it, and %d deposits are out", got, len(w.deposits()))
	}
}

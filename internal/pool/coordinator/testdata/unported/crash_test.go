package coordinator_test

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
)

// crash happens at a given step of one party.
// A step is a message to or from the pool, or an operation on the party's vault.
type crash struct {
	victim id // 0 is the pool, which goes down at a step of operator 1
	step   int
}

// during runs a command through the crash, brings everyone back, and reports whether the command got that far.
func (c crash) during(w *world, command func()) (happened bool) {
	var mu sync.Mutex
	var store []byte
	var deposits int // that were written when the pool went down
	target := w.nodes[max(c.victim, 1)]
	left := c.step
	step := func(of id) error {
		mu.Lock()
		defer mu.Unlock()
		if of == target.record.ID && !happened {
			left--
			happened = left < 0
			if happened && c.victim == 0 {
				store = w.store()
				deposits = len(w.deposits())
			} else if happened {
				target.kill()
			}
		}
		if store != nil {
			return errors.New("the pool is down")
		}
		return nil
	}
	w.hooks(nil, func(of id, _ bool, _ []byte) error { return step(of) })
	if c.victim != 0 {
		target.disk.SetHook(func(memdisk.Op) error { return step(c.victim) })
	}
	command()
	w.hooks(nil, nil)
	mu.Lock()
	left = math.MaxInt
	mu.Unlock()
	switch {
	case happened && c.victim != 0:
		target.start()
	case happened && deposits == 0:
		w.restoreFolder(store) // it did not live to write them
	case happened:
		w.reopen(store)
	}
	return happened
}

func everyCrash(t *testing.T, operators int, victims []id, try func(*world, crash) bool) {
	t.Parallel()
	for _, victim := range victims {
		t.Run(fmt.Sprint("victim ", victim), func(t *testing.T) {
			t.Parallel()
			step := 0
			for more := true; more && !t.Failed(); step++ {
				t.Run(fmt.Sprint("step ", step), func(t *testing.T) {
					shape{operators: operators, capacity: 1}.run(t, func(w *world) {
						more = try(w, crash{victim, step})
					})
				})
			}
			if step < 12 {
				t.Errorf("a command has only %d steps", step)
			}
		})
	}
}

func TestNoCrashYieldsADepositForAKeyThatCannotSign(t *testing.T) {
	everyCrash(t, 4, []id{0, 2}, func(w *world, c crash) bool {
		w.plan(four)
		check := func() {
			for _, d := range w.deposits() {
				if c := w.pool.Validators()[0]; d.PublicKey != c.PublicKey || len(w.signers(c)) != 4 {
					w.Fatalf("a deposit is out, and only %v hold its key", w.signers(c))
				}
			}
		}
		happened := c.during(w, func() {
			_, _ = w.pool.Create(w.Context())
			check()
		})
		w.done(w.pool.Create(w.Context()))
		check()
		if len(w.deposits()) != 1 {
			w.Fatalf("%d deposits", len(w.deposits()))
		}
		synctest.Wait()
		for _, n := range w.nodes {
			if c := n.stored(); len(c.Pending) != 0 || len(c.Validators) != 1 {
				w.Errorf("operator %d is left with %d validators and %d pending",
					n.record.ID, len(c.Validators), len(c.Pending))
			}
		}
		return happened
	})
}

func TestNoCrashLosesAShareThatIsInUse(t *testing.T) {
	everyCrash(t, 5, []id{0, 2, 4, 5}, func(w *world, c crash) bool {
		old := w.create(four)[0]
		happened := c.during(w, func() { _, _ = w.pool.Replace(w.Context(), 4, 5) })
		if got := w.signers(old); len(got) != 4 {
			w.Fatalf("before the handover only %v hold the old shares", got)
		}
		w.done(w.pool.Replace(w.Context(), 4, 5))
		next := w.pool.Validators()[0]
		receipts := slices.DeleteFunc(slices.Clone(next.Receipts), func(s manifest.Signature) bool {
			return s == manifest.Signature{}
		})
		if got := w.signers(next); next.Generation != 1 || len(got) < max(3, len(receipts)) {
			w.Fatalf("%v hold generation %d, and %d signed for it", got, next.Generation, len(receipts))
		}
		w.pass(1)
		for _, member := range four {
			if limit, stops := w.nodes[member].limit(old); !stops || !next.LowWatermark.Covers(limit) {
				w.Errorf("operator %d does not stop where the new members begin", member)
			}
		}
		return happened
	})
}

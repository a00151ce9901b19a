package coordinator_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// crash happens at a given step of one party. A step is a message to or from the pool, or an operation on the party's disk.
type crash struct {
	victim id // 0 is the pool, which goes down at a step of operator 1
	step   int
}

// during runs a command through the crash, brings everyone back, and reports whether the command got that far.
func (c crash) during(w *world, command func()) (happened bool) {
	var mu sync.Mutex
	var registry []byte
	target, left := w.nodes[max(c.victim, 1)], c.step
	step := func(of id) error {
		mu.Lock()
		defer mu.Unlock()
		if of == target.record.ID && !happened {
			if left--; left < 0 {
				if happened = true; c.victim == 0 {
					registry = w.registry()
				} else {
					target.kill()
				}
			}
		}
		if registry != nil {
			return errors.New("the pool is down")
		}
		return nil
	}
	w.hooks(nil, func(of id, _ bool, _ []byte) error { return step(of) })
	if c.victim != 0 {
		target.disk.SetHook(func(memdisk.Op) error { return step(c.victim) })
	}
	deposits := len(w.deposits())
	command()
	w.hooks(nil, nil)
	mu.Lock()
	defer mu.Unlock()
	if left = 1 << 30; happened && c.victim != 0 {
		target.start()
	} else if happened {
		if deposits == 0 {
			w.ok(os.RemoveAll(filepath.Join(w.dir, "pool", coordinator.DepositsDir))) // it did not live to write them
		}
		w.reopen(registry)
	}
	return happened
}

func everyCrash(t *testing.T, victims []id, try func(*testing.T, crash) bool) {
	for _, victim := range victims {
		t.Run(fmt.Sprint("victim ", victim), func(t *testing.T) {
			t.Parallel()
			step := 0
			for more := true; more && !t.Failed(); step++ {
				t.Run(fmt.Sprint("step ", step), func(t *testing.T) { more = try(t, crash{victim, step}) })
			}
			if step < 12 {
				t.Errorf("a command has only %d steps", step)
			}
		})
	}
}

// shortenTimeout keeps a test from waiting long for deals that will not come. A machine too busy for that costs only another try.
func (w *world) shortenTimeout() { w.pool.Timeout = 400 * time.Millisecond }

func TestNoCrashYieldsADepositForAKeyThatCannotSign(t *testing.T) {
	t.Parallel()
	everyCrash(t, []id{0, 2}, func(t *testing.T, c crash) bool {
		w := newWorld(t, 4, 1)
		w.ok(w.pool.Plan([][]id{four}, coordinator.ValidatorOptions{}))
		check := func() {
			for _, d := range w.deposits() {
				if c := w.pool.Validators()[0]; d.PublicKey != c.PublicKey || len(w.signers(c)) != 4 {
					t.Fatalf("a deposit is out, and only %v hold its key", w.signers(c))
				}
			}
		}
		happened := c.during(w, func() {
			w.shortenTimeout()
			must(w.pool.Create(t.Context()))
			check()
		})
		w.pool.Timeout = time.Minute
		w.done(w.pool.Create(t.Context()))
		if check(); len(w.deposits()) != 1 {
			t.Fatalf("%d deposits", len(w.deposits()))
		}
		for _, n := range w.nodes {
			if c := n.stored(); len(c.Pending) != 0 || len(c.Validators) != 1 {
				t.Errorf("operator %d is left with %d validators and %d pending", n.record.ID, len(c.Validators), len(c.Pending))
			}
		}
		return happened
	})
}

func TestNoCrashLosesAShareThatIsInUse(t *testing.T) {
	t.Parallel()
	everyCrash(t, []id{0, 2, 4, 5}, func(t *testing.T, c crash) bool {
		w := newWorld(t, 5, 1)
		old := w.create(four)[0]
		happened := c.during(w, func() {
			w.shortenTimeout()
			must(w.pool.Replace(t.Context(), 4, 5))
		})
		if got := w.signers(old); len(got) != 4 {
			t.Fatalf("before the handover only %v hold the old shares", got)
		}
		w.pool.Timeout = time.Minute
		w.done(w.pool.Replace(t.Context(), 4, 5))
		next := w.pool.Validators()[0]
		receipts := slices.DeleteFunc(slices.Clone(next.Receipts), func(s manifest.Signature) bool { return s == manifest.Signature{} })
		if got := w.signers(next); next.Generation != 1 || len(got) < max(3, len(receipts)) {
			t.Fatalf("%v hold generation %d, and %d signed for it", got, next.Generation, len(receipts))
		}
		for _, member := range four {
			w.eventually("every former member stops where the new ones begin", func() bool {
				limit := w.nodes[member].stored().Validators[old.PublicKey].Generations[0].SigningLimit
				return limit != nil && next.LowWatermark.Max(*limit) == next.LowWatermark
			})
		}
		return happened
	})
}

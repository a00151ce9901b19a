package coordinator_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"slices"
	"sync"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
)

// crash happens at a given step of one party. A step is a message to or from the pool, or an operation on an operator's
// vault, or the pool's report of progress, or a transaction on its way to the node, or the node's answer.
type crash struct {
	victim id // 0 is the pool, whose messages count if they are with operator 1
	step   int
}

// during runs a command through the crash, brings everyone back, and reports whether the command got that far.
func (c crash) during(w *world, command func(context.Context)) (happened bool) {
	var mu sync.Mutex
	ctx, kill := context.WithCancel(w.Context())
	defer kill()
	target := w.nodes[max(c.victim, 1)]
	left := c.step
	step := func(of id) error {
		mu.Lock()
		defer mu.Unlock()
		if of == target.record.ID && !happened {
			left--
			if happened = left < 0; happened && c.victim == 0 {
				w.freezeFolder()
				kill()
			} else if happened {
				target.kill()
			}
		}
		if happened && c.victim == 0 {
			return errors.New("the pool is down")
		}
		return nil
	}
	w.hook(func(of id, _ bool, _ []byte) error { return step(of) })
	if c.victim != 0 {
		target.disk.SetHook(func(memdisk.Op) error { return step(c.victim) })
	} else {
		w.pool.Execution = w.tapTransactions(func() error { return step(1) })
		var last string
		w.pool.Progress = func(reported string, _, _ int) {
			if reported != last {
				last, _ = reported, step(1)
			}
		}
	}
	command(ctx)
	w.hook(nil)
	mu.Lock()
	left = math.MaxInt
	mu.Unlock()
	if happened && c.victim != 0 {
		target.start()
	} else if happened {
		w.thawFolder()
	}
	return happened
}

// tapTransactions returns a client of the pool's node that calls step before and after the node takes a transaction.
// If the first call fails, the transaction is lost.
func (w *world) tapTransactions(step func() error) *execution.Client {
	node := w.ledger.Node(poolsNode)
	return ledger.Connect(w.Context(), ledger.ChainID, http.HandlerFunc(func(answer http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body) // the node refuses one that is cut short
		r.Body = io.NopCloser(bytes.NewReader(body))
		if !bytes.Contains(body, []byte("eth_sendRawTransaction")) {
			node.ServeHTTP(answer, r)
		} else if step() == nil {
			node.ServeHTTP(answer, r)
			_ = step() // the pool has died, and does not hear the answer
		}
	}))
}

// everyCrash is for a command that has shares dealt or handed over.
func everyCrash(t *testing.T, operators int, victims []id, try func(*world, crash) bool) {
	everyCrashOfSteps(t, 12, operators, victims, try)
}

// everyCrashOfFew is for a command that asks the operators little or nothing.
func everyCrashOfFew(t *testing.T, victims []id, try func(*world, crash) bool) {
	everyCrashOfSteps(t, 4, 4, victims, try)
}

func everyCrashOfSteps(t *testing.T, fewest, operators int, victims []id, try func(*world, crash) bool) {
	t.Parallel()
	for _, victim := range victims {
		t.Run(fmt.Sprint("victim ", victim), func(t *testing.T) {
			t.Parallel()
			step := 0
			for more := true; more && !t.Failed(); step++ {
				t.Run(fmt.Sprint("step ", step), func(t *testing.T) {
					shape{operators: operators, capacity: 1}.runAlone(t, func(w *world) {
						more = try(w, crash{victim, step})
					})
				})
			}
			if step < fewest {
				t.Errorf("a command has only %d steps", step)
			}
		})
	}
}

func TestNoCrashYieldsADepositForAKeyThatCannotSign(t *testing.T) {
	everyCrash(t, 4, []id{0, 2}, func(w *world, c crash) bool {
		w.plan(four)
		check := func() {
			for _, d := range w.deposits("pool") {
				if c := w.validators()[0]; d.PublicKey != c.PublicKey || len(w.signers(c)) != 4 {
					w.Fatalf("a deposit is out, and only %v hold its key", w.signers(c))
				}
			}
		}
		happened := c.during(w, func(ctx context.Context) {
			_, _ = w.pool.Create(ctx)
			check()
		})
		w.done(w.pool.Create(w.Context()))
		check()
		if len(w.deposits("pool")) != 1 {
			w.Fatalf("%d deposits", len(w.deposits("pool")))
		}
		w.pass(poolstate.MaxExpiry + poolstate.Lead) // a failed attempt's share stays while its switch could land
		for _, n := range w.nodes {
			if c := n.stored(); len(c.Pending) != 0 || c.Validators.Len() != 1 {
				w.Errorf("operator %d is left with %d validators and %d pending",
					n.record.ID, c.Validators.Len(), len(c.Pending))
			}
		}
		return happened
	})
}

func TestNoCrashLosesAShareThatIsInUse(t *testing.T) {
	everyCrash(t, 5, []id{0, 2, 4, 5}, func(w *world, c crash) bool {
		old := w.create(four)[0]
		happened := c.during(w, func(ctx context.Context) { _, _ = w.pool.Replace(ctx, 4, 5) })
		if got := w.signers(old); len(got) != 4 {
			w.Fatalf("before the handover only %v hold the old shares", got)
		}
		w.done(w.pool.Replace(w.Context(), 4, 5))
		next := w.validators()[0]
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

package coordinator_test

import (
	"context"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/planner"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// loseGeneration takes one generation's shares from some members, as a restore would.
func (w *world) loseGeneration(key tbls.PublicKey, generation uint32, members ...id) {
	for _, m := range members {
		w.nodes[m].change(func(c *sharedb.Contents) {
			c.Change(key, func(v *sharedb.ValidatorShares) {
				lost := func(s sharedb.CertifiedShare) bool { return s.Generation == generation }
				v.Generations = slices.DeleteFunc(slices.Clone(v.Generations), lost)
			})
		})
	}
}

func TestAKeyWhoseOnlyThresholdIsOfAnOldGenerationComesBack(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		key := w.create(four)[0].PublicKey
		for range 3 {
			w.done(w.refresh(), nil)
			w.pass(1)
		}
		for generation := uint32(1); generation <= 3; generation++ {
			w.loseGeneration(key, generation, 1, 2)
		}
		for _, m := range []id{1, 2} {
			w.nodes[m].change(func(c *sharedb.Contents) { clear(c.Limits) })
		}
		w.restore(nil)
		w.allCanExit(1)
		w.done(w.pool.Resume(w.Context()))
		c := w.certificates()[0]
		w.equal("generation and holders", []any{c.Generation, w.holders(c)}, []any{4, four})
	})
}

// The members of generation 1 have lost it, and two members of generation 2 are out of reach.
func TestNoEarlierGenerationIsDealtAgainWhileTheNewestIsOnlySilent(t *testing.T) {
	inWorld(t, 6, func(w *world) {
		key := w.create(four)[0].PublicKey
		w.done(w.refresh(), nil)
		w.done(w.pool.Move(w.Context(), nil, []id{1, 2, 5, 6}))
		w.pass(1)
		w.loseGeneration(key, 1, 3, 4)
		w.cutAt(keyapi.Greet.Name, []id{5, 6}, func() { _, _ = w.pool.Resume(w.Context()) }) // a refusal would do
		v := w.theValidator()
		w.equal("generations and an open move", []any{len(v.Generations), v.Open != nil}, []any{3, false})
	})
}

func TestARestoredOperatorLearnsFromAnyPeer(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		first := w.create(four)[0]
		w.nodes[4].kill()
		w.done(w.pool.Replace(w.Context(), 4, 5))
		w.pass(1)
		w.done(w.refresh(), nil)
		w.pass(1)
		w.eraseOldShares()
		w.equal("unerased", w.status().Validators[0].Unerased, []id{4})

		// One of those that it has sat with is left, and its vault has changed several times since.
		w.nodes[1].kill()
		w.nodes[2].kill()
		w.nodes[4].start()
		w.pass(2)
		if _, stops := w.nodes[4].limit(first); !stops {
			w.Fatal("operator 4 has not stopped")
		}
		w.nodes[1].start()
		w.nodes[2].start()
		w.pass(1)
		w.eraseOldShares()
		w.equal("unerased, and its shares", []int{len(w.status().Validators[0].Unerased), len(w.nodes[4].shares(first.PublicKey))}, []int{0, 0})
		w.nodes[4].kill()
		w.equal("unerased once it has left", len(w.status().Validators[0].Unerased), 0)
	})
}

// interruptedImport is killed once the key's switch has a block.
func (w *world) interruptedImport(keys []coordinator.WholeKey) (members []id) {
	w.killedAt("waiting for finality", 1, func(ctx context.Context) { _, _ = w.pool.Import(ctx, keys, 4, 0, planner.ValidatorOptions{}) })
	return w.theValidator().Members()
}

// Each case once gave a key to a second committee. The pool has operators enough for two draws to differ.
func TestNoSecondImportReachesOtherMembers(t *testing.T) {
	again := func(w *world, keys []coordinator.WholeKey) (*report.Outcome, error) {
		return w.pool.Import(w.Context(), keys, 4, 0, planner.ValidatorOptions{})
	}
	for name, between := range map[string]func(*world, []coordinator.WholeKey, []id){
		"nothing more happens": func(*world, []coordinator.WholeKey, []id) {},
		"a member is down": func(w *world, keys []coordinator.WholeKey, members []id) {
			w.nodes[members[0]].kill()
			w.restore(nil)
			must(again(w, keys))
			w.nodes[members[0]].start()
		},
		"an old disk, a liar, two that are down, and a discard": func(w *world, keys []coordinator.WholeKey, members []id) {
			w.loseShares(members[0])
			w.deny(members[1])
			w.nodes[members[2]].kill()
			w.nodes[members[3]].kill()
			must(again(w, keys))
			must(w.pool.Discard(w.Context()))
			must(again(w, keys))
			must(w.pool.Discard(w.Context()))
			w.nodes[members[2]].start()
			w.nodes[members[3]].start()
		},
		"all shares are lost": func(w *world, _ []coordinator.WholeKey, members []id) {
			w.pass(poolstate.Lead)
			w.loseShares(members...)
			must(w.pool.Discard(w.Context()))
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 12, func(w *world) {
				keys, older := wholeKeys(1), w.store()
				members := w.interruptedImport(keys)
				between(w, keys, members)
				w.restore(older)
				w.pass(1)
				must(again(w, keys))
				w.pass(1)
				for _, generation := range w.theValidator().Generations {
					w.equal("members", generation.Members, members)
				}
				w.oneCommittee(keys[0].Secret.PublicKey())
				w.allCanExit(1)
			})
		})
	}
}

func TestAnInterruptedImportOutlivesOneMember(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		keys := wholeKeys(1)
		dead := w.interruptedImport(keys)[0]
		w.nodes[dead].kill()
		must(w.pool.Import(w.Context(), keys, 4, 0, planner.ValidatorOptions{}))
		w.pass(3)
		w.passChecks()
		w.done(w.pool.Replace(w.Context(), dead))
		w.allCanExit(1)
	})
}

func TestAnImportIsDoneOnlyOnceEveryMemberHoldsAShare(t *testing.T) {
	for name, fault := range map[string]func(*world, []coordinator.WholeKey){
		"a member is dead": func(w *world, _ []coordinator.WholeKey) { w.nodes[4].kill() },
		"a member has lost its share": func(w *world, keys []coordinator.WholeKey) {
			w.interruptedImport(keys)
			w.loseShares(4)
		},
		"a member dies after an interruption": func(w *world, keys []coordinator.WholeKey) {
			w.interruptedImport(keys)
			w.loseShares(4)
			w.nodes[4].kill()
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 4, func(w *world) {
				keys := wholeKeys(1)
				fault(w, keys)
				if o := must(w.importKeys(keys)); o.Err() == nil && len(w.signers(w.validators()[0])) < 4 {
					w.Errorf("only %v hold the key, and the command says %q", w.signers(w.validators()[0]), o)
				}
			})
		})
	}
}

// The warning of a failed import names `pool stop` as the way back.
func TestAKeyWhoseImportHasFailedCanBeStopped(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys := wholeKeys(1)
		w.at("waiting for finality", 1, w.nodes[4].kill)
		w.fails("may sign", must(w.importKeys(keys)))
		w.stoppedUnder(w.validators()[0], must(w.stopKey(keys[0].Secret)))
	})
}

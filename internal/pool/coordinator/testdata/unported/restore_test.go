package coordinator_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

func TestAnOlderOrLostStoreIsFetchedAgain(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		stores := [][]byte{nil, w.store()}
		w.plan(four)
		stores = append(stores, w.store())
		w.done(w.pool.Create(w.Context()))
		stores = append(stores, w.store())
		w.failHandover()
		stores = append(stores, w.store())
		w.done(w.pool.Replace(w.Context(), 4, 5))
		w.create([]id{1, 2, 3, 5})
		w.done(w.importKeys(oneKey(), 0))
		want := w.clusterFile().Text()
		for i, store := range stores {
			w.reopen(store)
			w.ok(os.Remove(w.path("pool", coordinator.ClusterFile)))
			if count := must(w.pool.Discard(w.Context())); count > 0 {
				w.Errorf("with store %d, discard gave up %d funded validators", i, count)
			}
			w.done(w.pool.Create(w.Context()))
			w.done(w.pool.Replace(w.Context(), 4, 5))
			if !bytes.Equal(w.clusterFile().Text(), want) || len(w.deposits()) != 2 {
				w.Errorf("with store %d the cluster file differs, or the deposits are %d", i, len(w.deposits()))
			}
			w.allCanExit(3)
		}
	})
}

func TestAnOldStoreLearnsOfAWhollyNewCommittee(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		w.create(four)
		old := w.store()
		for _, m := range four {
			w.done(w.pool.Replace(w.Context(), m, m+4))
			w.pass(1)
			w.nodes[m].kill()
		}
		w.reopen(old)
		w.allCanExit(1)
	})
}

func TestAnOldStoreGivesAnEvictedOperatorNothing(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		old := w.afterAnEviction()
		before := w.pool.Validators()[0]
		w.pass(1)
		w.reopen(old)
		w.done(w.refresh(), nil)
		if c := w.pool.Validators()[0]; c.Members.Has(4) || c.Digest() == before.Digest() {
			w.Errorf("after a refresh, generation %d is with %v", c.Generation, c.Members.IDs())
		}
		w.pass(1)
		for _, store := range [][]byte{old, nil} {
			w.reopen(store)
			_, err := w.pool.Replace(w.Context(), 3)
			w.refused("Admit another operator", err)
		}
	})
}

func TestARefittedPlanIsRecognised(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.plan(four)
		old := w.store()
		w.done(w.pool.Replace(w.Context(), 4, 5))
		w.done(w.pool.Create(w.Context()))
		w.reopen(old)
		w.done(w.pool.Create(w.Context()))
		w.allCanExit(1)
	})
}

// warnsOfDeposit fails unless a command has written a deposit again, and says that it may have been sent.
func (w *world) warnsOfDeposit(o *coordinator.Outcome) {
	w.Helper()
	if o.Deposits == "" && o.Recovered == nil || !strings.Contains(o.String(), "sent already") {
		w.Errorf("it wrote %q and %q, and says %q", o.Deposits, o.Recovered, o)
	}
}

func TestADepositThatMayHaveBeenSentComesWithAWarning(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.plan(four)
		planned := w.store()
		w.cutAt(keyapi.Commit.Name, []id{4}, func() { must(w.pool.Create(w.Context())) })
		begun := w.store()
		w.done(w.pool.Create(w.Context())) // and its deposit is sent
		for _, store := range [][]byte{planned, begun} {
			w.restoreFolder(store)
			w.warnsOfDeposit(w.done(w.pool.Create(w.Context())))
		}

		// The pool died after it had written a batch, and before it could say so.
		w.reopen(begun)
		w.warnsOfDeposit(w.done(w.pool.Create(w.Context())))
		if len(w.deposits()) != 1 {
			w.Errorf("%d deposits", len(w.deposits()))
		}

		w.restoreFolder(begun)
		w.warnsOfDeposit(w.done(w.pool.Replace(w.Context(), 4)))
	})
}

// Whichever copy planned a validator may have written its deposit.
func TestAnotherCopysValidatorGetsNoFreshDeposit(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.create(four)
		w.restoreFolder(nil)
		if needs := w.status().Validators[0].Needs; needs != coordinator.NeedsDeposit {
			w.Errorf("it needs %q", needs)
		}
		w.warnsOfDeposit(w.done(w.pool.Create(w.Context())))
		if w.deposits() != nil {
			w.Error("the deposit is in a file like any other")
		}
	})
}

func TestAKeyWhoseSharesAreGoneCanBeDiscarded(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.plan(four)
		w.cutAt(keyapi.Commit.Name, nil, func() { must(w.pool.Create(w.Context())) })
		w.losePending(four...)
		if needs := w.status().Validators[0].Needs; needs != coordinator.NeedsDiscard {
			w.Errorf("it needs %q", needs)
		}
		must(w.pool.Discard(w.Context()))
		w.done(w.pool.Create(w.Context()))
		if len(w.pool.Validators())+len(w.deposits()) > 0 {
			w.Error("the key is still there")
		}
	})
}

func TestTwoCopiesThatCreateAtOnceWarnOfEachOthersDeposits(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.plan(four, four, four)
		pools := []*coordinator.Pool{w.pool, w.open(w.copyFolder("second"))}
		outcomes := make([]*coordinator.Outcome, len(pools))
		var running sync.WaitGroup
		for i, p := range pools {
			running.Go(func() { outcomes[i] = must(p.Create(w.Context())) })
		}
		running.Wait()
		unwarned := 0
		for _, o := range outcomes {
			if w.done(o, nil).String() == "" && o.Deposits != "" {
				unwarned++
			}
		}
		if unwarned > 1 {
			w.Error("both copies wrote the deposits with no warning")
		}
		w.allCanExit(3)
	})
}

func TestAnOldStoreDropsNothingFromTheClusterFileWhileMembersAreSilent(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		w.ok(w.pool.SetWitnesses(w.Context(), []id{5, 6, 7, 8}))
		old := w.store()
		w.create(four)
		want := w.clusterFile().Text()
		for _, m := range w.everyone() { // first the members fall silent, and then the witnesses too
			w.nodes[m].kill()
			if m != 4 && m != 8 {
				continue
			}
			for i, store := range [][]byte{old, nil, old, nil} {
				if i < 2 {
					w.reopen(store)
				} else {
					w.reopenWithClusterFile(store)
				}
				_, _ = w.pool.Create(w.Context())
				_, _ = w.pool.Discard(w.Context())
				if file := w.clusterFile(); !bytes.Equal(file.Text(), want) {
					w.Fatalf("with %d operators silent, the cluster file has %d validators", m, len(file.Validators))
				}
			}
		}
	})
}

func TestAnEditedClusterFileIsNotTakenIn(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		w.ok(w.pool.SetWitnesses(w.Context(), []id{5, 6, 7, 8}))
		w.create(four)
		edited := w.clusterFile()
		edited.Validators[0].Receipts[0][0]++
		w.ok(manifest.Save(w.path("pool", coordinator.ClusterFile), edited))
		for _, m := range four {
			w.nodes[m].kill()
		}
		w.reopenWithClusterFile(nil)
		if len(w.clusterFileAfterResume().Validators) > 0 {
			w.Error("an edited certificate was taken in")
		}
	})
}

// The power fails while one of two keys is committed, so the store has a deposit that is in no file yet.
func TestADepositThatWasInNoBatchComesWithAWarning(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		w.plan(four, []id{5, 6, 7, 8})
		var crashed []byte
		w.hooks(nil, func(of id, toPool bool, b []byte) error {
			if of == 8 && !toPool && asksFor(b, keyapi.Commit.Name) {
				crashed = w.store()
				return errors.New("connection reset")
			}
			return nil
		})
		must(w.pool.Create(w.Context()))
		w.hooks(nil, nil)
		w.nodes[8].kill()
		for range 2 { // after the crash, and after a restore of the folder as the crash left it
			w.restoreFolder(crashed)
			w.warnsOfDeposit(must(w.pool.Create(w.Context())))
		}
	})
}

// A key that is given up is in no command's reach, not even an exit's.
func TestOneMembersWordGivesUpNoKeyWhileTheOthersAreSilent(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		w.ok(w.pool.SetWitnesses(w.Context(), []id{5, 6, 7, 8}))
		w.create(four)
		w.restoreFolder(nil)
		w.nodes[4].change(func(c *sharedb.Contents) { clear(c.Validators) })
		w.cutAt(keyapi.Survey.Name, []id{1, 2, 3}, func() {
			if validators := w.status().Validators; validators[0].Needs == coordinator.NeedsDiscard {
				w.Error("the status advises to give up a live validator")
			}
			must(w.pool.Discard(w.Context()))
		})
		w.allCanExit(1)
	})
}

func TestANewKeyThatADeadMemberLeavesUnfinishedCanBeDiscarded(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.plan(four)
		w.cutAt(keyapi.Commit.Name, nil, func() { must(w.pool.Create(w.Context())) })
		w.reopen(nil)
		w.nodes[4].kill()
		if count := must(w.pool.Discard(w.Context())); count != 1 {
			w.Errorf("%d keys are given up", count)
		}
		w.done(w.pool.Replace(w.Context(), 4, 5))
	})
}

// loseGeneration takes one generation's shares from some members, as a restore would.
func (w *world) loseGeneration(key tbls.PublicKey, generation uint32, members ...id) {
	for _, m := range members {
		w.nodes[m].change(func(c *sharedb.Contents) {
			c.Change(key, func(v *sharedb.ValidatorShares) {
				lost := func(s sharedb.CertifiedShare) bool { return s.Generation == generation }
				v.Generations = slices.DeleteFunc(v.Generations, lost)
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
		w.hooks(func(_, _ id, _ []byte) []byte { return nil }, nil) // no peer tells the restored members of a change
		for generation := uint32(1); generation <= 3; generation++ {
			w.loseGeneration(key, generation, 1, 2)
		}
		for _, m := range []id{1, 2} {
			w.nodes[m].change(func(c *sharedb.Contents) { clear(c.Limits) })
		}
		w.reopen(nil)
		w.allCanExit(1)

		w.fails("run the command again then", must(w.pool.Resume(w.Context())))
		restored := w.nodes[1].stored().Clone()
		restored.Change(key, func(v *sharedb.ValidatorShares) { v.Indexed = true })
		served, _, _ := restored.InService()
		if slices.ContainsFunc(served.Validators(), func(v *cluster.Validator) bool { return v.Generation == 1 }) {
			w.Error("a share of generation 1 may sign, while the log has generation 3")
		}
		for range 2 {
			w.pass(1)
			must(w.pool.Resume(w.Context()))
		}
		if c := w.pool.Validators()[0]; c.Generation != 3 || !slices.Equal(w.signers(c), four) {
			w.Errorf("%v hold generation %d", w.signers(c), c.Generation)
		}
	})
}

func TestAnInterruptedSecondDealingOfAnEarlierGenerationIsFinished(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		key := w.create(four)[0].PublicKey
		for range 2 {
			w.done(w.refresh(), nil)
			w.pass(1)
		}
		w.hooks(func(_, _ id, _ []byte) []byte { return nil }, nil)
		w.loseGeneration(key, 1, 1, 2)
		w.loseGeneration(key, 2, 1, 2)
		w.cutAt(keyapi.Handover.Name, four, func() { must(w.pool.Resume(w.Context())) })
		for range 2 {
			w.pass(1)
			must(w.pool.Resume(w.Context()))
		}
		if c := w.pool.Validators()[0]; c.Generation != 2 || !slices.Equal(w.signers(c), four) {
			w.Errorf("%v hold generation %d", w.signers(c), c.Generation)
		}
	})
}

// Members that are restored into their check see their own committee's votes. One member cannot overrule them.
func TestAnImportBeginsItsCheckAgainWhileTooFewMembersSign(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys := []coordinator.WholeKey{{Secret: must(tbls.GenerateKey(rand.Reader))}}
		w.done(w.importKeys(keys, 0))
		w.pass(4)
		seen := sharedb.DoppelgangerCheck{State: sharedb.DoppelgangerDetected, Epoch: w.epoch() - 1}
		w.setDoppelganger(1, seen)
		w.setDoppelganger(2, seen)
		w.setDoppelganger(3, sharedb.PassedCheck())
		w.nodes[4].kill()
		must(w.importKeys(keys, 0))
		check := w.nodes[1].stored().Validators[keys[0].Secret.PublicKey()].Doppelganger
		if check.State != sharedb.DoppelgangerChecking {
			w.Errorf("the check is %+v", check)
		}
	})
}

package coordinator_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/planner"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// publishedButForHandovers returns the verified cluster file with no handovers. Each member's certificate has the first
// 2f + 1 that it has got, and the pool takes any member's. It fails if they are no member's.
func (w *world) publishedButForHandovers() []byte {
	file := w.clusterFile()
	for _, c := range file.Validators {
		isItsOwn := func(m manifest.Member) bool {
			held := w.nodes[m.ID].stored().Validators.Get(c.PublicKey).Find(c.Digest())
			return held != nil && slices.Equal(held.Handovers, c.Handovers)
		}
		if !slices.ContainsFunc(slices.Concat(c.Members, c.Former), isItsOwn) {
			w.Errorf("no member has the handovers that the cluster file has for generation %d", c.Generation)
		}
		c.Handovers = nil
	}
	return file.Text()
}

func TestAnOlderOrLostStoreIsFetchedAgain(t *testing.T) {
	tier.Quick(t)
	inWorld(t, 5, func(w *world) {
		stores := [][]byte{nil, w.store()}
		w.plan(four)
		stores = append(stores, w.store())
		w.done(w.pool.Create(w.Context()))
		stores = append(stores, w.store())
		w.killedAt("waiting for finality", 1, func(ctx context.Context) { _, _ = w.pool.Replace(ctx, 4, 5) })
		stores = append(stores, w.store())
		w.done(w.pool.Replace(w.Context(), 4, 5))
		w.create([]id{1, 2, 3, 5})
		w.done(w.pool.Import(w.Context(), wholeKeys(1), 4, 0, planner.ValidatorOptions{}))
		want := w.publishedButForHandovers()
		for i, store := range stores {
			w.restore(store)
			if count := must(w.pool.Discard(w.Context())); count > 0 {
				w.Errorf("with store %d, discard gave up %d funded validators", i, count)
			}
			w.done(w.pool.Create(w.Context()))
			w.done(w.pool.Replace(w.Context(), 4, 5))
			if !bytes.Equal(w.publishedButForHandovers(), want) || len(w.deposits("pool")) != 2 {
				w.Errorf("with store %d the cluster file differs, or the deposits are %d", i, len(w.deposits("pool")))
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
		w.restore(old)
		w.allCanExit(1)
	})
}

func TestAnOldStoreGivesAnEvictedOperatorNothing(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.create(four)
		old := w.store()
		w.done(w.pool.Replace(w.Context(), 4, 5))
		before := w.validators()[0]
		w.pass(1)
		w.restore(old)
		w.done(w.refresh(), nil)
		if c := w.validators()[0]; c.Members.Has(4) || c.Digest() == before.Digest() {
			w.Errorf("after a refresh, generation %d is with %v", c.Generation, c.Members.IDs())
		}
		w.pass(1)
		for _, store := range [][]byte{old, nil} {
			w.restore(store)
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
		w.restore(old)
		w.done(w.pool.Create(w.Context()))
		w.allCanExit(1)
	})
}

// warnsOfDeposit fails unless a command has written a deposit again, and says that it may have been sent.
func (w *world) warnsOfDeposit(o *report.Outcome) {
	w.Helper()
	if o.Deposits == "" && o.Recovered == nil || !strings.Contains(o.String(), "sent already") {
		w.Errorf("it wrote %q and %q, and says %q", o.Deposits, o.Recovered, o)
	}
}

func TestADepositThatMayHaveBeenSentComesWithAWarning(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.plan(four)
		planned := w.store()
		w.cutAt(keyapi.SignDeposit.Name, []id{3, 4}, func() { must(w.pool.Create(w.Context())) })
		begun := w.store()
		w.done(w.pool.Create(w.Context())) // and its deposit is sent
		for _, store := range [][]byte{planned, begun} {
			w.restoreFolder(store)
			w.warnsOfDeposit(w.done(w.pool.Create(w.Context())))
		}

		// The pool died after it had written a batch, and before it could say so.
		w.restore(begun)
		w.warnsOfDeposit(w.done(w.pool.Create(w.Context())))
		w.equal("batches", len(must(os.ReadDir(w.path("pool", folder.DepositsDir)))), 1)

		w.restoreFolder(begun)
		w.warnsOfDeposit(w.done(w.pool.Replace(w.Context(), 4)))
	})
}

// Whichever copy planned a validator may have written its deposit.
func TestAnotherCopysValidatorGetsNoFreshDeposit(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.create(four)
		w.restoreFolder(nil)
		if needs := w.status().Validators[0].Needs; needs != report.NeedsDeposit {
			w.Errorf("it needs %q", needs)
		}
		w.warnsOfDeposit(w.done(w.pool.Create(w.Context())))
		if w.deposits("pool") != nil {
			w.Error("the deposit is in a file like any other")
		}
	})
}

func TestAKeyWhoseSharesAreGoneCanBeDiscarded(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.plan(four)
		w.cutAt(keyapi.SignDeposit.Name, nil, func() { must(w.pool.Create(w.Context())) })
		w.loseShares(four...)
		if needs := w.status().Validators[0].Needs; needs != report.NeedsDiscard {
			w.Errorf("it needs %q", needs)
		}
		must(w.pool.Discard(w.Context()))
		w.done(w.pool.Create(w.Context()))
		if len(w.validators())+len(w.deposits("pool")) > 0 {
			w.Error("the key is still there")
		}
	})
}

func TestTwoCopiesThatCreateAtOnceWarnOfEachOthersDeposits(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.plan(four, four, four)
		pools := []*coordinator.Pool{w.pool, w.open(w.copyFolder("second", folder.KeyFile, folder.StoreFile))}
		outcomes := make([]*report.Outcome, len(pools))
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
		old := w.store()
		w.create(four)
		want := w.clusterFile().Text()
		for _, m := range w.everyone() { // first the members fall silent, and then the others too
			w.nodes[m].kill()
			if m != 4 && m != 8 {
				continue
			}
			for _, store := range [][]byte{old, nil} {
				w.restoreBesideClusterFile(store)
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
		w.create(four)
		edited := w.clusterFile()
		edited.Validators[0].Receipts[0][0]++
		w.ok(manifest.Save(w.path("pool", folder.ClusterFile), edited))
		for _, m := range four {
			w.nodes[m].kill()
		}
		w.restoreBesideClusterFile(nil)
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
		w.hook(func(of id, toPool bool, b []byte) error {
			if of == 8 && !toPool && asksFor(b, keyapi.SignDeposit.Name) {
				crashed = w.store()
				return errors.New("connection reset")
			}
			return nil
		})
		must(w.pool.Create(w.Context()))
		w.hook(nil)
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
		w.create(four)
		w.restoreFolder(nil)
		w.nodes[4].change(func(c *sharedb.Contents) { c.Validators.Clear() })
		w.cutAt(keyapi.Survey.Name, []id{1, 2, 3}, func() {
			if validators := w.status().Validators; validators[0].Needs == report.NeedsDiscard {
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
		w.cutAt(keyapi.SignDeposit.Name, nil, func() { must(w.pool.Create(w.Context())) })
		w.restore(nil)
		w.nodes[4].kill()
		if count := must(w.pool.Discard(w.Context())); count != 1 {
			w.Errorf("%d keys are given up", count)
		}
		w.done(w.pool.Replace(w.Context(), 4, 5))
	})
}

// Members that are restored into their check see their own committee's votes. One member cannot overrule them.
func TestAnImportBeginsItsCheckAgainWhileTooFewMembersSign(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys := []coordinator.WholeKey{{Secret: must(tbls.GenerateKey(rand.Reader))}}
		w.done(w.importKeys(keys))
		w.pass(4)
		seen := sharedb.DoppelgangerCheck{State: sharedb.DoppelgangerDetected, Epoch: w.epoch() - 1}
		w.setChecks(seen, 1, 2)
		w.setChecks(sharedb.Passed, 3)
		w.nodes[4].kill()
		w.without(4)
		must(w.importKeys(keys))
		check := w.nodes[1].stored().Validators.Get(keys[0].Secret.PublicKey()).Newest().Doppelganger
		if check.State != sharedb.DoppelgangerChecking {
			w.Errorf("the check is %+v", check)
		}
	})
}

package coordinator_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/deposits"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/planner"
	"github.com/splitkey/splitkey/internal/pool/store"
)

func (w *world) planBatch(name string, count int, named ...id) (isNew bool, err error) {
	_, isNew, err = w.pool.PlanOnce(w.Context(), slices.Repeat([]int{4}, count), named, planner.ValidatorOptions{Batch: name})
	return isNew, err
}

// createBatch fails unless the batch has so many deposits, in files that have no others.
func (w *world) createBatch(name string, count int) coordinator.MadeBatch {
	w.Helper()
	made, outcome, err := w.pool.CreateBatch(w.Context(), name)
	w.done(outcome, err)
	w.equal("validators of "+name, len(made.Keys()), count)
	for _, file := range made.Files {
		w.equal("others' deposits in a file of "+name, file.Others, 0)
	}
	return made
}

func (w *world) killBatch(name string) {
	w.killedAt("waiting for finality", 1, func(ctx context.Context) { _ = lastError(w.pool.CreateBatch(ctx, name)) })
	w.ok(w.pool.ReadLog(w.Context()))
}

func TestEachBatchFinishesByItselfInItsOwnFile(t *testing.T) {
	t.Parallel()
	for _, order := range []string{"ab", "ba"} {
		t.Run(order, func(t *testing.T) {
			inWorld(t, 4, func(w *world) {
				counts := map[string]int{"a": 2, "b": 1}
				must(w.planBatch("a", 2))
				w.killBatch("a")
				must(w.planBatch("b", 1))
				w.createBatch(order[:1], counts[order[:1]])
				w.equal("deposits", len(w.deposits("pool")), counts[order[:1]])
				w.createBatch(order[1:], counts[order[1:]])
			})
		})
	}
}

func TestACreationWithNoNameKeepsOrdersApart(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		must(w.planBatch("a", 2))
		w.killBatch("a")
		w.plan(four)
		outcome := w.done(w.pool.Create(w.Context()))
		w.equal("files, and deposits in the plan's", []int{len(outcome.DepositFiles()), len(must(deposits.KeysIn(outcome.Deposits)))}, []int{2, 1})
		w.createBatch("a", 2)
	})
}

func TestARepeatedCreationNamesItsOwnDeposits(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.delegate(delegation(9, 0))
		w.plan(four)
		own := w.done(w.pool.Create(w.Context())).Deposits
		must(w.planBatch("a", 1))
		w.createBatch("a", 1)
		w.createOnce("job", 1)
		w.done(w.pool.Create(w.Context()))
		w.equal("the repeat's file", w.pool.EarlierDeposits(), []string{own})
	})
}

func TestABatchIsKnownAgainWithoutItsStoreOrDelegation(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		terms := delegation(9, 0)
		terms.Payees = []mandate.Payee{{Withdrawal: duty.Address{1}, FeeRecipient: duty.Address{7}}}
		w.delegate(terms)
		must(w.planBatch("a", 1, four...))
		file := w.createBatch("a", 1).Files[0].Path
		w.equal("fee recipient", w.pool.State().PolicyAt(w.theValidator().ValidatorID, w.epoch()).FeeRecipient, duty.Address{7})

		w.reopen(folder.StoreFile, "ordered-here.json") // v0.3.0 had no such file
		w.equal("new after the store's loss", must(w.planBatch("a", 1)), false)
		must(w.pool.Revoke(w.Context(), nil))
		w.equal("new after the revocation", must(w.planBatch("a", 1)), false)
		w.equal("file", w.createBatch("a", 1).Files[0].Path, file)
		other := planner.ValidatorOptions{Batch: "a", OwnPolicy: manifest.OwnPolicy{FeeRecipient: duty.Address{8}}}
		w.refused(coordinator.ErrOtherBatch.Error(), lastError(w.pool.PlanOnce(w.Context(), []int{4}, nil, other)))
	})
}

func TestABatchKeepsItsSizeThroughAReplacement(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"", "a"} {
		t.Run("named "+name, func(t *testing.T) {
			inWorld(t, 7, func(w *world) {
				terms := delegation(9, 0)
				terms.Operators = []id{1, 2, 3, 4, 5}
				w.delegate(terms)
				w.ok(w.pool.Plan([][]id{four, {1, 2, 3, 5}, four}, planner.ValidatorOptions{Batch: name}))
				w.at("sending", 1, w.nodes[4].kill)
				w.equal("made at first", must(w.pool.Create(w.Context())).Done, 1)
				w.reopen()
				w.done(w.pool.Replace(w.Context(), 4))
				w.sendGuardianAway()
				if name == "" {
					w.done(w.pool.Create(w.Context()))
				} else {
					w.ok(w.pool.Folder().DropPlan()) // as a later plan does
					w.equal("new", must(w.planBatch(name, 3)), false)
					w.createBatch(name, 3)
				}
				w.equal("deposits", len(w.deposits("pool")), 3)
			})
		})
	}
}

func TestADiscardedBatchIsCalledGivenUp(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.ok(w.pool.Plan([][]id{four, {1, 2, 3, 5}}, planner.ValidatorOptions{Batch: "a"}))
		w.nodes[5].kill()
		w.at("waiting for finality", 1, w.nodes[4].kill)
		must(w.pool.Create(w.Context()))
		w.equal("discarded", must(w.pool.Discard(w.Context())), 2)
		w.refused("has given up 2 of the 2", errorOf(w.planBatch("a", 2)))
		w.refused("has given up 2 of the 2", lastError(w.pool.CreateBatch(w.Context(), "a")))
	})
}

func TestABatchThatWasNeverDealtLeavesItsNameFree(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.delegate(delegation(9, 0))
		must(w.planBatch("a", 3))
		w.cutAt("open", nil, func() { _ = lastError(w.pool.CreateBatch(w.Context(), "a")) })
		w.reopen()
		must(w.pool.Revoke(w.Context(), nil))
		must(w.pool.Discard(w.Context()))
		w.equal("new", must(w.planBatch("a", 1)), true)
		for range 2 {
			w.createBatch("a", 1)
		}
	})
}

// Each folder numbers its own files, so a shared store's numbers may be another folder's.
func TestABatchsFileIsFoundWhateverNumberTheStoreHas(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		before := w.store()
		must(w.planBatch("a", 1))
		made := w.createBatch("a", 1)
		w.restore(before)
		w.tamper(func(s *store.Store) {
			w.ok(errors.Join(s.AddDeposits(1, []tbls.PublicKey{{1}}), s.AddDeposits(2, made.Keys())))
		})
		w.equal("file", w.createBatch("a", 1).Files[0].Path, made.Files[0].Path)
	})
}

func TestARebuiltFolderOwesActiveValidatorsNothing(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		must(w.planBatch("old", 2))
		active := w.createBatch("old", 2).Keys()
		w.done(w.pool.Refresh(w.Context(), active[:1]))
		w.pool = w.open(w.copyFolder("rebuilt", folder.KeyFile))
		w.pool.Beacon = w.nodeKnowing(active...)
		w.ok(w.pool.ReadLog(w.Context()))
		w.plan(four)
		outcome := w.done(w.pool.Create(w.Context()))
		w.equal("done and recovered", []int{outcome.Done, len(outcome.Recovered)}, []int{1, 0})
		w.equal("staked", w.createBatch("old", 2).Staked, active)
	})
}

func TestARequestGetsItsDepositsAfterAResharing(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		terms := delegation(9, 0)
		terms.Operators = four
		w.delegate(terms)
		w.at("waiting for finality", 1, w.nodes[4].kill)
		w.refused("not done", lastError(w.pool.CreateOnce(w.Context(), coordinator.Request{Name: "job", Count: 2})))
		w.reopen()
		w.equal("the replacement's deposits", w.done(w.pool.Replace(w.Context(), 4)).Deposits, "")
		w.sendGuardianAway()
		w.createOnce("job", 2)
	})
}

func TestARequestOutlastsALostHotKey(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.delegate(delegation(9, 0))
		w.killedAt("waiting for finality", 1, func(ctx context.Context) {
			_ = lastError(w.pool.CreateOnce(ctx, coordinator.Request{Name: "job", Count: 2}))
		})
		w.loseHotKey()
		w.createOnce("job", 2)
	})
}

func TestARequestThatOnlyTheStoreKnewOutlastsIt(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.delegate(delegation(9, 0))
		w.killedAt("waiting for finality", 1, func(ctx context.Context) {
			_ = lastError(w.pool.CreateOnce(ctx, coordinator.Request{Name: "job", Count: 2}))
		})
		w.reopen("ordered-here.json") // as v0.3.0 leaves a folder
		must(w.pool.Resume(w.Context()))
		w.reopen(folder.StoreFile)
		w.createOnce("job", 2)
	})
}

func (w *world) loseHotKey() {
	w.reopen(folder.KeyFile)
	must(w.pool.ReplaceHotKey(w.Context(), vault.Light))
	w.delegate(delegation(99, 0))
}

func TestAnotherFoldersDiscardEndsAMandatedPlan(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		must(w.planBatch("a", 2))
		w.cutAt("open", nil, func() { must(w.pool.Create(w.Context())) })
		w.equal("discarded", must(w.open(w.copyFolder("other", folder.KeyFile)).Discard(w.Context())), 2)
		w.equal("made", w.done(w.pool.Create(w.Context())).Done, 0)
		w.equal("planned anew", must(w.planBatch("a", 2)), true)
		w.createBatch("a", 2)
	})
}

func TestABatchReplacesItsPlanFromAnEarlierHotKey(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		must(w.planBatch("a", 2))
		w.loseHotKey()
		w.refused(planner.ErrPlanWaits.Error(), errorOf(w.planBatch("b", 1)))
		w.ok(errorOf(w.planBatch("a", 2)))
		w.createBatch("a", 2)
	})
}

func TestAReplacementTakesANewKeyWhoseLeaverNeverConfirmed(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		must(w.planBatch("a", 1, four...))
		w.killBatch("a")
		w.nodes[4].kill()
		w.equal("reshared", w.done(w.pool.Replace(w.Context(), 4)).Done, 1)
		w.createBatch("a", 1)
	})
}

func TestADiscardGivesUpWhatABarHasDropped(t *testing.T) {
	t.Parallel()
	for _, byDraft := range []bool{false, true} {
		t.Run(fmt.Sprint("by draft ", byDraft), func(t *testing.T) {
			inWorld(t, 5, func(w *world) {
				ctx := w.Context()
				w.delegate(delegation(9, 0))
				w.ok(w.pool.Plan([][]id{four, {1, 2, 3, 5}}, planner.ValidatorOptions{Batch: "a"}))
				w.at("sending", 1, w.nodes[4].kill)
				must(w.pool.Create(ctx))
				w.reopen()
				w.ok(w.pool.Bar(ctx, []id{4}))
				if w.sendGuardianAway(); byDraft {
					w.ok(w.pool.Apply(ctx, w.signOffline(errorOf(w.pool.Refresh(ctx, nil)))))
					w.ok(w.pool.Apply(ctx, w.signOffline(errorOf(w.pool.Discard(ctx)))))
				} else {
					must(w.pool.Discard(ctx))
				}
				w.reopen(folder.StoreFile)
				w.refused("has given up 1 of the 2", lastError(w.pool.CreateBatch(ctx, "a")))
				w.equal("deposits", len(w.deposits("pool")), 1)
			})
		})
	}
}

func TestAnotherFoldersDiscardEndsAnInterruptedPlan(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.plan(four, four)
		w.killedAt("dealing", 1, func(ctx context.Context) { _, _ = w.pool.Create(ctx) })
		w.equal("discarded", must(w.open(w.copyFolder("other", folder.KeyFile)).Discard(w.Context())), 2)
		w.equal("made", w.done(w.pool.Create(w.Context())).Done, 0)
	})
}

func TestADiscardEndsAPausedJob(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.delegate(delegation(9, 0))
		job := coordinator.Request{Name: "job", Count: 2, Asked: mandate.MomentOf(time.Now())}
		w.cutAt("open", nil, func() { _ = lastError(w.pool.CreateOnce(w.Context(), job)) })
		w.reopen()
		must(w.pool.Discard(w.Context()))
		w.sendGuardianAway()
		w.refused("has given up its validators", lastError(w.pool.CreateOnce(w.Context(), job)))
		w.createOnce("job", 2)
	})
}

package coordinator_test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/logcopy"
	"github.com/splitkey/splitkey/internal/pool/planner"
	"github.com/splitkey/splitkey/internal/pool/survey"
)

// halfBatch leaves a delegated batch "a" with one key made, and one open at the dead operator 4.
func (w *world) halfBatch() {
	w.delegate(delegation(9, 0))
	w.ok(w.pool.Plan([][]id{four, {1, 2, 3, 5}}, planner.ValidatorOptions{Batch: "a"}))
	w.at("sending", 1, w.nodes[4].kill)
	w.equal("made at first", must(w.pool.Create(w.Context())).Done, 1)
	w.reopen()
}

// asEarlierRelease leaves the folder as v0.3.0 does once a plan is mandated: with no plan, and no book of orders.
func (w *world) asEarlierRelease() {
	w.execute(`DELETE FROM documents WHERE name IN ('lane plan', 'pool orders')`)
	w.reopen("orders.cbor")
}

func TestABatchThatTheEarlierReleaseHasDiscardedStaysGivenUp(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.halfBatch()
		w.done(w.pool.Replace(w.Context(), 4))
		w.asEarlierRelease() // whose discard of dropped keys leaves no trace
		w.refused("has given up 1 of the 2", lastError(w.pool.CreateBatch(w.Context(), "a")))
		w.equal("deposits", len(w.deposits("pool")), 1)
	})
}

func TestABatchThatTheEarlierReleaseLeftOpenKeepsItsSize(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.halfBatch()
		w.asEarlierRelease()
		w.done(w.pool.Replace(w.Context(), 4))
		w.sendGuardianAway()
		w.createBatch("a", 2)
	})
}

func TestNoOldCopyOfTheOrdersUndoesADiscard(t *testing.T) {
	t.Parallel()
	for _, name := range []string{folder.StoreFile, "orders.cbor"} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 5, func(w *world) {
				w.halfBatch()
				w.ok(w.pool.Bar(w.Context(), []id{4}))
				w.sendGuardianAway()
				old := must(os.ReadFile(w.path("pool", name)))
				w.equal("discarded", must(w.pool.Discard(w.Context())), 1)
				w.ok(w.pool.Close())
				w.ok(os.WriteFile(w.path("pool", name), old, 0o600))
				w.pool = w.open("pool")
				w.done(w.pool.Create(w.Context()))
				w.refused("has given up 1 of the 2", lastError(w.pool.CreateBatch(w.Context(), "a")))
				w.equal("deposits", len(w.deposits("pool")), 1)
			})
		})
	}
}

func TestAGuardiansDiscardOfDroppedKeysBindsEveryFolder(t *testing.T) {
	t.Parallel()
	for name, drop := range map[string]func(*world) error{
		"bar":     func(w *world) error { return w.pool.Bar(w.Context(), []id{4}) },
		"replace": func(w *world) error { return errorOf(w.pool.Replace(w.Context(), 4)) },
		"revoke":  func(w *world) error { return errorOf(w.pool.Revoke(w.Context(), nil)) },
		"a bar that withdraws nothing": func(w *world) error {
			return w.order(mandate.Order{Placement: &mandate.PlacementChange{Bar: []id{4}}})
		},
	} {
		for _, byDraft := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", by draft ", byDraft), func(t *testing.T) {
				inWorld(t, 5, func(w *world) {
					w.halfBatch()
					w.ok(drop(w))
					if w.copyFolder("other", folder.KeyFile); byDraft {
						other := w.openOffline("other")
						other.ForGuardian = true
						w.ok(other.Apply(w.Context(), w.signOffline(errorOf(other.Discard(w.Context())))))
					} else {
						must(w.open("other").Discard(w.Context()))
					}
					w.nodes[4].start()
					records := w.laneLength()
					w.done(w.pool.Create(w.Context()))
					w.refused("has given up 1 of the 2", lastError(w.pool.CreateBatch(w.Context(), "a")))
					w.equal("what a second discard finds, records and deposits",
						[]int{must(w.pool.Discard(w.Context())), w.laneLength(), len(w.deposits("pool"))}, []int{0, records, 1})
				})
			})
		}
	}
}

func TestALiftedBarIsNoDiscard(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.halfBatch()
		w.ok(w.pool.Bar(w.Context(), []id{4}))
		w.nodes[4].start()
		w.ok(w.pool.LiftBar(w.Context(), []id{4}))
		w.done(w.pool.Create(w.Context()))
		w.equal("deposits", len(w.deposits("pool")), 2)
	})
}

func TestADiscardThatIsAppliedAgainLeavesALaterPlanOfTheSameBatch(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.halfBatch()
		w.sendGuardianAway()
		must(w.planBatch("b", 1))
		discard := w.signOffline(errorOf(w.pool.Discard(w.Context())))
		w.ok(w.pool.Apply(w.Context(), discard))
		w.equal("planned anew", must(w.planBatch("b", 1)), true)
		w.ok(w.pool.Apply(w.Context(), discard))
		w.createBatch("b", 1)
	})
}

func TestOnlyARequestAfterADiscardOrdersAJobAgain(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ isQueuedAgain, isDropped, isElsewhere, isOld, isUnsigned bool }{
		{}, {isDropped: true}, {isElsewhere: true}, {isOld: true}, {isOld: true, isDropped: true},
		{isQueuedAgain: true}, {isQueuedAgain: true, isDropped: true}, {isQueuedAgain: true, isElsewhere: true},
		{isDropped: true, isElsewhere: true}, {isDropped: true, isUnsigned: true}, {isDropped: true, isUnsigned: true, isQueuedAgain: true},
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			inWorld(t, 5, func(w *world) {
				ctx := w.Context()
				ask := func() coordinator.Request {
					time.Sleep(time.Second)
					defer time.Sleep(time.Second)
					return coordinator.Request{Name: "job", Count: 1, Asked: mandate.MomentOf(time.Now())}
				}
				w.delegate(delegation(9, 0))
				job := ask()
				w.cutAt("open", nil, func() { _ = lastError(w.pool.CreateOnce(ctx, job)) })
				if w.reopen(); c.isDropped {
					w.ok(w.pool.Bar(ctx, w.pool.State().InOrder()[0].Open.Members[:1]))
				}
				if c.isQueuedAgain {
					job = ask()
				}
				if c.isUnsigned {
					w.sendGuardianAway()
				}
				discarding := w.pool
				if c.isElsewhere {
					discarding = w.open(w.copyFolder("other", folder.KeyFile))
				}
				if must(discarding.Discard(ctx)); c.isOld {
					w.asEarlierRelease()
				}
				w.sendGuardianAway()
				w.refused("has given up its validators", lastError(w.pool.CreateOnce(ctx, job)))
				w.equal("validators", w.pool.State().Count(), 0)
				w.ok(lastError(w.pool.CreateOnce(ctx, ask())))
			})
		})
	}
}

func TestAJobThatWasStoppedForABarGoesOn(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.delegate(delegation(9, 0))
		job := coordinator.Request{Name: "job", Count: 1, Asked: mandate.MomentOf(time.Now())}
		w.cutAt("open", nil, func() { _ = lastError(w.pool.CreateOnce(w.Context(), job)) })
		w.reopen()
		w.ok(w.pool.Bar(w.Context(), w.pool.State().InOrder()[0].Open.Members[:1]))
		w.sendGuardianAway()
		w.ok(lastError(w.pool.CreateOnce(w.Context(), job)))
		w.equal("deposits", len(w.deposits("pool")), 1)
	})
}

func TestAnOperatorStaysLeftOutOfABatchAfterALaterPlan(t *testing.T) {
	inWorld(t, 6, func(w *world) {
		w.delegate(delegation(9, 0))
		w.ok(w.leavingOut(6).Plan([][]id{four, {1, 2, 3, 5}}, planner.ValidatorOptions{Batch: "a"}))
		w.at("sending", 1, w.nodes[4].kill)
		must(w.pool.Create(w.Context()))
		must(w.planBatch("b", 1, 1, 2, 3, 5))
		w.createBatch("b", 1)
		w.reopen()
		w.ok(w.pool.Bar(w.Context(), []id{4}))
		for _, key := range w.createBatch("a", 2).Keys() {
			w.equal("members", w.certificateOf(key).Members.IDs(), []id{1, 2, 3, 5})
		}
	})
}

func TestNoBarOrReplacementSeatsAnOperatorThatThePlanLeavesOut(t *testing.T) {
	t.Parallel()
	for name, remove := range map[string]func(*world) error{
		"bar":     func(w *world) error { return w.pool.Bar(w.Context(), []id{4}) },
		"replace": func(w *world) error { return errorOf(w.pool.Replace(w.Context(), 4)) },
	} {
		for leftOut, spare := range map[id]id{5: 6, 6: 5} {
			t.Run(fmt.Sprint(name, " without ", leftOut), func(t *testing.T) {
				inWorld(t, 6, func(w *world) {
					w.create([]id{1, 2, 3, 5})
					w.ok(w.leavingOut(leftOut).Plan([][]id{four}, planner.ValidatorOptions{Batch: "a"}))
					w.sendGuardianAway()
					w.ok(w.pool.Apply(w.Context(), w.signOffline(errorOf(w.pool.Create(w.Context())))))
					w.reopen()
					w.ok(remove(w))
					w.sendGuardianAway()
					w.equal("members", w.certificateOf(w.createBatch("a", 1).Keys()[0]).Members.IDs(), []id{1, 2, 3, spare})
				})
			})
		}
	}
}

func TestAWhollyDroppedBatchOutlastsALaterPlan(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.delegate(delegation(9, 0))
		w.ok(w.pool.Plan([][]id{four, four}, planner.ValidatorOptions{Batch: "a"}))
		w.at("sending", 1, w.nodes[4].kill)
		must(w.pool.Create(w.Context()))
		must(w.planBatch("b", 1, 1, 2, 3, 5))
		w.createBatch("b", 1)
		w.reopen()
		w.ok(w.pool.Bar(w.Context(), []id{4}))
		w.sendGuardianAway()
		w.createBatch("a", 2)
		w.equal("deposits", len(w.deposits("pool")), 3)
	})
}

func TestALostPlanRevivesNoDiscardedBatchOfItsName(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.delegate(delegation(9, 0))
		w.ok(w.pool.Plan([][]id{four}, planner.ValidatorOptions{Batch: "a"}))
		w.at("sending", 1, w.nodes[4].kill)
		must(w.pool.Create(w.Context()))
		w.reopen()
		must(w.pool.Discard(w.Context()))
		w.nodes[4].start()
		w.ok(w.pool.Plan([][]id{four}, planner.ValidatorOptions{Batch: "a", Compounding: true}))
		w.reopen(folder.StoreFile)
		w.refused(`no batch "a" is planned`, lastError(w.pool.CreateBatch(w.Context(), "a")))
	})
}

func TestADiscardWithNoGuardianBindsEveryFolder(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.halfBatch()
		w.ok(w.pool.Bar(w.Context(), []id{4}))
		must(w.openOffline(w.copyFolder("other", folder.KeyFile)).Discard(w.Context()))
		w.sendGuardianAway()
		records := w.laneLength()
		w.done(w.pool.Create(w.Context()))
		w.refused("has given up 1 of the 2", lastError(w.pool.CreateBatch(w.Context(), "a")))
		w.equal("what a second discard finds, records and deposits",
			[]int{must(w.pool.Discard(w.Context())), w.laneLength(), len(w.deposits("pool"))}, []int{0, records, 1})
	})
}

func TestNoStrangersMemoEndsAnOrder(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.halfBatch()
		w.ok(w.pool.ReadLog(w.Context()))
		memo := logcopy.Memo{Discarded: []manifest.Digest{w.pool.State().InOrder()[0].Open.Mandate}}
		w.ok(w.pool.Bar(w.Context(), []id{4}))
		w.ledger.Submit(must(memo.Write(w.pool.State().Lane, w.nodes[1].identity)).Call())
		w.pass(1)
		w.sendGuardianAway()
		w.createBatch("a", 2)
	})
}

func TestACopyOfADiscardsMemoEndsNoLaterOrder(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.delegate(delegation(9, 0))
		w.ok(w.pool.Plan([][]id{four}, planner.ValidatorOptions{Batch: "a"}))
		w.at("sending", 1, w.nodes[4].kill)
		must(w.pool.Create(w.Context()))
		memo := logcopy.Memo{Discarded: []manifest.Digest{w.theValidator().Open.Mandate}}
		w.reopen()
		w.ok(w.pool.Bar(w.Context(), []id{4}))
		w.sendGuardianAway()
		w.equal("discarded", must(w.pool.Discard(w.Context())), 1)
		w.equal("planned anew", must(w.planBatch("a", 1)), true)
		w.ledger.Submit(must(memo.Write(w.pool.State().Lane, w.pool.Folder().HotKey())).Call())
		w.pass(1)
		w.createBatch("a", 1)
	})
}

// asEarlierPlan leaves a plan as v0.3.0 does, with no order that has its flags.
func (w *world) asEarlierPlan() {
	w.execute(`DELETE FROM documents WHERE name = 'pool orders'`)
	w.reopen("orders.cbor")
}

func TestAnEarlierReleasesBatchExchangesAMemberOnlyByTheFlagsOfARepeatedPlan(t *testing.T) {
	t.Parallel()
	for name, forget := range map[string]func(*world){"with its plan": (*world).asEarlierPlan, "with no plan": (*world).asEarlierRelease} {
		for _, named := range [][]id{nil, four} {
			t.Run(fmt.Sprint(name, ", naming ", named), func(t *testing.T) {
				inWorld(t, 6, func(w *world) {
					w.ok(w.pool.Plan([][]id{four}, planner.ValidatorOptions{Batch: "a"}))
					w.at("sending", 1, w.nodes[4].kill)
					must(w.pool.Create(w.Context()))
					forget(w)
					create := func() {
						_, _, _ = w.pool.CreateBatch(w.Context(), "a")
					}
					create()
					w.equal("members with no flags", survey.Intended(w.theValidator()), four)
					w.ok(lastError(w.leavingOut(5).PlanOnce(w.Context(), []int{4}, named, planner.ValidatorOptions{Batch: "a"})))
					create()
					w.equal("members", survey.Intended(w.theValidator()), map[bool][]id{true: {1, 2, 3, 6}, false: four}[named == nil])
				})
			})
		}
	}
}

func TestAnEarlierReleasesJobOutlastsAReplacement(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.delegate(delegation(9, 0))
		job := coordinator.Request{Name: "job", Count: 1, Asked: mandate.MomentOf(time.Now())}
		w.cutAt("open", nil, func() { _ = lastError(w.pool.CreateOnce(w.Context(), job)) })
		w.asEarlierRelease()
		w.ok(w.pool.ReadLog(w.Context()))
		w.done(w.pool.Replace(w.Context(), w.theValidator().Open.Members[0]))
		w.sendGuardianAway()
		w.ok(lastError(w.pool.CreateOnce(w.Context(), job)))
	})
}

func TestAnEarlierReleasesRevocationOfOneKeySucceeds(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.delegate(delegation(9, 0))
		second := must(w.open(w.copyFolder("other", folder.KeyFile)).Delegate(w.Context(), delegation(9, 0)))
		w.sendGuardianAway()
		file := w.signOffline(errorOf(w.pool.Revoke(w.Context(), []manifest.Key{second})))
		file.RevokesSome = false
		w.ok(w.pool.Apply(w.Context(), file))
		w.equal("delegations", len(w.pool.Delegations()), 1)
	})
}

package coordinator_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/store"
)

// takeOverByAnEarlierBuild signs a takeover that closes no move, and begins no new chain of mandates.
func (w *world) takeOverByAnEarlierBuild(kept uint64) {
	w.takeOverByAnEarlierBuildWith(kept, w.pool.State().Witnesses.IDs())
}

func (w *world) takeOverByAnEarlierBuildWith(kept uint64, witnesses []id) {
	state := w.pool.State()
	notice := poollog.Mandate{Pool: state.Pool}
	notice.Takeover = &poollog.Takeover{
		Number: poollog.MomentOf(time.Now()), KeptHeight: kept, Kept: state.Entry,
		HotKey: state.HotKey.Key, Witnesses: witnesses,
	}
	if kept < state.Height {
		notice.Takeover.Kept = w.hotKey().writer.Log.Entries()[kept].Previous
	}
	notice.Sign(must(coordinator.LoadGuardianKey(w.path("pool.guardian"), password)))
	w.ok(w.pool.Apply(w.Context(), []poollog.Mandate{notice}))
	w.pass(duty.Epoch(poolDelay/epochLength) + 1)
	if !must(w.pool.TakeOver(w.Context(), coordinator.TakeoverOptions{})) {
		w.Fatal("the takeover still waits")
	}
}

func (w *world) admit(operator id) {
	w.ok(w.pool.Add(w.Context(), w.records(operator)...))
	time.Sleep(poolDelay)
	w.ok(w.pool.ReadAndConfirm(w.Context()))
}

func (w *world) importTo(keys []coordinator.WholeKey, members ...id) (*coordinator.Outcome, error) {
	return w.pool.Import(w.Context(), keys, 4, 0, coordinator.ValidatorOptions{Committee: members})
}

func TestAKeyThatCannotComeBackYetHoldsUpNoOtherKey(t *testing.T) {
	shape{operators: 7, strangers: 1, capacity: 10}.run(t, func(w *world) {
		ctx := w.Context()
		other := w.create(four)[0].PublicKey
		kept := w.pool.State().Height
		w.admit(8)
		keys := oneKey()
		w.done(w.importTo(keys, 5, 6, 7, 8))
		w.takeOver(coordinator.TakeoverOptions{Keep: &kept})

		w.refused("has not admitted operator 8", w.pool.AppendDropped(ctx))
		w.refused("the operators [5 6 7 8] may sign", errorOf(w.importTo(keys, 1, 2, 3, 4)))
		w.done(w.pool.Refresh(ctx, []tbls.PublicKey{other}))
		time.Sleep(poolDelay)
		w.ok(w.pool.AppendDropped(ctx))
		w.done(w.pool.Resume(ctx))
		w.allCanExit(2)
		if listed := w.status().Log.Dropped; len(listed) > 0 {
			w.Errorf("all was ordered again, and the status lists %q", listed)
		}
	})
}

// The command has passed the gate when another folder's import and takeover come in, so its first draft is stale.
func TestATakeoverInTheMiddleOfAnImportLetsNoSecondCommitteeIn(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		keys := oneKey()
		w.ok(w.pool.ReadLog(w.Context()))
		kept := w.pool.State().Height
		slow := w.open(w.copyFolder("slow"))
		slow.Progress = func(step string, _, _ int) {
			if step == "appending the mandates" && w.pool.State().Takeover == 0 {
				w.done(w.importTo(keys, 5, 6, 7, 8))
				w.takeOver(coordinator.TakeoverOptions{Keep: &kept})
			}
		}
		_, err := slow.Import(w.Context(), keys, 4, 0, coordinator.ValidatorOptions{Committee: four})
		w.refused("apply --dropped", err)
		w.oneCommittee(keys[0].Secret.PublicKey())
	})
}

func TestAnOfflineGuardianSignsOnceForEachDroppedGenerationOfAllKeys(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		ctx := w.Context()
		kept := w.pool.State().Height
		w.create(four)
		w.create(four)
		w.done(w.refresh(), nil)
		w.pass(1)
		w.eraseOldShares()
		w.takeOver(coordinator.TakeoverOptions{Keep: &kept})
		w.reopenOffline()
		for range 2 {
			w.ok(w.pool.Apply(ctx, w.signOffline(w.pool.AppendDropped(ctx), "pool.guardian")))
			w.refused("apply --dropped", errorOf(w.pool.Resume(ctx)))
		}
		w.ok(w.pool.AppendDropped(ctx))
		w.reopen(w.store())
		w.allCanExit(2)
	})
}

func TestADroppedStopComesBackAlthoughTheTakeoverHasClosedItsMove(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		secret, old := w.importedAndSigning()
		kept := w.pool.State().Height + 1 // the mandate stays
		history := must(w.stop(secret))
		w.takeOver(coordinator.TakeoverOptions{Keep: &kept})
		w.ok(w.pool.AppendDropped(w.Context()))
		if !w.pool.State().Validators[old.Ticket].Stopped() {
			w.Error("the log does not have the stop")
		}
		w.stoppedUnder(old, history)
	})
}

func TestNothingComesBackThatThePersonHasNotSeen(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.create(four)
		kept := w.pool.State().Height
		w.done(w.pool.Replace(w.Context(), 4, 5))
		w.takeOver(coordinator.TakeoverOptions{Keep: &kept})
		height := w.pool.State().Height
		w.pool.ConfirmDropped = func(orders []poollog.Order) error {
			if len(orders) != 2 || !slices.Equal(orders[0].Moves()[0].Members, []id{1, 2, 3, 5}) || orders[1].Retire[0] != 4 {
				w.Errorf("the person is shown %+v", orders)
			}
			return errors.New("no")
		}
		w.refused("no", w.pool.AppendDropped(w.Context()))
		if w.pool.State().Height != height {
			w.Error("the log has grown")
		}
	})
}

func TestAnEvictionThatWasUndoneOrThatCameBackBlocksNothing(t *testing.T) {
	inWorld(t, 6, func(w *world) {
		ctx := w.Context()
		w.create(four)
		kept := w.pool.State().Height
		w.ok(w.pool.Bar(ctx, []id{5, 6}))
		w.ok(w.orderBlindly(poollog.Order{Placement: &poollog.PlacementChange{Lift: []id{5}}}))
		w.takeOver(coordinator.TakeoverOptions{Keep: &kept})
		w.refused("the operators [6]", errorOf(w.pool.Refresh(ctx, nil)))
		w.ok(w.pool.AppendDropped(ctx))
		if barred := w.pool.Barred(); !slices.Equal(barred, []id{6}) {
			w.Errorf("%v are barred", barred)
		}
		w.ok(w.orderBlindly(poollog.Order{Placement: &poollog.PlacementChange{Lift: []id{6}}}))
		w.done(w.refresh(), nil)
	})
}

// The operator is needed for the dropped sharing, and was evicted after that.
func TestAnOperatorThatIsAdmittedForADroppedSharingIsRetiredAgain(t *testing.T) {
	shape{operators: 5, strangers: 1, capacity: 10}.run(t, func(w *world) {
		ctx := w.Context()
		key := w.create(four)[0].PublicKey
		kept := w.pool.State().Height
		w.admit(6)
		w.done(w.pool.Move(ctx, []tbls.PublicKey{key}, []id{1, 2, 3, 6}))
		w.pass(1)
		w.done(w.pool.Replace(ctx, 6, 5))
		w.pass(1)
		w.eraseOldShares()
		w.takeOver(coordinator.TakeoverOptions{Keep: &kept})
		w.refused("has not admitted operator 6", w.pool.AppendDropped(ctx))
		time.Sleep(poolDelay)
		w.refused("apply --dropped", errorOf(w.importTo(oneKey(), 1, 2, 3, 6)))
		w.ok(w.pool.AppendDropped(ctx))
		if w.pool.State().Admitted(6) {
			w.Error("operator 6 is admitted")
		}
		w.signsWith(2)
	})
}

// A thief has the keys of a guardian that was replaced before the takeover, and the witnesses of that time vote for it.
func TestABranchOfAReplacedGuardianChoosesNoMembersAndBlocksNothing(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		ctx := w.Context()
		w.ok(w.pool.SetWitnesses(ctx, four))
		c := w.create(four)[0]
		thief := w.bothKeys()
		move := poollog.Move{Ticket: c.Ticket, PublicKey: c.PublicKey, Generation: 1, Members: []id{5, 6, 7, 8}}
		mandate, after := thief.decide(thief.state(), poollog.Order{Reshare: []poollog.Move{move}}, 1, 2, 3)
		sharing := poollog.Decided{Entry: poollog.Entry{Height: after.Height + 1, Previous: after.Entry}}
		sharing.Sharings = []poollog.Outcome{{
			Ticket: c.Ticket, PublicKey: c.PublicKey, Generation: 1, Watermark: w.nextWatermark(),
		}}
		for _, m := range four[:3] {
			vote := poollog.SignVote(m, w.nodes[m].identity, poollog.Commit, 0, sharing.Digest())
			sharing.Quorum.Votes = append(sharing.Quorum.Votes, vote)
		}

		next := must(coordinator.MakeGuardianKey(w.path("next"), password, vault.Light))
		w.ok(w.pool.SetGuardian(ctx, manifest.Guardian{Threshold: 1, Keys: []manifest.Key{next}}))
		time.Sleep(poolDelay)
		w.ok(w.pool.ReadAndConfirm(ctx))
		w.tamper(func(s *store.Store) { w.ok(s.AddDropped([]poollog.Decided{mandate, sharing})) })
		w.reopenOffline()
		w.ok(w.pool.UnlockGuardian(w.path("next"), password))
		w.takeOver(coordinator.TakeoverOptions{})

		w.refused("its guardian had been replaced", w.pool.AppendDropped(ctx))
		w.done(w.refresh(), nil)
		w.noneHolds(c.PublicKey, 5, 6, 7, 8)
	})
}

func TestAnEarlierBuildsTakeoverLetsNoWithdrawnStopBeCarriedOut(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		secret, old := w.importedAndSigning()
		w.orderStop(secret)
		kept := w.pool.State().Height
		must(w.pool.Discard(w.Context()))
		w.takeOverByAnEarlierBuild(kept)
		w.refused("had overruled it", errorOf(w.pool.Resume(w.Context())))
		w.ok(w.pool.AppendDropped(w.Context()))
		w.done(w.pool.Resume(w.Context()))
		w.stillSigns(old)
	})
}

func TestAnEarlierBuildsTakeoverLetsNoSecondKeyTakeATicket(t *testing.T) {
	shape{operators: 5, strangers: 1, capacity: 10}.run(t, func(w *world) {
		ctx := w.Context()
		w.plan(four)
		w.cutAt(keyapi.Open.Name, nil, func() { must(w.pool.Create(ctx)) })
		kept := w.pool.State().Height
		w.admit(6)
		v := w.pool.State().InOrder()[0]
		create := poollog.Create{Credentials: v.Credentials, Gwei: v.Gwei}
		create.Moves = []poollog.Move{{Ticket: v.Ticket, Members: []id{1, 2, 3, 6}}}
		w.ok(w.orderBlindly(poollog.Order{Create: &create}))
		w.done(w.pool.Create(ctx))
		w.takeOverByAnEarlierBuild(kept)

		w.refused("apply --dropped", errorOf(w.pool.Resume(ctx)))
		w.refused("has not admitted operator 6", w.pool.AppendDropped(ctx))
		w.done(w.pool.Resume(ctx))
		time.Sleep(poolDelay)
		w.ok(w.pool.AppendDropped(ctx))
		w.done(w.pool.Resume(ctx))
		if count := len(w.deposits()); count != 1 {
			w.Errorf("%d deposits are written", count)
		}
		w.allCanExit(1)
	})
}

func TestTheStatusListsADroppedMandateUntilItIsOrderedAgain(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.create(four)
		kept := w.pool.State().Height
		w.orderPolicy()
		w.ok(w.pool.SetDelay(w.Context(), poolDelay+time.Second))
		w.takeOver(coordinator.TakeoverOptions{Keep: &kept})
		expectListed := func(count int) {
			if listed := w.status().Log.Dropped; len(listed) != count {
				w.Errorf("the status lists %q, and %d mandates are still dropped", listed, count)
			}
		}
		expectListed(2)
		w.orderPolicy()
		expectListed(1)
		w.ok(w.pool.SetDelay(w.Context(), poolDelay+time.Second))
		expectListed(0)
	})
}

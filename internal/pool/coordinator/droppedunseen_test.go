package coordinator_test

import (
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/store"
)

// The witnesses are the key's members. They are out of the pool's reach, and the folder is from before the import.
func (w *world) importThatNobodyInReachKnows(keys []coordinator.WholeKey) {
	far := []id{5, 6, 7, 8}
	w.ok(w.pool.SetWitnesses(w.Context(), far))
	old := w.store()
	for _, m := range four {
		w.nodes[m].kill()
	}
	w.done(w.importTo(keys, far...))
	for _, m := range far {
		w.nodes[m].kill()
	}
	for _, m := range four {
		w.nodes[m].start()
	}
	w.reopen(old)
	w.takeOver(coordinator.TakeoverOptions{Witnesses: four})
}

func TestNoKeyIsImportedWhileTheWitnessesFromBeforeATakeoverAreSilent(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		keys := oneKey()
		w.importThatNobodyInReachKnows(keys)
		_, err := w.importTo(keys, four...)
		w.oneCommittee(keys[0].Secret.PublicKey())
		w.refused("witnesses before a takeover", err)
		w.create(four)
		for _, m := range []id{5, 6, 7} {
			w.nodes[m].start()
		}
		w.refused("apply --dropped", errorOf(w.importTo(keys, four...)))
		w.ok(w.pool.AppendDropped(w.Context()))
		w.done(w.importTo(oneKey(), four...))
	})
}

func TestAfterTheLossOfTheWitnessesOnlyRiskedKeysAreImported(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		w.importThatNobodyInReachKnows(oneKey())
		for _, m := range []id{5, 6, 7} {
			w.refused("witnesses before a takeover", errorOf(w.importTo(oneKey(), four...)))
			w.done(w.pool.Replace(w.Context(), m))
		}
		keys := oneKey()
		w.pool.Risked = publicKeys(keys)
		w.refused("witnesses before a takeover", errorOf(w.importTo(append(oneKey(), keys...), four...)))
		w.done(w.importTo(keys, four...))
	})
}

// Long after a takeover the guardian is replaced. A thief of its keys and three operators then make up a branch.
func TestAGuardianThatWasReplacedAfterATakeoverMakesUpNoDroppedEntries(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		ctx := w.Context()
		w.ok(w.pool.SetWitnesses(ctx, []id{5, 6, 7, 8}))
		c := w.create(four)[0]
		thief := w.bothKeys()
		move := poollog.Move{Ticket: c.Ticket, PublicKey: c.PublicKey, Generation: 1, Members: []id{5, 6, 7, 8}}
		mandate, after := thief.decide(thief.state(), poollog.Order{Reshare: []poollog.Move{move}}, 5, 6, 7)
		sharing := poollog.Decided{Entry: poollog.Entry{Height: after.Height + 1, Previous: after.Entry}}
		sharing.Sharings = []poollog.Outcome{{
			Ticket: c.Ticket, PublicKey: c.PublicKey, Generation: 1, Watermark: w.nextWatermark(),
		}}
		for _, m := range []id{5, 6, 7} {
			vote := poollog.SignVote(m, w.nodes[m].identity, poollog.Commit, 0, sharing.Digest())
			sharing.Quorum.Votes = append(sharing.Quorum.Votes, vote)
		}
		eviction, _ := thief.decide(must(after.Next(&sharing.Entry)), poollog.Order{Retire: four}, 5, 6, 7)

		w.takeOver(coordinator.TakeoverOptions{Witnesses: four})
		next := must(coordinator.MakeGuardianKey(w.path("next"), password, vault.Light))
		w.ok(w.pool.SetGuardian(ctx, manifest.Guardian{Threshold: 1, Keys: []manifest.Key{next}}))
		time.Sleep(poolDelay)
		w.ok(w.pool.ReadAndConfirm(ctx))
		w.tamper(func(s *store.Store) { w.ok(s.AddDropped([]poollog.Decided{mandate, sharing, eviction})) })
		w.reopenOffline()
		w.ok(w.pool.UnlockGuardian(w.path("next"), password))

		w.done(w.pool.Refresh(ctx, nil))
		_ = w.pool.AppendDropped(ctx)
		w.done(w.pool.Resume(ctx))
		w.noneHolds(c.PublicKey, 5, 6, 7, 8)
	})
}

// `pool apply --dropped` of v0.1.0 appended both mandates, and so ended the time in which the hot key could append one.
func TestApplyingTheDroppedEntriesOfAnEarlierBuildsTakeoverEndsTheirChain(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		secret, old := w.importedAndSigning()
		kept := w.pool.State().Height
		w.orderStop(secret)
		stop := w.hotKey().writer.Log.Entries()[kept].Change
		must(w.pool.Discard(w.Context()))
		w.takeOverByAnEarlierBuild(kept)
		w.ok(w.pool.AppendDropped(w.Context()))
		w.forgetDropped() // so that only the log's own rule refuses
		if w.hotKey().append(stop) == nil {
			w.Error("the hot key alone has opened the withdrawn stop")
		}
		w.stillSigns(old)
	})
}

// The log has forked. The branch that is kept had barred the operator and lifted that, before the other retired it.
func TestAnEvictionOfOneForkIsNotUndoneByAnOlderWordOfTheOther(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		ctx := w.Context()
		w.ok(w.pool.SetWitnesses(ctx, four))
		owner := w.bothKeys()
		retirement, _ := owner.decide(owner.state(), poollog.Order{Retire: []id{5}}, 1, 2, 3)
		w.ok(w.pool.Bar(ctx, []id{5}))
		w.ok(w.orderBlindly(poollog.Order{Placement: &poollog.PlacementChange{Lift: []id{5}}}))
		w.tamper(func(s *store.Store) { w.ok(s.AddDropped([]poollog.Decided{retirement})) })
		w.takeOver(coordinator.TakeoverOptions{Witnesses: four})
		w.refused("apply --dropped", errorOf(w.importTo(oneKey(), 1, 2, 3, 5)))
		w.ok(w.pool.AppendDropped(ctx))
		if w.pool.State().Admitted(5) {
			w.Error("operator 5 is admitted")
		}
	})
}

func TestAfterAnEarlierBuildsTakeoverNoWitnessPreparesADroppedMandateOrItsProof(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		secret, old := w.importedAndSigning()
		kept := w.pool.State().Height
		inTheLog := w.orderStop(secret)
		stop := w.hotKey().writer.Log.Entries()[kept].Change
		must(w.pool.Discard(w.Context()))
		w.takeOverByAnEarlierBuild(kept)
		w.refused("has dropped this mandate", w.hotKey().append(stop))
		w.ok(w.pool.AppendDropped(w.Context()))
		w.refused("from before a takeover", w.orderBlindly(inTheLog))
		w.stillSigns(old)
		w.stoppedUnder(old, must(w.stop(secret)))
	})
}

// The new mandate for a dropped sharing is the very one that was dropped, unless another comes first.
func TestASharingComesBackAfterAnEarlierBuildsTakeover(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.ok(w.pool.ReadLog(w.Context()))
		kept := w.pool.State().Height
		w.create(four)
		w.takeOverByAnEarlierBuild(kept)
		w.ok(w.pool.AppendDropped(w.Context()))
		w.allCanExit(1)
	})
}

// decideAsAnEarlierBuild appends a dropped mandate, as the witnesses of v0.1.0 would.
func (w *world) decideAsAnEarlierBuild(change poollog.Change) {
	c := w.hotKey()
	state := c.state()
	decided := poollog.Decided{Entry: poollog.Entry{Height: state.Height + 1, Previous: state.Entry, Change: change}}
	for _, m := range state.Witnesses.IDs() {
		vote := poollog.SignVote(m, w.nodes[m].identity, poollog.Commit, 0, decided.Digest())
		decided.Quorum.Votes = append(decided.Quorum.Votes, vote)
	}
	for _, m := range w.everyone() {
		if head := must(put(c.connect(m), keyapi.Offer, []poollog.Decided{decided})); head.Entry != decided.Digest() {
			w.Fatalf("operator %d has not taken the entry", m)
		}
	}
}

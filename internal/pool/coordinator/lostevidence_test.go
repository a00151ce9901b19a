package coordinator_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// These tests take away the files by which the gate knows what a takeover has dropped.

// A key comes back by the dropped entries. Its move to others is unseen. Then those entries are lost, so that the key
// looks as if it had been made after the takeover.
func TestAGenerationThatHasComeBackStaysInDoubtWithoutItsDroppedEntries(t *testing.T) {
	inWorld(t, 12, func(w *world) {
		w.ok(w.pool.SetWitnesses(w.Context(), []id{9, 10, 11, 12}))
		kept := w.pool.State().Height
		c := w.create(four)[0]
		w.moveAndForget(c)
		w.takeOver(coordinator.TakeoverOptions{Keep: &kept, Witnesses: four})
		w.ok(w.pool.AppendDropped(w.Context()))
		w.loseDroppedAt(four...)
		w.refusesARefresh(c.PublicKey)
	})
}

// Member 1 lies, member 2 is back from an old disk, and member 4 was down. Members 3 and 4 are cleared, and call their
// shares new. Only the signing limit of member 3 still shows that the key may have moved on.
func TestASigningLimitPutsAGenerationThatLooksNewInDoubt(t *testing.T) {
	inWorld(t, 12, func(w *world) {
		w.ok(w.pool.SetWitnesses(w.Context(), []id{9, 10, 11, 12}))
		kept := w.pool.State().Height
		c := w.create(four)[0]
		old, one, two := w.store(), w.nodes[1].disk.Durable(), w.nodes[2].disk.Durable()
		w.nodes[4].kill()
		w.pass(1)
		w.done(w.pool.Move(w.Context(), []tbls.PublicKey{c.PublicKey}, farFour))
		w.killEach(1, 2, 3, 5, 6, 7, 8, 9, 10, 11, 12)
		w.nodes[1].disk, w.nodes[2].disk = one, two
		for _, m := range four {
			w.nodes[m].loseLog(c.Pool)
			w.nodes[m].isCleared = m != 2
		}
		w.hooks(func(id, id, []byte) []byte { return nil }, nil) // so that member 3 tells nobody
		w.startEach(four...)
		w.reopen(old)
		w.takeOver(coordinator.TakeoverOptions{Keep: &kept, Witnesses: four})
		w.ok(w.pool.AppendDropped(w.Context()))
		for _, m := range []id{1, 3, 4} {
			w.nodes[m].change(func(held *sharedb.Contents) {
				held.Change(c.PublicKey, func(v *sharedb.ValidatorShares) { v.Generations[0].DealtUnder = w.pool.State().Takeover })
			})
		}
		w.loseDroppedAt(four...)
		w.refused("HANDED OVER TWICE", errorOf(w.pool.Refresh(w.Context(), nil)))
	})
}

// Witnesses 1 to 3 decide an import while witness 4 is down, and then lose their logs. They refuse to vote, and advise a
// takeover. The key's members are out of reach, and the pool's store is from a backup.
func TestWitnessesThatKnowOfTheirLossDoNotSayThatATakeoverHasDroppedNothing(t *testing.T) {
	for name, restore := range map[string]func(*node, backup){
		"no logs": func(*node, backup) {}, "old logs": (*node).restoreLog, "old vaults and no logs": (*node).restoreVault,
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 12, func(w *world) {
				keys, second := oneKey(), []id{9, 10, 11, 12}
				w.ok(w.pool.SetWitnesses(w.Context(), four))
				w.ok(w.pool.SetDelay(w.Context(), poolDelay+1))
				w.pass(1)
				old, backups := w.store(), map[id]backup{}
				for _, m := range four[:3] {
					backups[m] = w.nodes[m].backUp()
				}
				w.swapOperators(append([]id{4}, second...), nil)
				w.done(w.importTo(keys, farFour...))
				w.pass(1)
				w.swapOperators(append([]id{1, 2, 3}, farFour...), nil)
				for m, b := range backups {
					w.nodes[m].loseLog(w.pool.State().Pool)
					restore(w.nodes[m], b)
				}
				w.swapOperators(nil, slices.Concat(four, second))
				w.reopen(old)
				w.takeOver(coordinator.TakeoverOptions{Witnesses: four})
				w.nodes[1].restart()
				w.nodes[2].restart()
				_, err := w.importTo(keys, second...)
				w.oneCommittee(keys[0].Secret.PublicKey())
				w.refused("op1, op2, op3 were witnesses", err)

				other := oneKey()
				w.pool.Risked = publicKeys(other)
				w.done(w.importTo(other, second...))
			})
		})
	}
}

// Operators 1 and 2 have an entry that retires operator 8, and the takeover from an older folder names 8 as a witness.
func TestTheSummaryListsOperatorsThatRefuseATakeover(t *testing.T) {
	inWorld(t, 10, func(w *world) {
		first, next := four, []id{8, 9, 10, 7}
		w.ok(w.pool.SetWitnesses(w.Context(), first))
		old := w.store()
		w.killEach(5, 6, 7, 8, 9, 10)
		w.ok(w.orderBlindly(poollog.Order{Retire: []id{8}}))
		w.swapOperators(first, []id{5, 6, 7, 8, 9, 10})
		w.reopen(old)
		w.takeOver(coordinator.TakeoverOptions{Witnesses: next})
		if listed := w.status().Log.Unfollowing; len(listed) > 0 {
			w.Errorf("the summary lists %v, which have followed or are silent", listed)
		}
		w.startEach(1, 2)
		_, _ = w.pool.Resume(w.Context()) // which offers them the takeover
		if listed := w.status().Log.Unfollowing; !slices.Equal(listed, []id{1, 2}) {
			w.Errorf("the summary lists %v, want 1 and 2: %+v", listed, w.status().Log)
		}
	})
}

// loseDroppedAt is forgetDropped for a world in which only these operators run.
func (w *world) loseDroppedAt(running ...id) {
	w.killEach(running...)
	for _, m := range running {
		w.nodes[m].last.running.Wait()
		for _, path := range must(filepath.Glob(filepath.Join(w.nodes[m].folder, "*.dropped"))) {
			w.ok(os.Remove(path))
		}
	}
	w.startEach(running...)
	entries := w.hotKey().writer.Log.Entries()
	w.reopen(nil)
	w.ok(w.pool.ReadLog(w.Context()))
	if w.pool.State().Height != uint64(len(entries)) || len(must(w.pool.Dropped(w.Context()))) > 0 {
		w.Fatal("the pool lacks the log, or has dropped entries")
	}
}

// Members of an earlier release say nothing of when their shares were dealt, so only the dropped entries show that.
func TestTheDroppedEntriesAloneKeepAGenerationThatHasComeBackInDoubt(t *testing.T) {
	inWorld(t, 12, func(w *world) {
		w.ok(w.pool.SetWitnesses(w.Context(), []id{9, 10, 11, 12}))
		kept := w.pool.State().Height
		w.moveAndForget(w.create(four)[0])
		w.takeOver(coordinator.TakeoverOptions{Keep: &kept, Witnesses: four})
		w.ok(w.pool.AppendDropped(w.Context()))
		falsify(w, four, keyapi.Survey, func(_ id, _ tbls.PublicKey, h *keyapi.Holding) { h.Doubtful = nil })
		w.refused("HANDED OVER TWICE", errorOf(w.pool.Refresh(w.Context(), nil)))
	})
}

func TestAPoolThatAnEarlierBuildTookOverLongAgoIsNotStuck(t *testing.T) {
	inWorld(t, 9, func(w *world) {
		ctx := w.Context()
		w.ok(w.pool.SetWitnesses(ctx, farFour))
		w.create(four)
		w.killEach(farFour...)
		w.takeOverByAnEarlierBuildWith(w.pool.State().Height, four)
		w.retire(farFour...)
		w.forgetSignedTakeovers()
		w.reopen(nil)
		w.ok(w.pool.ReadLog(ctx))

		w.create(four)
		w.pass(1)
		w.done(w.pool.Refresh(ctx, nil))
		w.pass(2)
		w.done(w.pool.Replace(ctx, 4, 9))
		keys := oneKey()
		w.refused("IMPORTED TWICE", errorOf(w.importTo(keys, 1, 2, 3, 9)))
		w.pool.Risked = publicKeys(keys)
		w.done(w.importTo(keys, 1, 2, 3, 9))
	})
}

// The answers about different keys are read in parallel. With nothing to order them, `make race` sees any write that two
// of them share, also on one processor.
func TestTheGateWeighsTheEvidenceForManyKeysAtOnce(t *testing.T) {
	coordinator.HearEachSubjectApart(t)
	const keys = 48
	shape{operators: 8, capacity: keys}.run(t, func(w *world) {
		w.loseWitnesses(func() { w.create(slices.Repeat([][]id{four}, keys)...) })
		rule := poollog.StandingRule{Spares: []id{1}, After: time.Hour, Pause: time.Hour}
		for range 10 { // each asks about all keys
			w.ok(w.pool.SetRule(w.Context(), rule))
		}
	})
}

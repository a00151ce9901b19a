package coordinator_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// forgetDropped leaves no folder and no operator with the dropped entries.
func (w *world) forgetDropped() {
	for _, n := range w.nodes {
		n.kill()
		n.last.running.Wait()
		for _, path := range must(filepath.Glob(filepath.Join(n.folder, "*.dropped"))) {
			w.ok(os.Remove(path))
		}
		n.start()
	}
	w.reopen(nil)
}

// appendLaterWatermark does what a command does that has heard of no dropped entry.
func (w *world) appendLaterWatermark() {
	rival := w.hotKey()
	v := rival.state().InOrder()[0]
	rival.appendOutcome(poollog.Change{Watermarks: []poollog.Outcome{{
		Ticket: v.Ticket, PublicKey: v.PublicKey, Generation: 1, Sharing: v.Generations[1].Sharings[0].Digest,
		Watermark: w.nextWatermark(),
	}}})
}

func (c *caller) appendOutcome(change poollog.Change) {
	c.w.ok(c.writer.Append(c.w.Context(), func(*poollog.State) (*poollog.Change, error) { return &change, nil }))
}

func (w *world) signsWith(generation uint32) {
	w.Helper()
	v := w.status().Validators[0]
	if !v.CanSign() || v.Generation != generation {
		w.Fatalf("the status says %+v", v)
	}
	w.allCanExit(1)
}

func TestTheOperatorsKeepTheDroppedEntriesForAFolderThatHasLostThem(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		ctx := w.Context()
		w.create(four)
		kept := w.pool.State().Height
		w.done(w.pool.Replace(ctx, 4, 5))
		w.pass(1)
		w.eraseOldShares()
		w.takeOver(coordinator.TakeoverOptions{Keep: &kept})
		for _, n := range w.nodes {
			n.restart()
		}
		w.reopen(nil)
		if len(w.status().Log.Dropped) == 0 {
			w.Error("the status lists no dropped entry")
		}
		w.ok(w.pool.AppendDropped(ctx))
		w.signsWith(1)
	})
}

func TestNoKeyIsImportedAgainWhileItsImportIsDropped(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		ctx := w.Context()
		keys := oneKey()
		kept := w.pool.State().Height
		w.done(w.importKeys(keys, 0))
		w.takeOver(coordinator.TakeoverOptions{Keep: &kept})
		w.reopen(nil)
		w.refused("pool apply --dropped", errorOf(w.importKeys(keys, 0)))
		w.refused("pool apply --dropped", errorOf(w.pool.Resume(ctx)))
		w.ok(w.pool.AppendDropped(ctx))
		w.done(w.importKeys(keys, 0))
		w.oneCommittee(keys[0].Secret.PublicKey())
	})
}

// The members sign with the second watermark, which the takeover drops. The log then gets a third.
func TestADroppedWatermarkComesBackAfterALaterOne(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		ctx := w.Context()
		w.create(four)
		w.failHandover()
		kept := w.pool.State().Height
		w.pass(1)
		w.done(w.pool.Resume(ctx))
		w.pass(1)
		w.eraseOldShares()
		w.takeOver(coordinator.TakeoverOptions{Keep: &kept})
		w.appendLaterWatermark()
		w.ok(w.pool.AppendDropped(ctx))
		w.signsWith(1)
	})
}

// The members sign with a second dealing, which the takeover drops. The first dealing then gets a later watermark.
func TestADroppedSharingComesBackAfterALaterWatermark(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		ctx := w.Context()
		w.create(four)
		w.failHandover()
		kept := w.pool.State().Height
		w.losePending(1, 2)
		w.pass(1)
		w.done(w.pool.Resume(ctx))
		w.pass(1)
		w.eraseOldShares()
		w.takeOver(coordinator.TakeoverOptions{Keep: &kept})
		w.appendLaterWatermark()
		w.ok(w.pool.AppendDropped(ctx))
		w.signsWith(1)
	})
}

func TestDroppedWitnessesDoNotComeBack(t *testing.T) {
	inWorld(t, 6, func(w *world) {
		ctx := w.Context()
		w.ok(w.pool.SetWitnesses(ctx, four))
		kept := w.pool.State().Height
		w.ok(w.pool.SetWitnesses(ctx, []id{1, 2, 5, 6}))
		w.create(four)
		w.nodes[5].kill()
		w.nodes[6].kill()
		w.takeOver(coordinator.TakeoverOptions{Keep: &kept})
		w.ok(w.pool.AppendDropped(ctx))
		if witnesses := w.pool.State().Witnesses.IDs(); !slices.Equal(witnesses, four) {
			w.Errorf("the witnesses are %v", witnesses)
		}
		w.signsWith(0)
	})
}

// As after a fork, the log gives a generation to other members than those who have its certificate.
func TestASecondTakeoverGivesAGenerationBackToItsCertifiedMembers(t *testing.T) {
	inWorld(t, 6, func(w *world) {
		ctx := w.Context()
		made := w.create(four)[0]
		kept := w.pool.State().Height
		must(w.pool.Vouch(ctx))
		w.done(w.pool.Replace(ctx, 4, 5))
		w.pass(1)
		w.eraseOldShares()
		w.takeOver(coordinator.TakeoverOptions{Keep: &kept})

		rival := w.bothKeys()
		move := poollog.Move{Ticket: made.Ticket, PublicKey: made.PublicKey, Generation: 1, Members: []id{1, 2, 3, 6}}
		w.ok(rival.order(poollog.Order{Reshare: []poollog.Move{move}}))
		rival.appendOutcome(poollog.Change{Sharings: []poollog.Outcome{{
			Ticket: made.Ticket, PublicKey: made.PublicKey, Generation: 1, Watermark: w.nextWatermark(),
		}}})
		w.refused("belongs to other members", w.pool.AppendDropped(ctx))

		w.takeOver(coordinator.TakeoverOptions{Keep: &kept})
		w.ok(w.pool.AppendDropped(ctx))
		w.signsWith(1)
	})
}

// Every witness commits to the new sharing, and no command hears that. Only the new shares have a threshold left.
func TestASharingThatWasOnlyLockedOutlastsATakeover(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		ctx := w.Context()
		key := w.create(four)[0].PublicKey
		var stored atomic.Bool
		var committing [5]atomic.Bool
		w.hooks(nil, func(of id, toPool bool, b []byte) error {
			if !toPool {
				stored.CompareAndSwap(false, asksFor(b, keyapi.Store.Name))
				committing[of].Store(stored.Load() && asksFor(b, keyapi.CommitEntry.Name))
			}
			if toPool && committing[of].Load() {
				return errors.New("connection reset")
			}
			return nil
		})
		_, _ = w.pool.Refresh(ctx, nil)
		w.hooks(nil, nil)
		w.loseNewestShare(key, 1, 2)
		w.takeOver(coordinator.TakeoverOptions{})
		w.ok(w.pool.AppendDropped(ctx))
		w.done(w.pool.Resume(ctx))
		w.signsWith(1)
	})
}

package coordinator_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// afterAnUnseenHandover has nobody lie. Members 1 to 3 hand a key over to 5 to 8, while member 4 is down. Then the
// witnesses 9 to 12 die, the pool loses touch with member 3 and the successors, and its store is from a backup.
// Members 1 and 2 are back from backups too, and wait. The owner takes the log over.
func (w *world) afterAnUnseenHandover() tbls.PublicKey {
	w.ok(w.pool.SetWitnesses(w.Context(), []id{9, 10, 11, 12}))
	c := w.create(four)[0]
	for _, m := range four {
		w.nodes[m].change(func(held *sharedb.Contents) {
			held.Change(c.PublicKey, func(v *sharedb.ValidatorShares) { v.Indexed = true })
		})
	}
	store, one, two := w.store(), w.nodes[1].disk.Durable(), w.nodes[2].disk.Durable()
	w.nodes[4].kill()
	w.pass(1)
	w.done(w.pool.Move(w.Context(), []tbls.PublicKey{c.PublicKey}, []id{5, 6, 7, 8}))

	for _, n := range w.nodes {
		n.kill()
	}
	w.nodes[1].loseLog(c.Pool)
	w.nodes[2].loseLog(c.Pool)
	w.nodes[1].disk, w.nodes[2].disk = one, two
	for _, m := range []id{1, 2, 4} {
		w.nodes[m].start()
	}
	w.reopen(store)
	w.takeOver(coordinator.TakeoverOptions{Witnesses: four})
	w.pool.Without = []id{3}
	return c.PublicKey
}

// The runbook advises a refresh for members that wait after a takeover.
func TestAKeyWhoseMembersWaitIsNotResharedWhileTheLostWitnessesAreSilent(t *testing.T) {
	inWorld(t, 12, func(w *world) {
		key := w.afterAnUnseenHandover()
		w.nodes[1].fenced.Store(true)
		w.nodes[2].fenced.Store(true)
		w.refused("HANDED OVER TWICE", errorOf(w.pool.Refresh(w.Context(), nil)))
		w.oneCommittee(key)

		for _, lost := range []id{9, 10, 11} {
			w.done(w.pool.Replace(w.Context(), lost))
		}
		w.refused("HANDED OVER TWICE", errorOf(w.pool.Refresh(w.Context(), nil)))
		w.oneCommittee(key)
		w.pool.Risked = []tbls.PublicKey{key}
		w.ok(errorOf(w.pool.Refresh(w.Context(), nil)))
	})
}

// A member says that it waits only for a validator that is active.
func TestAKeyGetsNoSecondListOfSuccessorsAfterATakeover(t *testing.T) {
	inWorld(t, 12, func(w *world) {
		key := w.afterAnUnseenHandover()
		w.Logf("the refresh: %v", errorOf(w.pool.Refresh(w.Context(), nil)))
		w.oneCommittee(key)
	})
}

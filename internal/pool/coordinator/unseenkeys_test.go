package coordinator_test

import (
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

const importedTwice = `generation 0 is with \[.*\], and with \[`

func (w *world) swapOperators(off, on []id) {
	for _, m := range off {
		w.nodes[m].kill()
	}
	for _, m := range on {
		w.nodes[m].start()
	}
}

// The guardian takes the silent witnesses for dead, and retires them. They still have the key.
func TestAKeyOfRetiredWitnessesGetsNoSecondCommittee(t *testing.T) {
	t.Parallel()
	shape{operators: 8, capacity: 10}.run(t, func(w *world) {
		keys := oneKey()
		w.importThatNobodyInReachKnows(keys)
		for _, m := range []id{5, 6, 7} {
			w.done(w.pool.Replace(w.Context(), m))
		}
		w.Logf("the second import: %v", errorOf(w.importTo(keys, four...))) // a refusal would do
		w.oneCommittee(keys[0].Secret.PublicKey())
	})
}

// Witnesses 9 to 12 make way for 5 to 8, which get a key. The takeover comes from a folder that knows of neither step.
// The guardian retires only the witnesses of that folder, which are dead indeed, and have never had the key.
func TestAKeyOfWitnessesThatOnlyUnseenEntriesNameGetsNoSecondCommittee(t *testing.T) {
	t.Parallel()
	shape{operators: 12, capacity: 10}.run(t, func(w *world) {
		keys, dead, far := oneKey(), []id{9, 10, 11, 12}, []id{5, 6, 7, 8}
		w.ok(w.pool.SetWitnesses(w.Context(), dead))
		old := w.store()
		w.swapOperators(four, nil)
		w.ok(w.pool.SetWitnesses(w.Context(), far))
		w.swapOperators(dead, nil)
		w.done(w.importTo(keys, far...))
		w.swapOperators(far, four)
		w.reopen(old)
		w.takeOver(coordinator.TakeoverOptions{Witnesses: four})
		for _, m := range dead {
			w.done(w.pool.Replace(w.Context(), m))
		}
		w.Logf("the second import: %v", errorOf(w.importTo(keys, four...))) // a refusal would do
		w.oneCommittee(keys[0].Secret.PublicKey())
	})
}

// Nobody lies. Witnesses 1 to 3 decide an import while witness 4 is down, and all three then lose their logs.
// The key's members are out of reach, and the pool's store is from a backup, so the owner imports the key again.
func TestThreeWitnessesThatHaveLostAnImportLetNoSecondCommitteeIn(t *testing.T) {
	t.Parallel()
	shape{operators: 12, capacity: 10}.run(t, func(w *world) {
		keys, first, second := oneKey(), []id{5, 6, 7, 8}, []id{9, 10, 11, 12}
		w.ok(w.pool.SetWitnesses(w.Context(), four))
		old := w.store()
		w.swapOperators(append([]id{4}, second...), nil)
		w.done(w.importTo(keys, first...))
		w.swapOperators(append([]id{1, 2, 3}, first...), nil)
		for _, m := range []id{1, 2, 3} {
			w.nodes[m].loseLog(w.pool.State().Pool)
		}
		w.swapOperators(nil, slices.Concat(four, second))
		w.reopen(old)
		w.Logf("the second import: %v", errorOf(w.importTo(keys, second...))) // a refusal would do
		w.oneCommittee(keys[0].Secret.PublicKey())
	})
}

// A planned key is made at the witnesses, and gets its deposit. They are then out of reach, and the folder is from
// before. The owner takes over, and creates what is still planned. Later the witnesses are back.
func TestNoSecondKeyTakesTheTicketOfAKeyThatNobodyInReachKnows(t *testing.T) {
	t.Parallel()
	shape{operators: 8, capacity: 10}.run(t, func(w *world) {
		ctx, far := w.Context(), []id{5, 6, 7, 8}
		w.ok(w.pool.SetWitnesses(ctx, far))
		w.plan(four)
		old := w.store()
		w.swapOperators(four, nil)
		must(w.pool.Create(ctx))
		v := w.pool.State().InOrder()[0]
		create := poollog.Create{Credentials: v.Credentials, Gwei: v.Gwei}
		create.Moves = []poollog.Move{{Ticket: v.Ticket, Members: far}}
		w.ok(w.orderBlindly(poollog.Order{Create: &create}))
		w.done(w.pool.Create(ctx))
		deposited := w.deposits()[0].PublicKey

		w.swapOperators(far, four)
		w.restoreFolder(old)
		w.takeOver(coordinator.TakeoverOptions{Witnesses: four})
		w.Logf("pool create: %v", errorOf(w.pool.Create(ctx))) // a refusal would do
		w.swapOperators(nil, far)
		for range 2 {
			w.Logf("pool apply --dropped: %v", w.pool.AppendDropped(ctx))
			time.Sleep(poolDelay)
		}
		w.status()
		isDeposited := func(c *manifest.Certificate) bool { return c.PublicKey == deposited }
		if !slices.ContainsFunc(w.pool.Validators(), isDeposited) {
			w.Error("the pool no longer has the key that got the first deposit")
		}
	})
}

// A takeover of v0.1.0 keeps a stop, and drops its withdrawal. The operators then lose their copies of the log, and the
// pool is left with the kept entries alone.
func TestAnEarlierBuildsTakeoverClosesAStopWhoseWithdrawalIsLost(t *testing.T) {
	t.Parallel()
	shape{operators: 4, capacity: 10}.run(t, func(w *world) {
		secret, old := w.importedAndSigning()
		w.orderStop(secret)
		kept := w.pool.State().Height
		must(w.pool.Discard(w.Context()))
		w.takeOverByAnEarlierBuild(kept)
		w.forgetDropped()
		w.ok(w.pool.ReadLog(w.Context()))
		w.swapOperators(four, nil)
		for _, n := range w.nodes {
			n.loseLog(w.pool.State().Pool)
		}
		w.swapOperators(nil, four)
		w.reopenOffline()
		w.Logf("pool resume: %v", errorOf(w.pool.Resume(w.Context()))) // a refusal would do
		w.pass(2)
		w.eraseOldShares()
		if holders := w.signers(old); len(holders) != 4 {
			w.Errorf("only %v still hold a share of the key", holders)
		}
	})
}

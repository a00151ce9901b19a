package histories

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/cryptotest"
	"testing/synctest"

	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// In these histories a takeover drops imports, with the admissions and evictions around them, and the staker then
// imports the same keys again. Every operator answers and keeps its disk, so no second committee is excused.

func TestHistoriesOfTakeovers(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*histories; seed++ {
		runTakeoverSeed(t, seed)
	}
}

func TestAHistoryOfTakeoversThatOnceGaveAKeyTwoCommittees(t *testing.T) { runTakeoverSeed(t, 29) }

func runTakeoverSeed(t *testing.T, seed uint64) {
	t.Run(fmt.Sprint(seed), func(t *testing.T) {
		cryptotest.SetGlobalRandom(t, seed)
		synctest.Test(t, func(t *testing.T) { runTakeoverHistory(t, seed) })
	})
}

func runTakeoverHistory(t *testing.T, seed uint64) {
	d := dice{rand.New(rand.NewPCG(seed, 2))}
	ctx, stop := context.WithCancel(context.Background())
	w := newWorld(ctx, t, seed, d.split())
	w.droppedAtHand = true
	run := func(t task) {
		w.locked(func() { w.changeCopies(d.split()) })
		_ = w.newCommand(pick(d, w.copies...), t, d).run()
		w.sleep(d.upTo(epochLength))
	}
	height := func() (height uint64) {
		w.locked(func() { height = w.log.latest.Height })
		return height
	}

	// A member refuses a second list for its key, so the second committee has as few of the first as can be.
	ids := some(d, len(w.operators), w.ids())
	newcomer := ids[0]
	keys := some(d, 1+d.IntN(len(w.wholeKeys)), w.wholeKeys)
	first, second := importTo(ids[:4], keys), importTo(ids[len(ids)-4:], keys)
	run(replace(newcomer))
	before := height()
	run(add(w.operators))
	run(first)
	for range d.IntN(3) {
		run(w.drawTask(pick(d, "create", "refresh", "replace", "discard", "witnesses", "vouch"), d))
	}
	for range pick(d, 1, 1, 1, 2) {
		w.locked(func() { w.takeoverBegun = true })
		since := height() - min(before, height())
		run(takeOver(pick(d, since, since, uint64(d.IntN(int(since)+1)))))
		for range 1 + d.IntN(3) {
			run(pick(d, second, second, applyDropped, resume, add(w.operators), refresh))
		}
	}
	w.mend(d.split())

	stop()
	w.running.Wait()
	w.checkOneCommittee()
	w.report(t, seed)
}

func importTo(members []id, keys []coordinator.WholeKey) task {
	members = slices.Sorted(slices.Values(members))
	return task{fmt.Sprintf("import %d to %v", len(keys), members),
		func(ctx context.Context, p *coordinator.Pool) (*coordinator.Outcome, error) {
			return p.Import(ctx, keys, len(members), 0, coordinator.ValidatorOptions{Committee: members})
		}}
}

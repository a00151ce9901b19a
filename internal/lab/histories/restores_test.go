package histories

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
)

// In these histories any number of members come back from old disks, often while their links are cut.

func TestHistoriesOfRestores(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*histories; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			cryptotest.SetGlobalRandom(t, seed)
			synctest.Test(t, func(t *testing.T) { runRestoreHistory(t, seed) })
		})
	}
}

func runRestoreHistory(t *testing.T, seed uint64) {
	d := dice{rand.New(rand.NewPCG(seed, 3))}
	ctx, stop := context.WithCancel(context.Background())
	w := newWorld(ctx, t, seed, d.split())
	run := func(kind string) {
		w.locked(func() { w.changeCopies(d.split()) })
		_ = w.newCommand(pick(d, w.copies...), w.drawTask(kind, d), d).run()
		w.sleep(d.upTo(2 * epochLength))
	}
	run("create")
	for range 2 + d.IntN(3) {
		w.locked(func() {
			for _, o := range w.operators {
				o.backUp()
			}
		})
		run(pick(d, "refresh", "refresh", "replace", "resize", "resume"))
		w.locked(func() {
			w.linksCut = d.oneIn(2)
			for _, o := range some(d, pick(d, len(w.operators), 1+d.IntN(len(w.operators))), w.operators) {
				o.restore()
			}
		})
		w.sleep(d.upTo(4 * epochLength))
		w.locked(func() { w.linksCut = false })
	}

	stop()
	w.running.Wait()
	w.checkOneCommittee()
	w.report(t, seed)
}

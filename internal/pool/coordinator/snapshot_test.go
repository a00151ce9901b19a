package coordinator_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/known"
)

func TestASnapshotOfThePoolsDiskWritesNoFreshDepositAgain(t *testing.T) {
	known.Bug(t, "L177", "fresh and recovered")
	inWorld(t, 4, func(w *world) {
		w.plan(four)
		var dealt []manifest.Digest
		w.at("saving", 1, func() {
			w.takeImage()
			dealt = slices.Collect(maps.Keys(w.pool.Folder().DealtHere()))
		})
		w.done(w.pool.Create(w.Context()))
		w.restoreImage()
		w.ok(w.pool.Folder().UpdateDealtHere(dealt, nil)) // a snapshot brings the mark's inode back, which no copy can
		o := w.done(w.pool.Create(w.Context()))
		w.equal("fresh and recovered", []int{len(w.deposits("pool")), len(o.Recovered)}, []int{0, 1})
	})
}

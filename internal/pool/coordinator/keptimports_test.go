package coordinator_test

import (
	"context"
	"testing"
)

func TestAnImportThatWasKilledAfterItsSwitchOutlastsADiscard(t *testing.T) {
	withRival(t, func(r rivals) {
		expect := func(when string, keptAndUnfinished ...int) {
			must(r.pool.Discard(r.Context()))
			kept, unfinished, err := r.pool.KeptImports()
			r.ok(err)
			r.equal(when, []int{len(kept), len(unfinished)}, keptAndUnfinished)
		}
		r.claimOnly()
		expect("before the switch", 0, 0)
		r.killedAt("waiting for finality", 1, func(ctx context.Context) { _, _ = r.importInto(ctx, r.pool) })
		r.pass(8)
		expect("after the switch", 1, 1)
		r.done(r.pool.Resume(r.Context()))
		expect("after the resumption", 1, 0)
		r.stop()
		expect("after the stop", 0, 0)
	})
}

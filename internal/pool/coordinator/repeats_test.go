package coordinator_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

func TestARepeatedDelegationKeepsItsCounts(t *testing.T) {
	t.Parallel()
	const day = 24 * time.Hour
	for _, c := range []struct {
		lasts, later               time.Duration
		isKilled, renews, isRepeat bool
	}{
		{lasts: day, isRepeat: true},
		{lasts: day, renews: true},
		{lasts: day, later: 2 * time.Hour},
		{lasts: day, later: 2 * time.Hour, isKilled: true, isRepeat: true},
		{lasts: 3 * time.Hour, later: 2 * time.Hour, isKilled: true},
		{lasts: time.Hour, isKilled: true, isRepeat: true},
		{lasts: time.Hour, later: 31 * time.Minute},
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			inWorld(t, 4, func(w *world) {
				delegate := func(ctx context.Context) error {
					terms := mandate.Delegation{Until: mandate.MomentOf(time.Now().Add(c.lasts)), Validators: 1}
					return errorOf(w.pool.With(coordinator.Options{Renew: c.renews}).Delegate(ctx, terms))
				}
				if c.isKilled {
					w.killedAt("waiting for finality", 1, func(ctx context.Context) { _ = delegate(ctx) })
				} else {
					w.ok(delegate(w.Context()))
				}
				w.sendGuardianAway()
				w.createOnce("a", 1)
				time.Sleep(c.later)
				w.reopen()
				records := w.laneLength()
				w.ok(delegate(w.Context()))
				w.equal("the count is kept, and no record is added",
					[]bool{w.pool.OwnDelegation().Created == 1, w.laneLength() == records}, []bool{c.isRepeat, c.isRepeat})
			})
		})
	}
}

func TestARepeatedCreationNamesEachFileOfTheLast(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.create(four)
		must(w.planBatch("b", 2))
		w.killBatch("b")
		w.plan(four)
		files := w.done(w.pool.Create(w.Context())).DepositFiles()
		w.done(w.pool.Create(w.Context()))
		w.equal("the repeat's files", w.pool.EarlierDeposits(), []string{files[0].Path, files[1].Path})
	})
}

package coordinator_test

import (
	"context"
	"testing"

	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/pool/planner"
)

func TestOneMembersSightingOrdersNoSecondImportOfAKeyThatSigns(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys := w.imported()
		w.setChecks(sharedb.Passed, 1, 2, 3)
		w.setChecks(sharedb.DoppelgangerCheck{State: sharedb.DoppelgangerDetected}, 4)
		w.done(w.importKeys(keys))
		w.equal("generations", w.pool.State().Validator(manifest.ImportID(keys[0].Secret.PublicKey())).NextGeneration(), 1)
	})
}

func TestARepeatFinishesAnImportWhoseFirstEpochHasComeNear(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys, first := wholeKeys(1), w.epoch()+14
		w.at(claimWait, 1, w.nodes[4].kill)
		w.equal("done at first", must(w.pool.Import(w.Context(), keys, 4, first, planner.ValidatorOptions{})).Done, 0)
		w.nodes[4].start()
		for w.epoch() < first-3 {
			w.pass(1)
		}
		w.done(w.pool.Import(w.Context(), keys, 4, first, planner.ValidatorOptions{}))
		if from := planner.StartsBy(w.pool.State().Validator(manifest.ImportID(keys[0].Secret.PublicKey()))); from < first {
			w.Errorf("it may sign from epoch %d, before %d", from, first)
		}
	})
}

func TestARepeatWhoseSwitchAReorgDelaysSaysThatTheKeyMaySign(t *testing.T) {
	withRival(t, func(r rivals) {
		r.killedAt("waiting for finality", 1, func(ctx context.Context) { _, _ = r.importInto(ctx, r.pool) })
		r.at("waiting for finality", 1, func() { r.ledger.Reorg(3, true) })
		o := must(r.importInto(r.Context(), r.pool))
		r.equal("generations", r.pool.State().Validator(r.validatorID()).NextGeneration(), 0)
		r.fails("DO NOT RUN THESE KEYS ELSEWHERE", o)
	})
}

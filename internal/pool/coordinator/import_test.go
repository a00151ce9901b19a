package coordinator_test

import (
	"context"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/planner"
	"github.com/splitkey/splitkey/internal/pool/report"
)

func TestImport(t *testing.T) {
	tier.Quick(t)
	inWorld(t, 4, func(w *world) {
		keys := wholeKeys(2)
		keys[1].History = duty.Watermark{Source: 29, Target: 30}
		o := w.done(w.importKeys(keys))
		w.equal("done, unchanged and epoch", []any{o.Done, o.Unchanged, o.Epoch}, []any{2, 0, 33})
		for i, c := range w.certificates() {
			w.equal("holders", w.holders(c), four)
			if !c.Floor().Covers(keys[i].History) || c.Floor().Source <= firstEpoch {
				w.Errorf("key %d signs over %+v", i, c.Floor())
			}
		}
		o = w.done(w.importKeys(keys))
		w.equal("a second run", []int{o.Unchanged, w.laneLength()}, []int{2, 2})
		w.refused("given twice", errorOf(w.importKeys(append(keys, keys[0]))))
	})
}

func TestAnImportSignsFromTheEpochThatIsAsked(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys := wholeKeys(1)
		from := func(first duty.Epoch) (*report.Outcome, error) {
			return w.pool.Import(w.Context(), keys, 4, first, planner.ValidatorOptions{})
		}
		w.refused("can be 18 at the earliest", errorOf(from(17)))
		w.refused("over 2000 epochs ahead", errorOf(from(9000)))
		w.equal("epoch", w.done(from(18)).Epoch, 18)
		w.equal("the same command again", w.done(from(18)).Unchanged, 1)
		w.equal("the status", w.status().Validators[0].FromEpoch, 18)
	})
}

func TestASecondImport(t *testing.T) {
	for name, test := range map[string]func(*world, []coordinator.WholeKey){
		"after a doppelganger": func(w *world, keys []coordinator.WholeKey) {
			w.setChecks(sharedb.DoppelgangerCheck{State: sharedb.DoppelgangerDetected}, four...)
			w.equal("unchanged", w.done(w.importKeys(keys)).Unchanged, 0)
		},
		"with more history, once the members may have signed": func(w *world, keys []coordinator.WholeKey) {
			keys[0].History = duty.Watermark{Source: 39, Target: 40}
			w.fails("may have signed from epoch", must(w.importKeys(keys)))
		},
		"after the loss of shares": func(w *world, keys []coordinator.WholeKey) {
			for _, m := range []id{3, 4} {
				w.nodes[m].change(func(c *sharedb.Contents) { c.Validators.Clear() })
			}
			w.equal("needs", w.status().Validators[0].Needs, report.NeedsImport)
			w.fails("pool import", must(w.pool.Refresh(w.Context(), nil)))
			w.done(w.importKeys(keys))
		},
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 4, func(w *world) {
				keys := w.imported()
				test(w, keys)
				c := w.certificates()[0]
				w.equal("generation, holders and history", []any{c.Generation, w.holders(c), c.Floor().Covers(keys[0].History)}, []any{1, four, true})
				w.equal("a third run", w.done(w.importKeys(keys)).Unchanged, 1)
				w.equal("checking", w.status().Validators[0].In(report.SeatDoppelgangerChecking), four)
			})
		})
	}
}

func TestAFailedImportSaysWhetherTheKeyMaySign(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys := wholeKeys(1)
		w.cutAt(keyapi.Store.Name, []id{4}, func() {
			w.equal("with no switch", must(w.importKeys(keys)).MaySign.Keys, 0)
		})
		w.ledger.Hold(true)
		ctx, interrupt := context.WithCancel(w.Context())
		defer interrupt()
		w.at("waiting for a block", 1, interrupt)
		o, _ := w.pool.Import(ctx, keys, 4, 0, planner.ValidatorOptions{})
		w.fails("DO NOT RUN THESE KEYS ELSEWHERE", o) // no block has the switch, but one may get it
		w.ledger.Hold(false)
		w.done(w.importKeys(keys))
		w.equal("generation", w.certificates()[0].Generation, 0)
	})
}

func (w *world) stop(keys []coordinator.WholeKey) (map[tbls.PublicKey]duty.Watermark, *report.Outcome, error) {
	return w.pool.Stop(w.Context(), []*tbls.SecretKey{keys[0].Secret})
}

func TestStop(t *testing.T) {
	tier.Quick(t)
	inWorld(t, 4, func(w *world) {
		keys := w.imported()
		key := keys[0].Secret.PublicKey()
		_, _, err := w.stop(wholeKeys(1))
		w.refused("has not imported it", err)

		w.nodes[4].kill()
		want := w.pool.State().Watermark(w.epoch() + poolstate.Lead)
		histories, o, err := w.stop(keys)
		w.equal("epoch and history", []any{w.done(o, err).Epoch, histories[key]}, []any{want.Target, want})
		w.equal("exported", must(w.pool.HasExported(w.Context(), histories)), true)
		w.equal("an older history", must(w.pool.HasExported(w.Context(), map[tbls.PublicKey]duty.Watermark{key: {}})), false)
		w.refused("cannot be imported again", errorOf(w.importKeys(keys)))

		w.reopen(folder.StoreFile, folder.ClusterFile)
		again, o, err := w.stop(keys)
		w.equal("after the loss of the store", []any{w.done(o, err).Done, again[key]}, []any{1, want})
		w.equal("the status", w.status().Departed[0].StopsAt, want.Target)
	})
}

func TestAStopExportsAHistoryThatLiesAhead(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys := wholeKeys(1)
		keys[0].History = duty.Watermark{Source: 99, Target: 100, Slot: 401}
		w.done(w.importKeys(keys))
		histories, o, err := w.stop(keys)
		w.done(o, err)
		w.equal("history", histories[keys[0].Secret.PublicKey()], keys[0].History)
	})
}

func TestAStopThatWouldStallIsNeverLogged(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys := w.imported()
		w.nodes[1].fenced.Store(true)
		w.nodes[2].fenced.Store(true)
		histories, o, err := w.stop(keys)
		w.ok(err)
		w.fails("only 2 of its members would hand it over", o)
		w.equal("histories and stopped", []any{len(histories), w.pool.State().InOrder()[0].Stopped()}, []any{0, false})
		w.fails("its stop is open", must(w.pool.Refresh(w.Context(), nil)))
	})
}

func TestAnUnfinishedStopGivesNoHistory(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		keys := w.imported()
		w.at("waiting for finality", 1, func() { w.nodes[3].kill(); w.nodes[4].kill() })
		histories, o, err := w.stop(keys)
		w.ok(err)
		w.fails("have not handed it over yet", o)
		w.equal("histories and the status", []any{len(histories), w.status().Departed[0].StopsAt}, []any{0, 0})
		w.refused("is unfinished", w.pool.CheckNoOthersSign(w.Context()))
		w.fails("its stop is unfinished", must(w.pool.Replace(w.Context(), 4)))

		w.nodes[3].start()
		histories, o, err = w.stop(keys)
		w.equal("done and histories", []int{w.done(o, err).Done, len(histories)}, []int{1, 1})
	})
}

// The other copy finishes its import while this one is about to deal.
func TestAnImportThatLosesARaceKeepsItsHistory(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys := wholeKeys(1)
		other := w.open(w.copyFolder("second", folder.KeyFile, folder.StoreFile))
		w.at("dealing", 1, func() { w.done(other.Import(w.Context(), keys, 4, 0, planner.ValidatorOptions{})) })
		fuller := []coordinator.WholeKey{{Secret: keys[0].Secret, History: duty.Watermark{Source: 39, Target: 41}}}
		w.fails("", must(w.importKeys(fuller)))
		w.done(w.importKeys(fuller))
		w.equal("it has its history", w.certificates()[0].Floor().Covers(fuller[0].History), true)
	})
}

package coordinator_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// All four members and the store are back from before the second import. Only the witnesses' log still has it.
func TestAnImportKeepsAHistoryThatOnlyTheLogHas(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		keys, history := oneKey(), duty.Watermark{Source: 9, Target: 50}
		key := keys[0].Secret.PublicKey()
		w.ok(w.pool.SetWitnesses(w.Context(), []id{5, 6, 7, 8}))
		w.done(w.importTo(keys, four...))
		old, before := w.store(), map[id]sharedb.ValidatorShares{}
		for _, m := range four {
			before[m] = w.nodes[m].stored().Validators[key]
		}
		w.done(w.importKeys(wholeKeys{{Secret: keys[0].Secret, History: history}}, 0))
		for _, m := range four {
			w.nodes[m].change(func(c *sharedb.Contents) {
				c.Change(key, func(v *sharedb.ValidatorShares) { *v = before[m] })
			})
			w.killEach(m)
		}
		w.startEach(four...)
		w.reopen(old)
		w.pass(6)
		if w.checkOf(keys) == sharedb.DoppelgangerCleared || w.lowWatermark(keys).Covers(history) {
			w.Fatal("operator 1 does not wait for the second import")
		}

		said := must(w.importKeys(keys, 0))
		var free []id
		for _, m := range four {
			ours := w.nodes[m].stored().Validators[key].Latest(0)
			if !ours.LowWatermark.Covers(history) && !w.pool.State().HasFullerImport(ours.Ticket, ours.ImportName()) {
				free = append(free, m)
			}
		}
		if len(free) > 0 {
			w.Errorf("the log no longer holds back members %v, who start from %+v, under the history. The import says: %q",
				free, w.lowWatermark(keys), said)
		}
	})
}

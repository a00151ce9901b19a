package coordinator_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// Only operator 4 still has the second import, and it is away. The others and the store are back from before it.
func TestAnImportKeepsAHistoryThatOnlyASilentMemberHas(t *testing.T) {
	history := duty.Watermark{Source: 9, Target: 50}
	importPastIt := func(w *world, ended ...id) (wholeKeys, *coordinator.Outcome) {
		keys := oneKey()
		key := keys[0].Secret.PublicKey()
		w.ok(w.pool.SetWitnesses(w.Context(), []id{5, 6, 7, 8}))
		w.done(w.importTo(keys, four...))
		old, before := w.store(), map[id]sharedb.ValidatorShares{}
		for _, m := range four[:3] {
			before[m] = w.nodes[m].stored().Validators[key]
		}
		w.done(w.importKeys(wholeKeys{{Secret: keys[0].Secret, History: history}}, 0))
		w.killEach(4)
		for _, m := range four[:3] {
			w.nodes[m].change(func(c *sharedb.Contents) {
				c.Change(key, func(v *sharedb.ValidatorShares) { *v = before[m] })
			})
			w.killEach(m)
		}
		w.startEach(1, 2, 3)
		w.reopen(old)
		w.pass(5)
		for _, m := range ended {
			w.setDoppelganger(m, sharedb.PassedCheck())
		}
		w.pass(1)
		if w.checkOf(keys) == sharedb.DoppelgangerCleared || w.lowWatermark(keys).Covers(history) {
			w.Fatal("operator 1 does not wait for the second import")
		}
		return keys, must(w.importKeys(keys, 0))
	}

	t.Run("two have ended their checks", func(t *testing.T) {
		inWorld(t, 8, func(w *world) {
			keys, said := importPastIt(w, 2, 3)
			w.pass(1)
			if w.checkOf(keys) == sharedb.DoppelgangerCleared {
				w.Errorf("a third member may sign from %+v, under the history", w.lowWatermark(keys))
			}
			w.fails("some members do not answer", said)
		})
	})
	t.Run("all three wait", func(t *testing.T) {
		inWorld(t, 8, func(w *world) {
			keys, said := importPastIt(w)
			if !w.lowWatermark(keys).Covers(history) {
				w.Errorf("the members start from %+v, under the history, and the import says: %v", w.lowWatermark(keys), said)
			}
		})
	})
}

// Only the owner's proof tells this from the first case above.
func TestAThiefsLikelyWatermarkStrandsNoKeyThatHasSigned(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys := oneKey()
		w.done(w.importKeys(keys, 0))
		junk := outcomes(w.pool.Validators()[0])
		junk[0].Watermark.Target = 50
		w.ok(w.hotKey().append(poollog.Change{Watermarks: junk}))
		w.pass(5)
		w.clearDoppelgangerChecks()
		w.setDoppelganger(1, sharedb.DoppelgangerCheck{State: sharedb.DoppelgangerChecking})
		w.killEach(4)

		said := must(w.importKeys(keys, 0))
		w.pass(1)
		if w.checkOf(keys) != sharedb.DoppelgangerCleared {
			w.Errorf("operator 1 still waits, and the import says: %v", said)
		}
	})
}

package coordinator_test

import (
	"os"
	"testing"
)

// An earlier release has left no notes, and neither has another copy of the pool. Any later command makes up for that.

func TestAGuardianGetsANoteOfATakeoverThatItHasNotNoted(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		keys := oneKey()
		var old []byte
		w.loseWitnesses(func() { old = w.store() })
		w.forgetGuardiansNotes()
		w.pool.Risked = publicKeys(keys)
		w.done(w.importTo(keys, four...))
		w.swapOperators(four, farFour)
		w.reopen(old)
		w.importsNoSecondTime(keys)
	})
}

func TestAnImportThatOnlyTheLogHasIsNoted(t *testing.T) {
	t.Parallel()
	for _, note := range []string{folderNote, guardianNote} {
		var noted []byte
		importAfterALossAnd(t, func(w *world) {
			w.forgetDealtImports()
			w.ok(w.pool.ReadLog(w.Context()))
			noted, _ = os.ReadFile(w.path(note))
			w.ok(w.pool.ReadLog(w.Context()))
			if again, _ := os.ReadFile(w.path(note)); len(again) != len(noted) {
				w.Error("each command notes it once more")
			}
			w.keptNote = note
		}, func(n *node, b backup) {
			n.restoreVault(b)
			n.restoreLog(b)
		})
	}
}

package coordinator_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// A takeover has dropped a logged stop, and the whole folder is back from before it. Only the guardian has the note.
func TestAFolderKeepsTheNoteThatItHasReadBesideTheGuardian(t *testing.T) {
	t.Parallel()
	for name, withGuardian := range map[string]func(w *world){
		"a refused resume":  func(w *world) { w.refused(lacksTakeover, errorOf(w.pool.Resume(w.Context()))) },
		"a second takeover": func(w *world) { w.takeOver(coordinator.TakeoverOptions{Witnesses: four}) },
	} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 8, func(w *world) {
				w.ok(w.pool.SetWitnesses(w.Context(), four))
				keys := oneKey()
				w.done(w.importTo(keys, four...))
				w.pass(3)
				w.clearDoppelgangerChecks()
				old := w.store()
				w.killEach(farFour...)
				w.cutAt(keyapi.Handover.Name, nil, func() { _, _ = w.stop(keys[0].Secret) })
				logged := w.store()
				w.swapOperators(four, farFour)
				w.reopenWithNotes(old)
				w.takeOver(coordinator.TakeoverOptions{Witnesses: farFour})

				w.swapOperators(farFour, four)
				w.reopen(logged)
				withGuardian(w)
				// Since only `pool stop` finishes a stop, the shares would be kept without the note too.
				if copied, noted := must(filepath.Glob(w.path("pool", coordinator.TakeoversDir, "*.json"))), w.guardiansNotes(); len(copied) != len(noted) {
					w.Errorf("the folder has the notes %v, and the guardian %v", copied, noted)
				}
				w.reopenOffline()
				w.Logf("pool resume: %v", errorOf(w.pool.Resume(w.Context())))
				w.pass(2)
				w.eraseOldShares()
				for _, m := range four {
					if !w.nodes[m].stored().Validators[keys[0].Secret.PublicKey()].Held() {
						w.Fatalf("operator %d has erased its share", m)
					}
				}
			})
		})
	}
}

func TestARefusalNamesBothCopiesOfANoteAndNeitherComesBack(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		w.ok(w.pool.SetWitnesses(w.Context(), four))
		w.signUnfinishedTakeover(farFour)
		w.killEach(farFour...)
		refusal := errorOf(w.importTo(oneKey(), four...))
		copied := must(filepath.Glob(w.path("pool", coordinator.TakeoversDir, "*.json")))
		if len(copied) != 1 {
			w.Fatalf("the folder has the notes %v", copied)
		}
		for _, note := range []string{copied[0], must(filepath.EvalSymlinks(w.guardiansNotes()[0]))} {
			w.refused(note, refusal)
			w.refused(lacksTakeover, errorOf(w.importTo(oneKey(), four...)))
			w.ok(os.Rename(note, note+".unfinished"))
		}
		w.done(w.importTo(oneKey(), four...))
	})
}

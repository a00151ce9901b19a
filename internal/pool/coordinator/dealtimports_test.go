package coordinator_test

import (
	"os"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
)

// The notes of the imports, in the pool's folder and beside the guardian's key.
const folderNote, guardianNote = "pool/dealt-imports.json", "pool.guardian.dealt-imports.json"

// forgetDealtImports leaves the pool no more than its store has.
func (w *world) forgetDealtImports() {
	for _, note := range []string{folderNote, guardianNote} {
		if note != w.keptNote {
			w.ok(os.RemoveAll(w.path(note)))
		}
	}
}

func TestEitherNoteOfAnImportKeepsASecondCommitteeOut(t *testing.T) {
	t.Parallel()
	for _, note := range []string{folderNote, guardianNote} {
		importAfterALoss(t, func(n *node, b backup) {
			n.restoreVault(b)
			n.restoreLog(b)
			n.w.keptNote = note
		})
	}
}

// The key was dealt, and its sharing never got into the log.
func TestAnImportThatWasNotLoggedGoesToOthersOnceItsMembersAnswerOrAtTheOwnersRisk(t *testing.T) {
	for _, risks := range []bool{false, true} {
		shape{operators: 12, capacity: 10}.run(t, func(w *world) {
			keys, first, second := oneKey(), []id{5, 6, 7, 8}, []id{9, 10, 11, 12}
			w.ok(w.pool.SetWitnesses(w.Context(), four))
			stored := false
			w.hooks(nil, func(_ id, toPool bool, b []byte) error {
				w.mu.Lock()
				defer w.mu.Unlock()
				stored = stored || !toPool && asksFor(b, keyapi.Store.Name)
				if stored && !toPool && asksFor(b, keyapi.PrepareEntry.Name) {
					return os.ErrClosed
				}
				return nil
			})
			_, _ = w.importTo(keys, first...)
			w.hooks(nil, nil)
			must(w.pool.Discard(w.Context()))
			w.swapOperators(first[:2], nil)
			w.refused("was dealt to the operators [5 6 7 8]", errorOf(w.importTo(keys, second...)))
			if risks {
				w.pool.Risked = []tbls.PublicKey{keys[0].Secret.PublicKey()}
			} else {
				w.swapOperators(nil, first[:1])
			}
			w.done(w.importTo(keys, second...))
		})
	}
}

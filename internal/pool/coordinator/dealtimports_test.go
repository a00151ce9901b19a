package coordinator_test

import (
	"os"
	"slices"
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

// forkWithTheNotes puts witnesses 1 to 3 and the store back to before some commands, which witness 4 has missed.
// The key's last members are then out of reach, and the pool has its notes.
func (w *world) forkWithTheNotes(lastMembers, others []id, commands func()) {
	w.pass(1)
	old, backups := w.store(), map[id]backup{}
	for _, m := range four[:3] {
		backups[m] = w.nodes[m].backUp()
	}
	w.swapOperators(append([]id{4}, others...), nil)
	commands()
	w.pass(1)
	w.swapOperators(append([]id{1, 2, 3}, lastMembers...), nil)
	for m, b := range backups {
		w.nodes[m].loseLog(w.pool.State().Pool)
		w.nodes[m].restoreVault(b)
		w.nodes[m].restoreLog(b)
	}
	w.swapOperators(nil, slices.Concat(four, others))
	w.keptNote = folderNote
	w.reopen(old)
}

// The backups have the mandate of an earlier try, so the last import drafts none.
func TestANoteKeepsOutAnImportThatIsOrderedAlready(t *testing.T) {
	t.Parallel()
	shape{operators: 12, capacity: 10}.run(t, func(w *world) {
		keys, first, second := oneKey(), []id{5, 6, 7, 8}, []id{9, 10, 11, 12}
		w.ok(w.pool.SetWitnesses(w.Context(), four))
		w.cutAt(keyapi.Open.Name, nil, func() { must(w.importTo(keys, second...)) })
		w.forkWithTheNotes(first, second, func() {
			must(w.pool.Discard(w.Context()))
			w.done(w.importTo(keys, first...))
		})
		w.refused("was dealt to the operators [5 6 7 8]", errorOf(w.importTo(keys, second...)))
		w.oneCommittee(keys[0].Secret.PublicKey())
		w.pool.Risked = []tbls.PublicKey{keys[0].Secret.PublicKey()}
		w.done(w.importTo(keys, second...))
	})
}

// The first members are the restored witnesses, so their answers say nothing.
func TestANoteKeepsASecondCommitteeOutAfterTheKeyHasMoved(t *testing.T) {
	for _, second := range [][]id{four, {9, 10, 11, 12}} {
		shape{operators: 12, capacity: 10}.run(t, func(w *world) {
			keys, last := oneKey(), []id{5, 6, 7, 8}
			w.ok(w.pool.SetWitnesses(w.Context(), four))
			w.forkWithTheNotes(last, []id{9, 10, 11, 12}, func() {
				w.done(w.importTo(keys, 1, 2, 3, 5))
				w.pass(4)
				w.clearDoppelgangerChecks()
				for i, successor := range last[1:] {
					w.done(w.pool.Replace(w.Context(), four[i], successor))
					w.pass(2)
				}
			})
			w.refused("was dealt to the operators", errorOf(w.importTo(keys, second...)))
		})
	}
}

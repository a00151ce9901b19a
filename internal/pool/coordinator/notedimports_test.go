package coordinator_test

import (
	"slices"
	"testing"
)

var firstMembers, secondMembers = []id{5, 6, 7, 8}, []id{9, 10, 11, 12}

// loseImportAtTheWitnesses imports a key while witness 4 and the second members are down. The other witnesses and the
// store then go back to before that, and the first members are off. The folder keeps its note.
func (w *world) loseImportAtTheWitnesses(keys wholeKeys) {
	w.pass(1)
	old, backups := w.store(), map[id]backup{}
	for _, m := range four[:3] {
		backups[m] = w.nodes[m].backUp()
	}
	w.swapOperators(append([]id{4}, secondMembers...), nil)
	w.done(w.importTo(keys, firstMembers...))
	w.pass(1)
	w.swapOperators(slices.Concat(four[:3], firstMembers), nil)
	for m, b := range backups {
		w.nodes[m].loseLog(w.pool.State().Pool)
		w.nodes[m].restoreVault(b)
		w.nodes[m].restoreLog(b)
	}
	w.swapOperators(nil, slices.Concat(four, secondMembers))
	w.keptNote = folderNote
	w.reopen(old)
}

// Every operator answers.
func TestMembersThatHoldAnImportAndHaveLostItsEntryDoNotAnswerForIt(t *testing.T) {
	t.Parallel()
	shape{operators: 12, capacity: 10}.run(t, func(w *world) {
		keys := oneKey()
		w.ok(w.pool.SetWitnesses(w.Context(), four))
		w.ok(w.pool.SetDelay(w.Context(), 2*poolDelay))
		w.loseImportAtTheWitnesses(keys)
		for _, m := range firstMembers {
			w.nodes[m].loseLog(w.pool.State().Pool)
		}
		w.swapOperators(nil, firstMembers)
		_, err := w.importTo(keys, secondMembers...)
		w.oneCommittee(keys[0].Secret.PublicKey())
		w.refused("was dealt to the operators [5 6 7 8]", err)
	})
}

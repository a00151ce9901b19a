package coordinator_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// The guardian has the note of its first takeover, which names that one's witnesses by their ids alone.
// The folder is from before their admission, and gives three of those ids to other operators.
func TestOperatorsWithTheIDsOfANotedTakeoversWitnessesDoNotAnswerForThem(t *testing.T) {
	t.Parallel()
	shape{operators: 12, strangers: 4, capacity: 10}.run(t, func(w *world) {
		keys, near, far := oneKey(), []id{9, 10, 11, 12}, []id{13, 14, 15, 16}
		w.ok(w.pool.SetWitnesses(w.Context(), four))
		old := w.store()
		w.killEach(farFour...)
		w.killEach(near...)
		for _, m := range far {
			w.admit(m)
		}
		w.killEach(four...)
		w.takeOver(coordinator.TakeoverOptions{Witnesses: far})
		w.pool.Risked = publicKeys(keys) // which is true
		w.done(w.importTo(keys, far...))

		w.swapOperators(far, near)
		w.reopen(old)
		w.takeOver(coordinator.TakeoverOptions{Witnesses: near})
		first := map[id]*node{}
		for _, m := range far[:3] {
			first[m], w.nodes[m] = w.nodes[m], w.newNode(m, 10)
			w.nodes[m].folder += "-other"
		}
		w.serve(w.pool.Definition())
		for _, m := range far[:3] {
			w.nodes[m].start()
			w.admit(m)
		}
		w.startEach(four...)
		w.Logf("the second import: %v", errorOf(w.importTo(keys, near...))) // a refusal would do
		w.killEach(far[:3]...)
		for m, n := range first {
			w.nodes[m].last.running.Wait()
			w.nodes[m] = n
		}
		w.oneCommittee(keys[0].Secret.PublicKey())
	})
}

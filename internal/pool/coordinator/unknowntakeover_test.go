package coordinator_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/lab/known"
)

// The witnesses are away, so the guardian takes over, and a key is imported. Then all who know of that are away, the
// first witnesses are back, and the pool's store is from before the takeover. Nobody lies, and no operator loses a file.
func TestWitnessesThatHaveMissedATakeoverLetNoSecondCommitteeIn(t *testing.T) {
	t.Parallel()
	known.Bug(t, "S31", importedTwice)
	shape{operators: 8, capacity: 10}.run(t, func(w *world) {
		keys := oneKey()
		var old []byte
		w.loseWitnesses(func() { old = w.store() })
		w.pool.Risked = publicKeys(keys) // which is true
		w.done(w.importTo(keys, four...))
		w.swapOperators(four, farFour)
		w.reopen(old)
		w.Logf("the second import: %v", errorOf(w.importTo(keys, farFour...))) // a refusal would do
		w.oneCommittee(keys[0].Secret.PublicKey())
	})
}

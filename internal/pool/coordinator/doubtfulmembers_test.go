package coordinator_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// The key is made after the takeover, so the log alone calls it new. Its members are not cleared.
func TestAGenerationIsNewOnlyIfItsMembersSaySoToo(t *testing.T) {
	for name, isFromBefore := range map[string]bool{"they do": false, "two had it before the takeover": true} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 8, func(w *world) {
				w.importThatNobodyInReachKnows(oneKey())
				c := w.create(four)[0]
				for _, m := range four {
					if isFromBefore && m <= 2 {
						w.nodes[m].change(func(held *sharedb.Contents) {
							held.Change(c.PublicKey, func(v *sharedb.ValidatorShares) { v.Generations[0].DealtUnder = 0 })
						})
					}
					w.nodes[m].restart()
				}
				w.pass(1)
				if outcome, err := w.pool.Refresh(w.Context(), nil); isFromBefore {
					w.refused("HANDED OVER TWICE", err)
				} else {
					w.done(outcome, err)
				}
			})
		})
	}
}

package coordinator_test

import (
	"fmt"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/pool/planner"
)

func TestAStopNamesAKeyThatSignsElsewhere(t *testing.T) {
	for alarmed, want := range []int{0, 0, 1} { // one member may lie
		t.Run(fmt.Sprint(alarmed), func(t *testing.T) {
			inWorld(t, 4, func(w *world) {
				keys := wholeKeys(1)
				w.done(w.pool.Import(w.Context(), keys, 4, 0, planner.ValidatorOptions{}))
				for _, m := range four[:alarmed] {
					w.nodes[m].change(func(c *sharedb.Contents) {
						c.Change(keys[0].Secret.PublicKey(), func(v *sharedb.ValidatorShares) {
							v.Generations[0].Doppelganger.State = sharedb.DoppelgangerDetected
						})
					})
				}
				_, outcome, err := w.pool.Stop(w.Context(), []*tbls.SecretKey{keys[0].Secret})
				w.done(outcome, err)
				w.equal("keys that are live elsewhere", len(outcome.LiveElsewhere), want)
			})
		})
	}
}

package coordinator_test

import (
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// Witnesses 1 to 3 have lost an import, and know of their loss. The next import itself gives them an entry that they lack.
func TestAWitnessThatIsBroughtUpToDateStillTellsOfItsLoss(t *testing.T) {
	for lacking, missesTakeover := range map[string]bool{"the takeover": true, "a later entry": false} {
		t.Run(lacking, func(t *testing.T) {
			inWorld(t, 12, func(w *world) {
				keys, lost, second := oneKey(), four[:3], []id{9, 10, 11, 12}
				w.ok(w.pool.SetWitnesses(w.Context(), four))
				w.ok(w.pool.SetDelay(w.Context(), poolDelay+1))
				w.pass(1)
				old, backups := w.store(), map[id]backup{}
				for _, m := range lost {
					backups[m] = w.nodes[m].backUp()
				}
				w.swapOperators(append([]id{4}, second...), nil)
				w.done(w.importTo(keys, farFour...))
				w.pass(1)
				w.swapOperators(slices.Concat(lost, farFour), nil)
				for m, b := range backups {
					w.nodes[m].loseLog(w.pool.State().Pool)
					w.nodes[m].restoreLog(b)
				}
				w.hooks(func(id, id, []byte) []byte { return nil }, nil)
				w.swapOperators(nil, append([]id{4}, second...))
				w.reopen(old)
				if !missesTakeover {
					w.startEach(lost...)
				}
				w.takeOver(coordinator.TakeoverOptions{Witnesses: second})
				if !missesTakeover {
					w.killEach(lost...)
					w.ok(w.pool.SetDelay(w.Context(), 2*poolDelay))
				}
				w.startEach(lost...)
				_, err := w.importTo(keys, second...)
				w.oneCommittee(keys[0].Secret.PublicKey())
				w.refused("op1, op2, op3 were witnesses", err)
			})
		})
	}
}

package coordinator_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// A member keeps a pending share from before a takeover for good, since the dropped entries may have named it.
func TestTheAdviceOnAnotherPoolsPendingShareLeadsToAnImport(t *testing.T) {
	for name, takesOver := range map[string]bool{"it is withdrawn": false, "a takeover has ended it": true} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 8, func(w *world) {
				keys := oneKey()
				w.ok(w.pool.SetWitnesses(w.Context(), four))
				w.serve(w.initPool("other", w.records(w.everyone()...)))
				w.pass(1)
				other := w.open("other")
				importThere := func(members []id) (*coordinator.Outcome, error) {
					return other.Import(w.Context(), keys, 4, 0, coordinator.ValidatorOptions{Committee: members})
				}
				w.cutAt(keyapi.Store.Name, []id{3, 4}, func() { must(w.importTo(keys, four...)) })
				w.fails("pool discard", must(importThere(four)))
				if takesOver {
					w.takeOver(coordinator.TakeoverOptions{})
				}
				must(w.pool.Discard(w.Context()))
				w.pass(1)
				members := four
				if takesOver {
					w.fails("name other members", must(importThere(four)))
					must(other.Discard(w.Context()))
					members = farFour
				}
				w.done(importThere(members))
			})
		})
	}
}

package coordinator_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// The pool and all records are older than genesis. Only the first four witnesses have confirmed its time since.
func TestAPoolKeepsItsChainSpecWhenItsWitnessesChange(t *testing.T) {
	inWorld(t, 6, func(w *world) {
		ctx, spec := w.Context(), w.spec
		confirm := func(m id, spec duty.ChainSpec) {
			n := w.nodes[m]
			n.record.ConfirmedSpec = spec
			n.record.Sequence++
			n.record = must(n.record.Sign(n.identity))
		}
		w.spec.GenesisTime = 0
		for _, m := range w.everyone() {
			confirm(m, duty.ChainSpec{})
		}
		w.serve(w.initPool("early", w.records(w.everyone()...)))
		early := w.open("early")
		for _, m := range four {
			confirm(m, spec)
		}
		w.ok(early.UpdateRecords(w.records(four...)...))
		w.ok(early.SetWitnesses(ctx, four))
		w.ok(early.SetWitnesses(ctx, []id{1, 2, 5, 6}))
		if got, err := early.ChainSpec(); got != spec {
			w.Errorf("its chain spec is %+v: %v", got, err)
		}

		spec.GenesisTime++
		confirm(5, spec)
		w.ok(early.UpdateRecords(w.records(5)...))
		w.refused("confirm the chain spec", errorOf(early.ChainSpec()))
	})
}

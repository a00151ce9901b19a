package coordinator_test

import (
	"testing"
)

// Operator 5 is no witness and no member, so the command has only given it entries since it last asked it anything.
func TestProofsBeginBesideAnOperatorThatHasNoPartInTheImport(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		w.ok(w.pool.SetWitnesses(w.Context(), four))
		w.done(w.importTo(oneKey(), four...))
		if !w.pool.State().HasProofs {
			w.Error("all operators have answered and can read proofs, and the log has no proof")
		}
	})
}

package coordinator_test

import (
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// afterAProof logs a proof, and then has some operators run a build that cannot read it. A real one still answers.
func (w *world) afterAProof(outdated ...id) {
	w.ok(w.pool.SetWitnesses(w.Context(), four))
	w.done(w.importTo(oneKey(), four...))
	if !w.pool.State().HasProofs {
		w.Fatal("the log has no proof")
	}
	w.reopen(w.store()) // so that it calls them anew
	falsify(w, outdated, keyapi.Standing, func(_ id, _ keyapi.None, s *poollog.Standing) { s.ReadsProofs = false })
}

func TestOperatorsThatCannotReadTheLogAreNoWitnesses(t *testing.T) {
	inWorld(t, 7, func(w *world) {
		w.afterAProof(5, 6, 7)
		w.refused("op5, op6, op7 cannot read the pool's log", w.pool.SetWitnesses(w.Context(), seven))
		w.ok(w.pool.SetWitnesses(w.Context(), nil))
		if log := w.status().Log; !slices.Equal(log.Witnesses, four) || !slices.Equal(log.Outdated, seven[4:]) || !log.CanDecide {
			w.Errorf("the status is %+v", log)
		}
	})
}

func TestTheStatusCountsNoWitnessThatCannotReadTheLog(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.afterAProof(3, 4)
		if log := w.status().Log; log.CanDecide {
			w.Errorf("the status is %+v", log)
		}
	})
}

package coordinator_test

import (
	"fmt"
	"strings"
	"testing"
)

// Operator 5 has a seat by an entry that a takeover has dropped, and that nobody in reach knows.
// For an outcome with nothing in it, the command prints that the operator has no seat left.
func TestReplacingAnUnheardWitnessSaysThatItMayStillHaveSeats(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		w.importThatNobodyInReachKnows(oneKey())
		outcome, err := w.pool.Replace(w.Context(), 5)
		if said := fmt.Sprint(outcome, err); !strings.Contains(said, "takeover") {
			w.Errorf("operator 5 still holds a share, and the command says nothing of the takeover: %q", said)
		}
	})
}

func TestReplacingAWitnessOfATakeoverThatTheLogLacksSaysThatItMayStillHaveSeats(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		w.importUnderAnUnknownTakeover(oneKey())
		outcome, err := w.pool.Replace(w.Context(), 1)
		if said := fmt.Sprint(outcome, err); !strings.Contains(said, "takeover") {
			w.Errorf("operator 1 still holds a share, and the command says nothing of the takeover: %q", said)
		}
	})
}

package coordinator_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/lab/known"
)

// The dead member is a witness, and another witness restarts before the rule's time is up.
func TestAMenderReplacesADeadWitnessAfterAnotherHasRestarted(t *testing.T) {
	known.Bug(t, "M46", `it is with \[1 2 3 4\]`)
	underRule(t, four, func(w *world) {
		w.setRule(9)
		w.nodes[4].kill()
		w.nodes[1].restart()
		w.Log(w.runMender(6))
		w.isWith(1, 2, 3, 9)
	})
}

package coordinator_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/lab/known"
)

// The first pool's members are down, as they would be if it were lost for good.
func TestRiskSlashingGivesNoKeyASecondCommittee(t *testing.T) {
	known.Bug(t, "S1890", "8 operators of two pools have shares")
	withRival(t, func(r rivals) {
		r.done(r.importInto(r.Context(), r.pool))
		for _, m := range four {
			r.nodes[m].kill()
		}
		r.keys[0].StuckClaim = true
		_, _ = r.importInto(r.Context(), r.other) // a refusal would be right
		if dealt := r.dealt(); len(dealt) > len(four) {
			r.Errorf("%d operators of two pools have shares", len(dealt))
		}
	})
}

package sim

import (
	"testing"

	"github.com/splitkey/splitkey/internal/lab/known"
)

// On this seed a leader fails after its go-ahead. No contract excuses the block, so the judge must not.
func TestTheJudgeExcusesNoBlockThatWasLostWithItsLeader(t *testing.T) {
	t.Parallel()
	known.Bug(t, "J3", `the judge excused \d+ lost blocks`)
	if excused := Run(10_804_381_618, nil).Counts.Faults["block lost with its leader"]; excused > 0 {
		t.Errorf("the judge excused %d lost blocks", excused)
	}
}

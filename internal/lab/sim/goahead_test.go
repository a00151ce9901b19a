package sim

import (
	"testing"

	"github.com/splitkey/splitkey/internal/lab/known"
)

func TestALargeBlockOutlivesItsLeaderInTheSimulation(t *testing.T) {
	t.Parallel()
	known.Bug(t, "M4", `missed: validator \d+'s proposal`)
	reportViolations(t, Run(10_804_381_618, nil))
}

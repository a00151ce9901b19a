package sim

import (
	"testing"
)

func TestALargeBlockOutlivesItsLeaderInTheSimulation(t *testing.T) {
	t.Parallel()
	reportViolations(t, Run(10_804_381_618, nil))
}

package sim

import (
	"testing"

	"github.com/splitkey/splitkey/internal/lab/tier"
)

func TestALargeBlockOutlivesItsLeaderInTheSimulation(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	reportViolations(t, Run(10_804_381_618, nil))
}

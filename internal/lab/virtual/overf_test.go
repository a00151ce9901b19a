package virtual_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/lab/audit"
	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/lab/virtual"
)

// The two honest members have different heads, and the liars sign with each.
func TestTwoLiarsOfFourGetNoValidatorSlashed(t *testing.T) {
	t.Parallel()
	known.Bug(t, "S1886", `the chain has slashed \d+ validators`)
	const scenario = `
validators: 8
slots: 8
slots_per_epoch: 4
proposal_share: 1
events:
  - {at: 0, who: {ids: [1, 2]}, do: lie, how: equivocate}
  - {at: 0, who: {ids: [3]}, do: late_block, lag_ms: 5000}`
	options := virtual.Options{Scenario: scenario, Allow: []audit.Rule{audit.Liveness}}
	if report := virtual.Run(t, options, nil).Report; report.SlashedOnChain > 0 {
		t.Errorf("the chain has slashed %d validators", report.SlashedOnChain)
	}
}

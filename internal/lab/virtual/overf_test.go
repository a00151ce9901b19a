package virtual_test

import (
	"fmt"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/audit"
	"github.com/splitkey/splitkey/internal/lab/virtual"
)

// The edge of the assumption that at most f members lie. The honest members have different heads, and the liars sign with each.
func TestItTakesTwoLiarsOfFourToGetAValidatorSlashed(t *testing.T) {
	t.Parallel()
	const scenario = `
validators: 8
slots: 8
slots_per_epoch: 4
proposal_share: 1
events:
  - {at: 0, who: {ids: %s}, do: lie, how: equivocate}
  - {at: 0, who: {ids: [3]}, do: late_block, lag_ms: 5000}`
	for liars, slashes := range map[string]bool{"[1]": false, "[2]": false, "[1, 2]": true} {
		options := virtual.Options{Scenario: fmt.Sprintf(scenario, liars), Allow: []audit.Rule{audit.Liveness}}
		if report := virtual.Run(t, options, nil).Report; report.SlashedOnChain > 0 != slashes {
			t.Errorf("beside the liars %s, the chain has slashed %d validators", liars, report.SlashedOnChain)
		}
	}
}

package virtual_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/lab/audit"
	"github.com/splitkey/splitkey/internal/lab/virtual"
)

// laggingNodes has some operators' nodes import each block 2.5 slots late, on a chain of our own blocks.
func laggingNodes(who string) virtual.Options {
	return virtual.Options{Scenario: `
slots: 16
validators: 32
proposal_share: 1
own_blocks: true
events:
  - {at: 2, who: ` + who + `, do: late_block, lag_ms: 30000}`}
}

func TestNoBlockIsOrphanedForOneMembersLag(t *testing.T) {
	t.Parallel()
	if report := virtual.Run(t, laggingNodes("{ids: [2]}"), nil).Report; report.LandedProposals != 16 || report.OldParents != 0 {
		t.Errorf("%d of 16 blocks landed, and %d had an old parent", report.LandedProposals, report.OldParents)
	}
}

// From slot 2 on, the two blocks after each canonical one are built before any node has it.
func TestABlockOnAnOldParentIsOrphanedAndCountsAsLost(t *testing.T) {
	t.Parallel()
	options := laggingNodes("all")
	options.Allow = []audit.Rule{audit.Liveness}
	if report := virtual.Run(t, options, nil).Report; report.LandedProposals != 7 || report.OldParents != 9 || report.EmptySlots != 9 {
		t.Errorf("%d blocks landed, %d had an old parent, and %d slots are empty; want 7, 9 and 9",
			report.LandedProposals, report.OldParents, report.EmptySlots)
	}
}

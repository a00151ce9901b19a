package virtual_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/lab/virtual"
)

// The fourth member is dead, so nobody can regain a leaf, and every signature needs the member that stalls.
// The stall begins in one slot, and ends in the next.
func TestUnderIzarAStallBesideADeadMemberCostsOnlyItsOwnSlots(t *testing.T) {
	t.Parallel()
	const scenario = `{validators: 32, slots: 32, slot_ms: 3000, gloas_epoch: 0, heze_epoch: 0, izar_epoch: 0, proposal_share: 0.5,
  own_blocks: true, builder_share: 0.9, block_ms: [200, 600], build_ms: 100,
  events: [{at: 0, who: {ids: [4]}, do: kill}, {at: 10.7, for: 0.45, who: {ids: [1]}, do: pause}]}`
	virtual.Run(t, virtual.Options{Scenario: scenario, Allow: mayMissDuties}, func(n *virtual.Network) {
		n.ExpectAllLanded(12, 32)
		if start := n.Operator(1).Status().StartSlot; start != n.Slot(11) {
			n.T.Errorf("its last start was in slot %d", start)
		}
	})
}

func TestUnderIzarABlockLandsWhoseProposerIsDrawnInTheSlotBefore(t *testing.T) {
	t.Parallel()
	known.Bug(t, "M2320", `\d of \d blocks landed`)
	const scenario = "{validators: 8, slots: 7, gloas_epoch: 0, heze_epoch: 0, izar_epoch: 0, proposal_share: 1, events: [{at: 3.9, do: reshuffle}]}"
	result := virtual.Run(t, virtual.Options{Scenario: scenario, Allow: mayMissDuties}, nil)
	if r := result.Report; r.LandedProposals < r.Proposals {
		t.Errorf("%d of %d blocks landed", r.LandedProposals, r.Proposals)
	}
}

package virtual_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/lab/chain"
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

// The same member's notes would keep its leaves here too. But another process can have used those, so no block may follow.
func TestUnderIzarNoNotedLeafOutlastsASnapshotOrACut(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"are saved, and resumed with their clocks standing", withOwnNodes} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const scenario = `{validators: 8, slots: 20, slot_ms: 3000, gloas_epoch: 0, heze_epoch: 0, izar_epoch: 0, proposal_share: 0.5,
  events: [{at: 0, who: {ids: [4]}, do: kill}]}`
			signed := &partials{t: t, first: map[partialID]any{}}
			virtual.Run(t, virtual.Options{Scenario: scenario, Before: signed.attach, Allow: mayMissDuties}, func(n *virtual.Network) {
				n.RunTo(10.7)
				end := losses[name](n, n.Operators(1), 12.2)
				if n.RunTo(11.15); end != nil {
					end(n.Operator(1))
				}
				n.RunTo(20)
				var before, after chain.Tally
				for s, slot := range must(n.Lab.Stats(n.T.Context())).Slots {
					tally := &before
					if s > 13 || s == 13 && end != nil { // the cut ends a slot later
						tally = &after
					}
					tally.Owed, tally.Landed = tally.Owed+slot.Proposals.Owed, tally.Landed+slot.Proposals.Landed
				}
				if before.Landed == 0 || after.Owed == 0 || after.Landed > 0 {
					n.T.Errorf("the blocks before: %+v, and after: %+v", before, after)
				}
			})
		})
	}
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

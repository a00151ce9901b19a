package virtual_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/lab/virtual"
)

// The lanes are wide, so the first period's leaves are reserves from slot 32 on. Each pair's absences overlap, within one epoch.
// No key signs in the slot in which the second pair goes down: that lane's certificates would have ended.
func TestUnderIzarBlocksLandAfterTwoMembersWereDownTogether(t *testing.T) {
	t.Parallel()
	options := izarSeats(`slots: 56, proposal_share: 0.5, builder_share: 0.9, listed_builders: 2, events: [
{at: 36.2, for: 1.4, who: {ids: [1]}, do: kill}, {at: 37.1, for: 1.4, who: {ids: [2]}, do: kill},
{at: 45.2, for: 1.1, who: {ids: [3, 4]}, do: kill}]`)
	options.Allow = mayMissDuties
	virtual.Run(t, options, func(n *virtual.Network) {
		n.ExpectAllLanded(40, 45)
		n.ExpectAllLanded(48, 56)
	})
}

func TestUnderIzarAReserveServesAProposerThatIsDrawnInTheSlotBefore(t *testing.T) {
	t.Parallel()
	options := izarSeats("slots: 38, proposal_share: 1, events: [{at: 33.9, do: reshuffle}]")
	options.Allow = mayMissDuties
	if r := virtual.Run(t, options, nil).Report; r.LandedProposals < r.Proposals {
		t.Errorf("%d of %d blocks landed", r.LandedProposals, r.Proposals)
	}
}

// Members 1 and 2 sign with the liar while 3 is cut off, and then both lose their disks. So only the liar can tell of those
// uses, and it calls each leaf unused. The first period's leaves are reserves by then.
func TestUnderIzarALiarsWordsGiveBackNoUsedLeaf(t *testing.T) {
	t.Parallel()
	options := izarSeats(`slots: 52, proposal_share: 0.5, builder_share: 0.9, listed_builders: 2, spare_ceremonies: true, events: [
{at: 0, who: {ids: [4]}, do: lie, how: false_words}, {at: 4, for: 24, who: {ids: [3]}, do: isolate},
{at: 36.2, for: 1.1, who: {ids: [1, 2]}, do: kill, disk: empty}]`)
	options.Allow = mayMissDuties
	virtual.Run(t, options, func(n *virtual.Network) {
		n.ExpectAllLanded(44, 52)
	})
}

package virtual_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/keeper"
	"github.com/splitkey/splitkey/internal/node/operator"
)

// failOver has operator 1's worker away for 42 s. Meanwhile a copy of it runs into the next epoch, and is stopped.
func failOver(t *testing.T, fault, otherEvents string) {
	scenario := "{validators: 4, slots: 16, slots_per_epoch: 4, events: [{at: 6.2, for: 3.5, who: {ids: [1]}, only: worker, do: " +
		fault + "}, {at: 7, for: 2, who: {ids: [1]}, do: twin}, " + otherEvents + "]}"
	virtual.Run(t, virtual.Options{Scenario: scenario, Allow: mayMissDuties}, func(n *virtual.Network) {
		o := n.Operator(1)
		n.RunTo(11.5)
		if s := o.Status(); !s.Placed || s.StartSlot < n.Slot(9) || s.ProvenBy != "" {
			n.T.Errorf("a disk that lacks the copy's plans is proven by %q, in slot %d", s.ProvenBy, s.StartSlot)
		}
		o.KillWorker()
		n.RunTo(12.5)
		o.Start()
		n.RunTo(14.5)
		if s := o.Status(); s.ProvenBy != recovery.ByKeeper {
			n.T.Errorf("the next start is proven by %q", s.ProvenBy)
		}
	})
}

func TestOnePeerShowsThatACopyRanDuringAShortAbsence(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"pause", "kill"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			failOver(t, fault, "{at: 9.1, for: 0.2, who: {ids: [2, 3]}, do: kill}")
		})
	}
}

func TestAKeeperProvesNoStartAfterACopyThatNoPeerRemembers(t *testing.T) {
	t.Parallel()
	failOver(t, "kill", "{at: 9.1, for: 0.2, who: {ids: [2, 3, 4]}, do: kill}")
}

// The copy has planned slots 8 to 11. Operator 4 stays down, so operator 1 can adopt no plan for them.
func TestAWorkerThatWasAwayPlansNothingUntilItHasHeardItsPeers(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"pause", "kill"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			scenario := `{validators: 4, slots: 16, slots_per_epoch: 4, proposal_share: 0, events: [
				{at: 6.2, for: 3.5, who: {ids: [1]}, only: worker, do: ` + fault + `}, {at: 7, for: 2, who: {ids: [1]}, do: twin},
				{at: 9.1, for: 1.1, who: {ids: [2, 3]}, do: kill}, {at: 9.1, who: {ids: [4]}, do: kill}]}`
			virtual.Run(t, virtual.Options{Scenario: scenario, Allow: mayMissDuties}, func(n *virtual.Network) {
				n.ExpectNoneLanded(11, 12)
				n.ExpectAllLanded(12, 16)
			})
		})
	}
}

// Operator 4 is away while the copy runs. Beside a liar, its word would be enough for the worker to plan slot 8 again.
func TestACopyThatAMemberHasNotMetSignsNoVoteWhileTheFirstStampLasts(t *testing.T) {
	t.Parallel()
	const scenario = `{validators: 4, slots: 20, slots_per_epoch: 4, proposal_share: 0, events: [
		{at: 6.2, who: {ids: [1]}, only: worker, do: kill}, {at: 6.5, who: {ids: [4]}, do: kill}, {at: 7, for: 13, who: {ids: [1]}, do: twin}]}`
	virtual.Run(t, virtual.Options{Scenario: scenario, Allow: mayMissDuties}, func(n *virtual.Network) {
		n.ExpectNoneLanded(8, 14)
		n.ExpectAllLanded(15, 19)
	})
}

// Only operator 2 has met the copy, and is gone. Operator 3 stands for a liar, which could have met it and not say so.
func TestAKeeperProvesNoStartAfterACopyThatItsLinkedPeersHaveNotMet(t *testing.T) {
	t.Parallel()
	known.Bug(t, "S578", `lacks the copy's plans is proven by "keeper"`)
	failOver(t, "kill", "{at: 6.5, for: 2.6, who: {ids: [3, 4]}, do: kill}, {at: 9.1, who: {ids: [2]}, do: kill}")
}

// forgingLinks change each token that they send, so that it names another keeper.
type forgingLinks struct{ p2p.Links }

func (l forgingLinks) Send(to p2p.ID, frame []byte) {
	if len(frame) > 2 && frame[0] == keeper.TokenTag {
		frame[2]++
	}
	l.Links.Send(to, frame)
}

// withBareWord restarts the workers of some peers, which can then say that they have seen a twin, and cannot show it.
func withBareWord(n *virtual.Network, ids ...uint32) {
	for _, o := range n.Operators(ids...) {
		o.Seams = func(seams *operator.Seams) {
			open := seams.Links
			seams.Links = func(config p2p.Config, handler p2p.Handler) (p2p.Links, error) {
				links, err := open(config, handler)
				return forgingLinks{links}, err
			}
		}
		o.KillWorker()
		o.Start()
	}
}

package virtual_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/lab/virtual"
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
		o.Start()
		n.RunTo(14.5)
		if s := o.Status(); s.ProvenBy != recovery.ByKeeper {
			n.T.Errorf("the next start is proven by %q", s.ProvenBy)
		}
	})
}

func TestAKeeperProvesNoStartInAnEpochThatACopyCanHavePlanned(t *testing.T) {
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
func TestAWorkerThatWasAwayPlansNoEpochOfItsCopys(t *testing.T) {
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

// Operator 4 is dead, so each duty needs operator 1.
func TestACopyVotesAtOnceBesideADeadMember(t *testing.T) {
	t.Parallel()
	const scenario = `{validators: 4, slots: 20, slots_per_epoch: 4, proposal_share: 0, events: [
		{at: 6.2, who: {ids: [1]}, only: worker, do: kill}, {at: 6.5, who: {ids: [4]}, do: kill}, {at: 7, for: 13, who: {ids: [1]}, do: twin}]}`
	virtual.Run(t, virtual.Options{Scenario: scenario, Allow: mayMissDuties}, func(n *virtual.Network) { n.ExpectAllLanded(8, 19) })
}

// Epoch 2 begins with slot 8, and a slot lasts 12 s. A copy that is launched as an absence begins owns only the later epochs.
func TestAnAbsenceIsProvenOnlyInTheEpochInWhichTheWorkerWasLastHeard(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		at, slots float64
		ahead     time.Duration
		want      string
	}{
		"from 1.8 s before an epoch":     {at: 7.85, slots: 3},
		"from 0.1 s before it":           {at: 7.99, slots: 3},
		"by a clock that is ahead":       {at: 7.96, slots: 3, ahead: 900 * time.Millisecond},
		"from 0.1 s into it":             {at: 8.01, slots: 3, want: recovery.ByKeeper},
		"from then into the epoch after": {at: 8.01, slots: 4.5},
		"within one epoch":               {at: 8.5, slots: 3, want: recovery.ByKeeper},
		"1.8 s is no absence":            {at: 7.9, slots: 0.15, want: recovery.ByKeeper},
		"2.4 s is one":                   {at: 7.85, slots: 0.2},
	} {
		for _, fault := range []string{"pause", "kill"} {
			t.Run(name+"/"+fault, func(t *testing.T) {
				t.Parallel()
				scenario := fmt.Sprintf(`{validators: 4, slots: 14, slots_per_epoch: 4, events: [
					{at: 1.5, who: {ids: [1]}, do: clock, offset_ms: %d}, {at: %v, for: %v, who: {ids: [1]}, only: worker, do: %s}]}`,
					max(c.ahead.Milliseconds(), 1), c.at, c.slots, fault)
				virtual.Run(t, virtual.Options{Scenario: scenario}, func(n *virtual.Network) {
					n.RunTo(13.5)
					if s := n.Operator(1).Status(); s.StartSlot < n.Slot(int(c.at+c.slots)) || s.ProvenBy != c.want {
						n.T.Errorf("the start of slot %d is proven by %q, want %q", s.StartSlot, s.ProvenBy, c.want)
					}
				})
			})
		}
	}
}

// Only operator 2 has met the copy, and is gone. Operator 3 stands for a liar, which could have met it and not say so.
func TestAKeeperProvesNoStartAfterACopyThatItsLinkedPeersHaveNotMet(t *testing.T) {
	t.Parallel()
	failOver(t, "kill", "{at: 6.5, for: 2.6, who: {ids: [3, 4]}, do: kill}, {at: 9.1, who: {ids: [2]}, do: kill}")
}

// No copy has time for more than one slot in any of these, so none may cost more than that slot.
func TestSlowNodesSlowLinksAndBriefCutsAreNoAbsence(t *testing.T) {
	t.Parallel()
	const (
		dead = "{at: 1, do: no_finality}, {at: 0, who: {ids: [4]}, do: kill}, "
		izar = "gloas_epoch: 0, heze_epoch: 0, izar_epoch: 0, "
		blip = "{at: %v, for: 0.3, who: {ids: [1, 2]}, do: %s}, "
	)
	for name, c := range map[string]struct {
		keys, events string
		from         int
	}{
		"nodes that are slow as an epoch begins": {"", dead + "{at: 8, for: 0.9, who: {ids: [1, 2, 3]}, do: frozen_node, freeze_ms: 2300}", 8},
		"nodes that are always slow":             {"", dead + "{at: 4, who: {ids: [1, 2, 3]}, do: frozen_node, freeze_ms: 2300}", 4},
		"the same, among seven": {
			"operators: 7, committee_sizes: {7: 1}, ",
			dead + "{at: 0, who: {ids: [5]}, do: kill}, {at: 4, who: {ids: [1, 2, 3, 6, 7]}, do: frozen_node, freeze_ms: 2300}", 4,
		},
		"the same, under Izar":        {izar, dead + "{at: 4, who: {ids: [1, 2, 3]}, do: frozen_node, freeze_ms: 2300}", 4},
		"a round trip of 2.1 s":       {"proposal_share: 0, ", dead + "{at: 3.5, who: {ids: [1]}, do: slow, delay_ms: 2100}", 5},
		"two uplinks, over the edge":  {"", "{at: 1, do: no_finality}, " + fmt.Sprintf(blip+blip, 7.95, "isolate", 7.95, "beacon_down"), 9},
		"two members' links, in Izar": {izar + "proposal_share: 0.5, ", fmt.Sprintf(blip, 5.95, "isolate"), 7},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scenario := "{" + c.keys + "slots: 14, slots_per_epoch: 4, events: [" + c.events + "]}"
			virtual.Run(t, virtual.Options{Scenario: scenario}, func(n *virtual.Network) {
				n.ExpectAllLanded(c.from, 14)
			})
		})
	}
}

func TestALateContactUnderAClockThatIsAheadClosesNoLaterSlot(t *testing.T) {
	t.Parallel()
	const scenario = `{slots: 24, slots_per_epoch: 8, events: [{at: 0, who: {ids: [4]}, do: kill},
		{at: 3.5, for: 4, who: {ids: [1]}, do: clock, offset_ms: 3600000}, {at: 5.95, for: 0.3, who: {ids: [1]}, do: isolate}]}`
	virtual.Run(t, virtual.Options{Scenario: scenario, Allow: mayMissDuties}, func(n *virtual.Network) { n.ExpectAllLanded(16, 24) })
}

// No copy runs in any of these.
func TestALongerDelayAtAnEpochsStartCostsNoEpoch(t *testing.T) {
	t.Parallel()
	const dead = "{at: 0, who: {ids: [4]}, do: kill}, "
	for name, events := range map[string]string{
		"a slow start":   dead + "{at: 7, for: 1.5, who: {ids: [1]}, do: slow_disk, delay_ms: 1200}, {at: 7.7, for: 0.02, who: {ids: [1]}, do: kill}",
		"two cut off":    "{at: 6.5, for: 1.8, who: {ids: [1, 2]}, do: isolate}",
		"all nodes down": dead + "{at: 6.9, for: 1.3, who: {ids: [1, 2, 3]}, do: beacon_down}",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			known.Bug(t, "M3520", `\d+ of the \d+ duties of slots 11 to 15 landed`)
			scenario := "{slots: 16, slots_per_epoch: 8, slot_ms: 12000, ethereum_times: true, validators: 16, events: [" + events + "]}"
			virtual.Run(t, virtual.Options{Scenario: scenario, Allow: mayMissDuties}, func(n *virtual.Network) { n.ExpectAllLanded(11, 16) })
		})
	}
}

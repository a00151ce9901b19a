package virtual_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/operator"
)

const hopsOf100ms = `
validators: 32
slots: 32
proposal_share: 0
spare_ceremonies: true
network: {rtt_ms: [[200]]}
`

func TestTwoStepsSaveAHopBesideADeadMember(t *testing.T) {
	t.Parallel()
	const dead = hopsOf100ms + "events: [{at: 0, who: {ids: [4]}, do: kill}]"
	off := virtual.Run(t, virtual.Options{Scenario: dead}, nil)
	on := virtual.Run(t, virtual.Options{Scenario: "two_steps: true" + dead}, nil)
	if on.Report.Landed != 32 || *off.Report.Latency.P50-*on.Report.Latency.P50 < 90 {
		t.Errorf("with the setting on:\n%s\nand off:\n%s", on.Summary(), off.Summary())
	}
}

// The liar splits its marks, withholds them, and denies them in its reports.
func TestTwoStepsLandEveryDutyBesideALiarWhateverOneMembersSetting(t *testing.T) {
	t.Parallel()
	const lying = hopsOf100ms + `two_steps: true
events:
  - {at: 0, for: 15.99, who: {ids: [4]}, do: lie, how: withhold}
  - {at: 16, who: {ids: [4]}, do: lie, how: equivocate}`
	for _, setting := range []string{"on", "off"} {
		set := func(n *virtual.Network) { n.Operator(1).Configure(func(c *operator.Config) { c.TwoSteps = setting }) }
		if result := virtual.Run(t, virtual.Options{Scenario: lying, Before: set}, nil); result.Report.Landed != 32 {
			t.Error(setting, result.Summary())
		}
	}
}

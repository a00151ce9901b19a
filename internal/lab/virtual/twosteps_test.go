package virtual_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/operator"
)

// besideALiar has hops of 100 ms, and a liar that splits its marks, withholds them and denies them in its reports.
const besideALiar = `
validators: 32
slots: 32
proposal_share: 0
spare_ceremonies: true
network: {rtt_ms: [[200]]}
events:
  - {at: 0, for: 15.99, who: {ids: [4]}, do: lie, how: withhold}
  - {at: 16, who: {ids: [4]}, do: lie, how: equivocate}`

func TestTwoStepsSaveAHopBesideALiar(t *testing.T) {
	t.Parallel()
	off := virtual.Run(t, virtual.Options{Scenario: besideALiar}, nil)
	on := virtual.Run(t, virtual.Options{Scenario: "two_steps: true" + besideALiar}, nil)
	if on.Report.Landed != 32 || *off.Report.Latency.P50-*on.Report.Latency.P50 < 90 {
		t.Errorf("with the setting on:\n%s\nand off:\n%s", on.Summary(), off.Summary())
	}
}

func TestMembersThatDifferOnTwoStepsLandEveryDuty(t *testing.T) {
	t.Parallel()
	oneIsOff := func(n *virtual.Network) { n.Operator(1).Configure(func(c *operator.Config) { c.TwoSteps = "off" }) }
	result := virtual.Run(t, virtual.Options{Scenario: "two_steps: true" + besideALiar, Before: oneIsOff}, nil)
	if result.Report.Landed != 32 {
		t.Error(result.Summary())
	}
}

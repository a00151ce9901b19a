package virtual_test

import (
	"context"
	"flag"
	"fmt"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/deposits"
	"github.com/splitkey/splitkey/internal/pool/report"
)

var payloadSlots = flag.Int("payload-slots", 0,
	"run TestPayloadAttestationsLandWhereOwnViewsDiffer for so many slots, in all of its cases")

// latePayloads has the payloads come from 4 to 7.5 s into their slots. They are due at 6 s.
// Each node takes up to a second more to see one.
const latePayloads = `
validators: 32
gloas_epoch: 0
proposal_share: 0
payload_committee: 1
block_ms: [1333, 4000]
payload_ms: [3000, 4500]
payload_spread_ms: 1000
withheld_share: 0.03
empty_share: 0.03
network:
  rtt_ms: [[10, 90, 200], [90, 10, 160], [200, 160, 10]]
  jitter_ms: 5
operators: %[1]d
committee_sizes: {%[1]d: 1}
slots: %[2]d
events: %[3]s
`

func TestPayloadAttestationsLandWhereOwnViewsDiffer(t *testing.T) {
	t.Parallel()
	events := map[string]string{
		"calm":  "[]",
		"dead":  "[{at: 0, who: tolerated, do: kill}]",
		"liars": "[{at: 0, who: tolerated, do: lie, how: mixed}]",
	}
	run := func(size, slots int, faults string) {
		t.Run(fmt.Sprintf("%d/%s", size, faults), func(t *testing.T) {
			t.Parallel()
			scenario := fmt.Sprintf(latePayloads, size, slots, events[faults])
			report := virtual.Run(t, virtual.Options{Scenario: scenario}, nil).Report.Gloas
			votes := report.PayloadAttestations
			t.Logf("%d of %d landed, and %d would by own views", votes.LandedEligible, votes.Eligible, report.OwnViewLanded)
			if 100*votes.LandedEligible < 99*votes.Eligible {
				t.Error("under 99% landed")
			}
			if report.OwnViewLanded == votes.Eligible {
				t.Error("the members never differed")
			}
		})
	}
	if *payloadSlots == 0 {
		run(4, 32, "dead")
		return
	}
	for faults := range events {
		run(4, *payloadSlots, faults)
		run(7, *payloadSlots, faults)
	}
}

func TestAnExitOfFuluAndAnExitOfGloasBothHoldUnderGloas(t *testing.T) {
	t.Parallel()
	const scenario = "{slots: 16, slots_per_epoch: 8, gloas_epoch: 1, proposal_share: 0}"
	virtual.Run(t, virtual.Options{Scenario: scenario}, func(n *virtual.Network) {
		var exits []deposits.Exit
		for i, slot := range []float64{4, 9} {
			n.RunTo(slot)
			keys := n.Pool.Keys()[i : i+1]
			n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
				signed, outcome, err := p.SignExits(ctx, keys)
				exits = append(exits, signed...)
				return outcome, err
			})
		}
		if len(exits) != 2 || exits[0].Message.Epoch == exits[1].Message.Epoch {
			n.T.Fatalf("the exits are %+v", exits)
		}
		for _, exit := range exits {
			n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
				node := p.Beacon.(*beacon.Client)
				err := node.SubmitExit(ctx, exit.Message.Epoch, exit.Message.Index, exit.Signature)
				return new(report.Outcome), err
			})
		}
	})
}

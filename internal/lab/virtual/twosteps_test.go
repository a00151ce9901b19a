package virtual_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/operator"
)

// Two of the four members are on each continent, and a far hop takes 100 ms.
const twoContinents = `
validators: 32
slots: 32
proposal_share: 0
spare_ceremonies: true
network: {rtt_ms: [[2, 200], [200, 2]]}
`

func TestAnAttestationTakesTwoFarHopsBesideADeadMember(t *testing.T) {
	t.Parallel()
	const dead = twoContinents + "events: [{at: 0, who: {ids: [4]}, do: kill}]"
	if result := virtual.Run(t, virtual.Options{Scenario: dead}, nil); result.Report.Landed != 32 || *result.Report.Latency.P99 > 250 {
		t.Error(result.Summary())
	}
}

// The liar splits its marks, withholds them, and denies them in its reports.
const lyingAboutMarks = twoContinents + `events:
  - {at: 0, for: 15.99, who: {ids: [4]}, do: lie, how: withhold}
  - {at: 16, who: {ids: [4]}, do: lie, how: equivocate}
`

// In the second run only one honest node gets any block in time.
func TestMarksLandEveryDutyBesideALiar(t *testing.T) {
	t.Parallel()
	for _, lag := range []string{"", "  - {at: 2, who: {ids: [2, 3]}, do: late_block, lag_ms: 8000}"} {
		if result := virtual.Run(t, virtual.Options{Scenario: lyingAboutMarks + lag}, nil); result.Report.Landed != 32 {
			t.Error(lag, result.Summary())
		}
	}
}

// The liar has told member 1 alone that it runs the earlier program.
func TestMarksLandEveryDutyBesideALiarAndAMemberThatNeverMarks(t *testing.T) {
	t.Parallel()
	mislead := func(n *virtual.Network) {
		n.Operator(1).Seams = func(s *operator.Seams) {
			s.Machine = func(honest *engine.Engine, _ engine.Config) engine.Machine {
				honest.PredatesMarks = func(peer cluster.OperatorID) bool { return peer == 4 }
				return honest
			}
		}
	}
	if result := virtual.Run(t, virtual.Options{Scenario: lyingAboutMarks, Before: mislead}, nil); result.Report.Landed != 32 {
		t.Error(result.Summary())
	}
}

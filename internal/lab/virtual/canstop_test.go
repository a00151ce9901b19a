package virtual_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/tracker"
)

func TestAnOperatorKnowsWhenItCanStop(t *testing.T) {
	const epochs = "slots: 48\nslots_per_epoch: 16\nvalidators: 16\n"
	for name, c := range map[string]struct {
		keys    string
		at      float64
		absence time.Duration
		canStop bool
		says    string
	}{
		"too little seen": {"proposal_share: 0", 4.5, time.Minute, false, "not known whether 12 validators would go on"},
		"nothing is near": {"proposal_share: 0", 20.5, time.Minute, true, ""},
		"a proposal":      {"proposal_share: 1", 20.5, 20 * time.Second, false, "one member less. Wait 30s"},
		"an edge":         {"proposal_share: 0", 28.5, time.Minute, false, "its plans. Wait 1m6s"},
		"a long absence":  {"proposal_share: 0", 20.5, time.Hour, true, "no other member stops"},
		"sync duties":     {"proposal_share: 0\nsync_committee: 1", 20.5, time.Minute, true, "1 validator is in the sync"},
		"a dead peer": {
			"proposal_share: 0\n" + event("at: 1, who: {ids: [2]}, do: kill"), 4.5, time.Minute,
			false, "16 validators would stop without us. Wait for these peers: operator-2",
		},
	} {
		t.Run(name, func(t *testing.T) {
			virtual.Run(t, virtual.Options{Scenario: epochs + c.keys}, func(n *virtual.Network) {
				n.RunTo(c.at)
				advice, err := n.Operator(1).Monitor().CanStop(n.T.Context(), c.absence)
				said := strings.Join(slices.Concat(advice.Against, advice.Notes), "\n")
				if err != nil || advice.CanStop != c.canStop || !strings.Contains(said, c.says) {
					n.T.Errorf("want %v and %q; got %v, the error %v, and:\n%s", c.canStop, c.says, advice.CanStop, err, said)
				}
			})
		})
	}
}

func TestTwoDeadPeersAreNamedAsAbsentInEveryKindOfDuty(t *testing.T) {
	scenario := "slots: 8\nslots_per_epoch: 8\nvalidators: 16\naggregation: true\nsync_committee: 2\n" +
		event("at: 2, for: 4, who: {ids: [3, 4]}, do: kill")
	virtual.Run(t, virtual.Options{Scenario: scenario}, func(n *virtual.Network) {
		// Before slot 0 the chain keeps no sync messages, so a member that is drawn to aggregate them gets a 404.
		n.RunTo(0.5)
		earlier := n.Operator(1).Status().Total.Reasons
		n.RunTo(5.5)
		reasons := n.Operator(1).Status().Total.Reasons
		maps.DeleteFunc(reasons, func(reason tracker.Reason, count int) bool { return count == earlier[reason] })
		if len(reasons) != 1 || reasons[tracker.NoQuorum] == 0 {
			n.T.Errorf("the misses are put down to %v", reasons)
		}
		if log := n.Operator(1).Log(); !strings.Contains(log, "absent=operator-3,operator-4") {
			n.T.Errorf("the log does not name them:\n%s", log)
		}
	})
}

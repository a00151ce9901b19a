package virtual_test

import (
	"regexp"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/virtual"
)

func TestAnOperatorWhosePeersAreDeadBlamesNoBeaconNode(t *testing.T) {
	t.Parallel()
	const scenario = "{validators: 64, slots_per_epoch: 4, slots: 12, aggregation: true, sync_committee: 64}" // so that some are aggregators
	virtual.Run(t, virtual.Options{Scenario: scenario, Allow: mayMissDuties}, func(n *virtual.Network) {
		n.RunTo(5.9)
		for _, peer := range n.Operators(2, 3, 4) {
			peer.Kill()
		}
		n.RunTo(11.5)
		if line := regexp.MustCompile(`duties_missed_total{reason="beacon_node"} [1-9].*`).FindString(n.Operator(1).Metrics()); line != "" {
			n.T.Errorf("a healthy beacon node is blamed: %s", line)
		}
	})
}

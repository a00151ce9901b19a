package virtual_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/virtual"
)

// Three nodes of four hear each block only after the deadline, so the committee would vote for the head before.
func TestNodesWhoseGossipIsLateGetTheBlockFromAFellow(t *testing.T) {
	t.Parallel()
	for fork, keys := range map[string]string{
		"fulu": "blobs: 0,", "gloas": "gloas_epoch: 0,", "izar": "gloas_epoch: 0, heze_epoch: 0, izar_epoch: 0,",
	} {
		t.Run(fork, func(t *testing.T) {
			t.Parallel()
			text := `{` + keys + `validators: 8, slots: 8, slots_per_epoch: 4, proposal_share: 0,
				events: [{at: 2, for: 6, who: {ids: [2, 3, 4]}, do: late_gossip, lag_ms: 9000}]}`
			var dir string
			virtual.Run(t, virtual.Options{Scenario: text}, func(n *virtual.Network) {
				dir = n.Dir
				n.ExpectAllLanded(0, 8)
			})
			var handed int
			err := record.Imports.Each(dir, func(i record.Import) {
				if i.GossipMS-i.AtMS > 8500 {
					handed++
				}
			})
			if err != nil || handed != 3*6 {
				t.Errorf("%d of 18 blocks were imported within half a second: %v", handed, err)
			}
		})
	}
}

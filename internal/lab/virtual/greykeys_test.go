package virtual_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/sockets"
	"github.com/splitkey/splitkey/internal/lab/virtual"
)

// With every route of two members cut, no way round is left, whatever an operator tries.
func TestCutRoutesStopACommitteeUntilTheyAreMended(t *testing.T) {
	t.Parallel()
	const halves = `{slots: 16, slots_per_epoch: 8, events: [{at: 2.9, for: 3, who: {ids: [1, 2]}, do: cut, peers: {ids: [3, 4]}}]}`
	virtual.Run(t, virtual.Options{Scenario: halves}, func(n *virtual.Network) {
		n.ExpectAllLanded(0, 3)
		n.ExpectNoneLanded(3, 6)
		n.ExpectAllLanded(7, 16)
	})
}

func TestSlowAndFrozenNodesHoldRequests(t *testing.T) {
	t.Parallel()
	const nodes = `{slots: 8, slots_per_epoch: 8, events: [{at: 1, for: 1, who: {ids: [1]}, do: slow_node, delay_ms: 600},
		{at: 3, for: 2, who: {ids: [1]}, do: frozen_node, freeze_ms: 3500}]}`
	virtual.Run(t, virtual.Options{Scenario: nodes}, func(n *virtual.Network) {
		client := http.Client{Transport: sockets.Transport(n.Pool.Seams().Sockets)}
		for _, c := range []struct {
			at     float64
			wantMS int64
		}{{0.5, 0}, {1.5, 600}, {2.1, 0}, {3.125, 2000}, {3.5, 0}, {4, 3500}, {5, 0}} {
			n.RunTo(c.at)
			began := time.Now()
			answer, err := client.Get(n.Operator(1).Nodes[0].URL + "/eth/v1/node/health") //nolint:noctx // in virtual time
			if err != nil {
				n.T.Fatal(err)
			}
			_ = answer.Body.Close()
			if took := time.Since(began).Milliseconds(); took != c.wantMS {
				n.T.Errorf("at slot %v the node took %d ms, want %d", c.at, took, c.wantMS)
			}
		}
	})
}

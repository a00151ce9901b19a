package virtual_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/virtual"
)

func delaySyncStatus(delay time.Duration) virtual.Middleware {
	return virtual.On("/syncing", func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		time.Sleep(delay)
		next.ServeHTTP(w, r)
	})
}

// An operator makes such a reading before it signs a late block. The time is virtual.
func TestASlowFallbackHoldsUpNoSecondReading(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{Scenario: "{validators: 1, slots: 4}"}, func(n *virtual.Network) {
		n.Pool.AddSpare().Use(delaySyncStatus(400 * time.Millisecond))
		node, took := newIncomeReader(n).Node, time.Duration(0)
		for _, slot := range []float64{1, 2} {
			n.RunTo(slot)
			began := time.Now()
			if err := node.CheckSync(n.T.Context()); err != nil {
				n.T.Fatal(err)
			}
			took = max(took, time.Since(began))
		}
		if took > 20*time.Millisecond {
			n.T.Errorf("the word of sync took %v, though the first node gave it at once", took)
		}
	})
}

// Each slot begins 250 ms late, since the slow clock may be the right one. So each block is built 200 ms before it is due.
func TestASlowFallbackCostsNoLateBlock(t *testing.T) {
	t.Parallel()
	const scenario = "{validators: 1, slots: 8, proposal_share: 1, build_ms: 3550}"
	virtual.Run(t, virtual.Options{Scenario: scenario, Nodes: 2}, func(n *virtual.Network) {
		for _, o := range n.Operators(1, 2, 3, 4) {
			o.Nodes[1].Use(delaySyncStatus(400 * time.Millisecond))
		}
		n.ExpectAllLanded(0, 7)
	})
}

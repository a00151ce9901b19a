package virtual_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/lab/virtual"
)

// An operator makes such a reading before it signs a late block. The time is virtual.
func TestASlowFallbackHoldsUpNoSecondReading(t *testing.T) {
	t.Parallel()
	known.Bug(t, "M741", `the word of sync took`)
	virtual.Run(t, virtual.Options{Scenario: "{validators: 1, slots: 4}"}, func(n *virtual.Network) {
		n.Pool.AddSpare().Use(virtual.On("/syncing", func(w http.ResponseWriter, r *http.Request, next http.Handler) {
			time.Sleep(400 * time.Millisecond)
			next.ServeHTTP(w, r)
		}))
		node, took := newIncomeReader(n).Node, time.Duration(0)
		for _, slot := range []float64{1, 2} {
			n.RunTo(slot)
			began := time.Now()
			must(node.ReadClocks(n.T.Context()))
			took = time.Since(began)
		}
		if took > 20*time.Millisecond {
			n.T.Errorf("the word of sync took %v, though the first node gave it at once", took)
		}
	})
}

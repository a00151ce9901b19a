package virtual_test

import (
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/monitor"
	"github.com/splitkey/splitkey/internal/pool/watch"
)

// The nodes stay up and in sync, and fail only on one path, from slot 4 to slot 24.
func TestAnOperatorThatLandsNothingIsNotReady(t *testing.T) {
	t.Parallel()
	refuse := func(code int) func(http.ResponseWriter, *http.Request) {
		return func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "no", code) }
	}
	hang := func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }
	listNone := func(w http.ResponseWriter, _ *http.Request) {
		const root = "0x0000000000000000000000000000000000000000000000000000000000000000"
		_, _ = w.Write([]byte(`{"dependent_root":"` + root + `","execution_optimistic":false,"data":[]}`))
	}
	for name, c := range map[string]struct {
		who      []uint32
		path     string
		answer   func(http.ResponseWriter, *http.Request)
		problems string // any of them; a node that gives no vote names no source either, which shows after an epoch's first slot
	}{
		"no vote to sign":  {[]uint32{1}, "/attestation_data", refuse(http.StatusInternalServerError), "nothing_signed duties_unknown"},
		"no answer":        {[]uint32{1}, "/attestation_data", hang, "nothing_signed duties_unknown"},
		"no vote is taken": {[]uint32{1, 2, 3, 4}, "/pool/attestations", refuse(http.StatusForbidden), "nothing_signed"},
		"no attesters":     {[]uint32{1, 2, 3, 4}, "/duties/attester", listNone, "duties_unknown"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const scenario = "{slots: 36, slots_per_epoch: 4, validators: 4, proposal_share: 0}"
			virtual.Run(t, virtual.Options{Scenario: scenario, Allow: mayMissDuties}, func(n *virtual.Network) {
				var mended atomic.Bool
				n.RunTo(3.9)
				for _, o := range n.Operators(c.who...) {
					o.Nodes[0].Use(virtual.On(c.path, func(w http.ResponseWriter, r *http.Request, next http.Handler) {
						if mended.Load() {
							next.ServeHTTP(w, r)
						} else {
							c.answer(w, r)
						}
					}))
				}
				for at := 16.8; at < 23; at++ {
					n.RunTo(at)
					for _, o := range n.Operators(c.who...) {
						status := o.Status()
						if !slices.ContainsFunc(status.Problems, func(p monitor.Concern) bool { return strings.Contains(c.problems, string(p.Name)) }) {
							n.T.Errorf("in slot %v operator %d says %q: %q", at, o.ID, status.Verdict, status.ConcernLines())
						}
					}
				}
				pool, node := n.Pool.Onlooker()
				defer func() { _ = pool.Close() }()
				report := must(watch.Look(n.T.Context(), must(watch.ReadRoster(n.T.Context(), pool)), node, time.Second))
				if able, _ := report.CanSign(); (able > 0) != (len(c.who) == 1) {
					n.T.Errorf("pool status: %q, and %d validators can sign", report.Headline, able)
				}

				n.RunTo(23.9)
				mended.Store(true)
				n.RunTo(35.8)
				for _, o := range n.Operators() {
					if status := o.Status(); !status.Ready {
						n.T.Errorf("with its node fixed, operator %d says %q", o.ID, status.ConcernLines())
					}
				}
			})
		})
	}
}

package virtual_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// One validator proposes in every slot, and each build takes a twelfth of one.
func TestANodeHearsANewFeeRecipientAsSoonAsTheOldOnesLastBlockIsBuilt(t *testing.T) {
	t.Parallel()
	const scenario = "{validators: 1, slots: 16, slots_per_epoch: 2, proposal_share: 1, preparation: true, build_ms: 1000}"
	virtual.Run(t, virtual.Options{Scenario: scenario}, func(n *virtual.Network) {
		var told atomic.Bool
		n.Operator(1).Nodes[0].Use(virtual.On("prepare_beacon_proposer", func(w http.ResponseWriter, r *http.Request, next http.Handler) {
			body := must(io.ReadAll(r.Body))
			told.Store(bytes.Contains(bytes.ToLower(body), []byte("0xfee5")))
			r.Body = io.NopCloser(bytes.NewReader(body))
			next.ServeHTTP(w, r)
		}))
		var from duty.Epoch
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (_ *report.Outcome, err error) {
			from, err = p.SetPolicy(ctx, 0, func(policy *manifest.Policy) { policy.FeeRecipient = duty.Address{0xfe, 0xe5} })
			return nil, err
		})
		for i, into := range []float64{0.07, 0.1} {
			n.RunTo(float64(n.StartOf(from)-1) + into)
			if isBuilt := i == 1; told.Load() != isBuilt {
				n.T.Errorf("%v into the last slot, the node has the new fee recipient: %v", into, told.Load())
			}
		}
		n.ExpectAllLanded(0, 15)
	})
}

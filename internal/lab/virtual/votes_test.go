package virtual_test

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/tracker"
)

func countRequests(path string, requests *atomic.Int32) virtual.Middleware {
	return virtual.On(path, func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		requests.Add(1)
		next.ServeHTTP(w, r)
	})
}

// Each slot has one attester. In the second epoch, the first block and one other come too late for the votes.
// The votes then name the block before, which in an epoch's first slot is the wrong target too.
func TestAnOperatorCountsItsRightVotesAsTheChainLaterShows(t *testing.T) {
	t.Parallel()
	options := virtual.Options{Scenario: `
validators: 32
slots: 48
proposal_share: 0
events:
  - {at: 32, for: 1, who: {ids: [1, 2, 3, 4]}, do: late_block, lag_ms: 7000}
  - {at: 36, for: 1, who: {ids: [1, 2, 3, 4]}, do: late_block, lag_ms: 7000}`}
	virtual.Run(t, options, func(n *virtual.Network) {
		o := n.Operator(1)
		var headers, data atomic.Int32
		o.Nodes[0].Use(countRequests("/headers/", &headers))
		o.Nodes[0].Use(countRequests("attestation_data", &data))
		n.RunTo(47.95)

		votes := o.Status().OnChain.Votes
		want := tracker.Votes{Judged: votes.Judged, RightHead: votes.Judged - 2, RightTarget: votes.Judged - 1}
		if votes != want || votes.Judged < 42 {
			n.T.Errorf("the votes are %+v, want %+v with at least 42 judged", votes, want)
		}
		if headers.Load() > 48 || data.Load() > 48 {
			n.T.Errorf("48 slots took %d requests for headers, and %d for data", headers.Load(), data.Load())
		}
	})
}

func TestAProposalThatTheChainLacksIsCounted(t *testing.T) {
	t.Parallel()
	options := virtual.Options{Scenario: `
slots: 20
proposal_share: 1
own_blocks: true
events:
  - {at: 4.9, for: 3, who: {ids: [3, 4]}, do: partition}`}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(19.95)
		o := n.Operator(1)
		if got := o.Status().OnChain.Proposals; got.Missed != 3 || got.Included < 11 {
			n.T.Errorf("three proposals were missed, and the status has %+v", got)
		}
		if !strings.Contains(o.Metrics(), `splitkey_proposals_total{outcome="missed"} 3`) {
			n.T.Error("the metrics do not count them")
		}
		if !strings.Contains(o.Log(), "the chain has no block") {
			n.T.Error("the log does not tell of them")
		}
	})
}

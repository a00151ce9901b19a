package beacon

import (
	"net/http"
	"testing"

	"github.com/attestantio/go-eth2-client/spec/gloas"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// blockJudge is a node that answers each block with one status.
type blockJudge struct {
	http.RoundTripper
	status int
}

func (j blockJudge) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path != "/eth/v2/beacon/blocks" {
		return j.RoundTripper.RoundTrip(r)
	}
	return &http.Response{StatusCode: j.status, Body: http.NoBody}, nil
}

func TestABlockThatIsNotImportedCountsAsRefused(t *testing.T) {
	bid := &gloas.SignedExecutionPayloadBid{Message: new(gloas.ExecutionPayloadBid)}
	block := ok(duty.NewBidBlock(&gloas.BeaconBlock{Body: &gloas.BeaconBlockBody{SignedExecutionPayloadBid: bid}}))
	for status, want := range map[int]struct{ fails, refused bool }{
		http.StatusOK:                 {false, false},
		http.StatusAccepted:           {false, true},
		http.StatusBadRequest:         {true, true},
		http.StatusServiceUnavailable: {true, false},
	} {
		several(t, 1, func(r *rig) {
			r.client.nodes()[0].http.Transport = blockJudge{r.fakeNode, status}
			d := duty.Duty{Kind: duty.KindProposal, Slot: 1}
			err := r.client.Submit(r.t.Context(), []duty.Signed{{Duty: d, Value: block}})
			if refused := r.client.Refused(d); (err != nil) != want.fails || refused != want.refused {
				r.t.Errorf("status %d: refused is %v, and the error %v", status, refused, err)
			}
			if d.Slot++; r.client.Refused(d) {
				r.t.Errorf("status %d: the next block counts as refused", status)
			}
		})
	}
}

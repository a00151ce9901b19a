package beacon

import (
	"io"
	"net/http"
	"strings"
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

// listJudge is a node that refuses each list of attestations with one text.
type listJudge struct {
	http.RoundTripper
	text string
}

func (j listJudge) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path != "/eth/v2/beacon/pool/attestations" {
		return j.RoundTripper.RoundTrip(r)
	}
	return &http.Response{StatusCode: http.StatusBadRequest, Body: io.NopCloser(strings.NewReader(j.text))}, nil
}

func TestOnlyTheItemsThatANodeNamesCountAsRefused(t *testing.T) {
	for text, want := range map[string][3]bool{
		`{"code":400,"failures":[{"index":1,"message":"no"}]}`: {false, true, false},
		`{"failures":[{"index":"0"},{"index":"2"}]}`:           {true, false, true},
		`{"failures":[{"index":1},{"index":3}]}`:               {true, true, true},
		`{"failures":[{"message":"no"}]}`:                      {true, true, true},
		`{"failures":[]}`:                                      {true, true, true},
		`{"failures":[{"index":1},{"ind`:                       {true, true, true},
	} {
		several(t, 1, func(r *rig) {
			r.client.nodes()[0].http.Transport = listJudge{r.fakeNode, text}
			vote := duty.Signed{Duty: duty.Duty{Kind: duty.KindAttestation}, Value: duty.Attestation{}}
			err := r.client.Submit(r.t.Context(), []duty.Signed{vote, vote, vote})
			for i, refused := range want {
				if got := ErrorFor(err, i); (got != nil) != refused {
					r.t.Errorf("%s: item %d has the error %v", text, i, got)
				}
			}
		})
	}
}

func TestALongListOfFailuresIsReadToItsEnd(t *testing.T) {
	const items = 200
	text := `{"failures":[` + strings.Repeat(`{"index":1,"message":"`+strings.Repeat("no ", 50)+`"},`, items-2) + `{"index":2}]}`
	several(t, 1, func(r *rig) {
		r.client.nodes()[0].http.Transport = listJudge{r.fakeNode, text}
		votes := make([]duty.Signed, items)
		for i := range votes {
			votes[i] = duty.Signed{Duty: duty.Duty{Kind: duty.KindAttestation}, Value: duty.Attestation{}}
		}
		if err := r.client.Submit(r.t.Context(), votes); ErrorFor(err, 0) != nil || ErrorFor(err, 2) == nil {
			r.t.Errorf("the first item has the error %.100v, and the third %.100v", ErrorFor(err, 0), ErrorFor(err, 2))
		}
	})
}

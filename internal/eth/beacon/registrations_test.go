package beacon

import (
	"bytes"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// pickyRelay is a node whose relay refuses any list of registrations that has a gas limit of 1.
type pickyRelay struct{ http.RoundTripper }

func (p pickyRelay) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path != "/eth/v1/validator/register_validator" {
		return p.RoundTripper.RoundTrip(r)
	}
	answer := &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}
	if bytes.Contains(ok(io.ReadAll(r.Body)), []byte(`"gas_limit":"1"`)) {
		answer.StatusCode = http.StatusBadRequest
	}
	return answer, nil
}

func TestOnePoolsGasLimitSpoilsNoOtherPoolsRegistration(t *testing.T) {
	several(t, 1, func(r *rig) {
		r.client.nodes()[0].http.Transport = pickyRelay{r.fakeNode}
		var done []duty.Signed
		for _, limit := range []uint64{60_000_000, 1, 60_000_000} {
			done = append(done, duty.Signed{Duty: duty.Duty{Kind: duty.KindRegistration}, Message: duty.Registration{GasLimit: limit}})
		}
		err := r.client.Submit(r.t.Context(), done)
		if ErrorFor(err, 0) != nil || ErrorFor(err, 1) == nil || ErrorFor(err, 2) != nil {
			r.t.Errorf("want only the second registration refused: %v", err)
		}
	})
}

// blockAsks is a node that notes whether the last request for a block would have taken a builder's.
type blockAsks struct {
	http.RoundTripper
	takesBuilders *bool
}

func (b blockAsks) RoundTrip(r *http.Request) (*http.Response, error) {
	if !strings.HasPrefix(r.URL.Path, "/eth/v3/validator/blocks/") {
		return b.RoundTripper.RoundTrip(r)
	}
	*b.takesBuilders = !r.URL.Query().Has("builder_boost_factor")
	return &http.Response{StatusCode: http.StatusInternalServerError, Body: http.NoBody}, nil
}

func TestNoBuilderIsAskedUntilItCanKnowTheNewFeeRecipient(t *testing.T) {
	several(t, 1, func(r *rig) {
		var takesBuilders bool
		r.client.nodes()[0].http.Transport = blockAsks{pickyRelay{r.fakeNode}, &takesBuilders}
		chain := ok(r.client.Chain(r.t.Context()))
		former, present := duty.Address{1}, duty.Address{2}
		register := func(epoch duty.Epoch, recipient duty.Address, gasLimit uint64) {
			_ = r.client.Submit(r.t.Context(), []duty.Signed{{
				Duty:    duty.Duty{Kind: duty.KindRegistration, Slot: chain.FirstSlot(epoch), Validator: 7},
				Message: duty.Registration{FeeRecipient: recipient, GasLimit: gasLimit},
			}})
		}
		expect := func(epoch, since duty.Epoch, want bool) {
			r.t.Helper()
			takesBuilders = !want
			d := duty.Duty{Kind: duty.KindProposal, Slot: chain.FirstSlot(epoch), Validator: 7}
			config := duty.ProposerConfig{FeeRecipient: present, Builder: true, Since: since}
			_, _ = r.client.Fetch(r.t.Context(), chain.NewQuery(d, config, tbls.Signature{}, duty.Root{}))
			if takesBuilders != want {
				r.t.Errorf("in epoch %d a builder's block is taken: %v", epoch, takesBuilders)
			}
		}
		expect(1, 0, true) // the policy has never changed
		expect(4, 2, false)
		register(1, former, 60_000_000)
		register(2, present, 1) // which the relay refuses
		expect(4, 2, false)
		register(4, present, 60_000_000)
		expect(5, 2, false)
		register(5, present, 60_000_000)
		expect(6, 2, true)
		for epoch := duty.Epoch(6); epoch < 12; epoch++ {
			register(epoch, present, 60_000_000)
			expect(epoch, 2, true)
		}
		expect(16, 14, false) // the recipient was another in between, and other nodes have told the relay so
	})
}

func TestASilentRelayDoesNotMakeItsNodeUnusable(t *testing.T) {
	several(t, 1, func(r *rig) {
		ok(r.client.Chain(r.t.Context()))
		ok(r.client.ReadClocks(r.t.Context()))
		r.hung = func(path string) bool { return strings.Contains(path, "register_validator") }
		done := []duty.Signed{{Duty: duty.Duty{Kind: duty.KindRegistration}, Message: duty.Registration{}}}
		if r.client.Submit(r.t.Context(), done) == nil {
			t.Error("the registration was taken")
		}
		r.expectProblem("")
	})
}

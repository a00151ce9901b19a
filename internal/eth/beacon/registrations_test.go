package beacon

import (
	"bytes"
	"io"
	"net/http"
	"testing"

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

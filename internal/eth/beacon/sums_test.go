package beacon

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// slowStates is a node that takes long to list a state's committees, and is otherwise well.
type slowStates struct{ http.RoundTripper }

func (s slowStates) RoundTrip(r *http.Request) (*http.Response, error) {
	if !strings.HasSuffix(r.URL.Path, "committees") {
		return s.RoundTripper.RoundTrip(r)
	}
	<-r.Context().Done()
	return nil, r.Context().Err()
}

// Any leader can have us check a sum. That must not change whose word we go by, nor show the node as failing.
func TestASlowCheckOfASumIsNotHeldAgainstTheNode(t *testing.T) {
	several(t, 2, func(r *rig) {
		first := r.client.nodes()[0]
		first.http.Transport = slowStates{first.http.Transport}
		ctx, cancel := context.WithTimeout(r.t.Context(), 500*time.Millisecond)
		defer cancel()
		err := r.client.CheckSum(ctx, duty.Sum{Message: duty.Attestation{}, Length: 1})
		if err == nil || errors.Is(err, duty.ErrFalseSum) {
			r.t.Errorf("the check ended with %v, want it undone", err)
		}
		time.Sleep(time.Millisecond)
		if problem := first.snapshot().problem; problem != nil {
			r.t.Errorf("the first node has the problem %q", problem)
		}
	})
}

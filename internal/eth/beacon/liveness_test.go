package beacon

import (
	"errors"
	"io"
	"maps"
	"net/http"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

var tekusRefusal = &refusal{http.StatusBadRequest, []byte("Validator liveness tracking is not enabled on this beacon node, cannot service request")}

func TestRefusedLivenessNamesTheFlag(t *testing.T) {
	for name, test := range map[string]struct {
		answer  *refusal
		refused bool
	}{
		"Teku":             {tekusRefusal, true},
		"Grandine":         {&refusal{http.StatusInternalServerError, []byte("liveness tracking not enabled")}, true},
		"a provider":       {&refusal{http.StatusNotFound, nil}, true},
		"another epoch":    {&refusal{http.StatusBadRequest, []byte("cannot check liveness for a future epoch")}, false},
		"a node that woke": {&refusal{http.StatusServiceUnavailable, nil}, false},
	} {
		several(t, 1, func(r *rig) {
			r.liveness = test.answer
			_, err := r.client.Liveness(r.t.Context(), 0, []duty.ValidatorIndex{1})
			if err == nil || errors.Is(err, ErrNoLiveness) != test.refused || r.client.Health()[0].NoLiveness != test.refused ||
				strings.Contains(err.Error(), "--beacon-liveness-tracking-enabled") != test.refused {
				t.Errorf("%s: %v, %+v", name, err, r.client.Health())
			}
		})
	}
}

func TestSpareAnswersLiveness(t *testing.T) {
	several(t, 2, func(r *rig) {
		r.liveness = tekusRefusal
		r.follow()
		r.at(1.2, func() {})
		if live, err := r.client.Liveness(r.t.Context(), 0, []duty.ValidatorIndex{1}); err != nil || !live[1] || r.client.NoLiveness() {
			t.Errorf("got %v, %v", live, err)
		}
		r.expectAttester(1.3, 0, 0) // the refusal does not cost the first node its place
	})
}

func TestRefusedLivenessIsKnownBeforeAnyImport(t *testing.T) {
	several(t, 1, func(r *rig) {
		r.liveness = tekusRefusal
		r.follow()
		r.at(0.5, func() {})
		if !r.client.NoLiveness() {
			t.Error("the refusal is not known")
		}
		r.at(reviewSlots+2, func() {
			if r.liveness = nil; strings.Count(r.notices, "--beacon-liveness-tracking-enabled") != 1 || r.troubles != 0 {
				t.Errorf("%d troubles, and the notices %q", r.troubles, r.notices)
			}
			r.dead = true // it is restarted with the flag
		})
		r.at(reviewSlots+4, func() { r.dead = false })
		r.at(reviewSlots+5, func() {})
		if r.client.NoLiveness() {
			t.Error("the refusal is not forgotten")
		}
	})
}

// The fake nodes say that validator 0 is not live, and that validator 1 is.
func TestOnlyANodeWithALaterBlockCallsAValidatorQuiet(t *testing.T) {
	for name, c := range map[string]struct {
		stuck []int
		want  map[duty.ValidatorIndex]bool
	}{
		"no node is stuck":        {nil, map[duty.ValidatorIndex]bool{0: false, 1: true}},
		"the first node is stuck": {[]int{0}, map[duty.ValidatorIndex]bool{0: false, 1: true}},
		"both are stuck":          {[]int{0, 1}, map[duty.ValidatorIndex]bool{1: true}},
	} {
		several(t, 2, func(r *rig) {
			next := uint64(ok(r.client.Chain(r.t.Context())).FirstSlot(1))
			for _, rank := range c.stuck {
				r.nodes[rank].empty = map[uint64]bool{next: true, next + 1: true}
			}
			r.at(float64(next)+1.5, func() {})
			live, err := r.client.Liveness(r.t.Context(), 0, []duty.ValidatorIndex{0, 1})
			if err != nil || !maps.Equal(live, c.want) {
				t.Errorf("%s: got %v, %v", name, live, err)
			}
		})
	}
}

// quietNode sees nobody at work.
type quietNode struct{ http.RoundTripper }

func (q quietNode) RoundTrip(r *http.Request) (*http.Response, error) {
	if !strings.Contains(r.URL.Path, "liveness") {
		return q.RoundTripper.RoundTrip(r)
	}
	body := strings.NewReader(`{"data":[{"index":"1","is_live":false}]}`)
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(body)}, nil
}

func TestASpareCannotCallAKeyLiveWhileTheFirstNodeIsHealthy(t *testing.T) {
	several(t, 2, func(r *rig) {
		r.client.nodes()[0].http.Transport = quietNode{r.nodes[0]}
		next := uint64(ok(r.client.Chain(r.t.Context())).FirstSlot(1))
		r.nodes[0].empty = map[uint64]bool{next: true}
		r.at(float64(next)+0.5, func() {})
		if ok(r.client.Liveness(r.t.Context(), 0, []duty.ValidatorIndex{1}))[1] {
			t.Error("the fallback's word has made the key live")
		}
	})
}

func TestAKeyThatOnlyASpareCallsLiveIsNeverQuietByItsWord(t *testing.T) {
	several(t, 2, func(r *rig) {
		r.client.nodes()[0].http.Transport = quietNode{r.nodes[0]}
		next := uint64(ok(r.client.Chain(r.t.Context())).FirstSlot(1))
		r.nodes[0].empty = map[uint64]bool{}
		for lacking := range uint64(stuckSlots) {
			r.nodes[0].empty[next+lacking] = true
		}
		for lacking := range uint64(stuckSlots) {
			r.at(float64(next+lacking)+0.5, func() {})
			isLive, told := ok(r.client.Liveness(r.t.Context(), 0, []duty.ValidatorIndex{1}))[1]
			if isStuck := lacking+1 == stuckSlots; isLive != isStuck || told != isStuck {
				t.Errorf("the first node lacks %d blocks: live %v, told %v", lacking+1, isLive, told)
			}
		}
	})
}

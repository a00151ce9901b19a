package beacon

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

func manyValidators(count int) *validatorSet {
	validators := make([]FollowedValidator, count)
	for i := range validators {
		validators[i].Index = duty.ValidatorIndex(i)
	}
	return newValidatorSet(validators)
}

// listingNode gives each validator that is asked for a duty. Its dependent root changes after so many requests.
type listingNode struct {
	http.RoundTripper
	requests, reorgAfter int
}

func (n *listingNode) RoundTrip(request *http.Request) (*http.Response, error) {
	if !strings.Contains(request.URL.Path, "/duties/attester/") {
		return n.RoundTripper.RoundTrip(request)
	}
	var asked, entries []string
	if err := json.NewDecoder(request.Body).Decode(&asked); err != nil {
		return nil, err
	}
	for _, index := range asked {
		entries = append(entries, dutyJSON(0, ok(strconv.ParseUint(index, 10, 64)), 0))
	}
	root := duty.Root{byte(n.requests / n.reorgAfter)}
	n.requests++
	body := fmt.Sprintf(`{"dependent_root":"%v","data":[%s]}`, root, strings.Join(entries, ","))
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(body))}, nil
}

func TestALongListComesInPartsOfOneChain(t *testing.T) {
	several(t, 1, func(r *rig) {
		n := r.client.nodes()[0]
		lister := &listingNode{RoundTripper: n.http.Transport, reorgAfter: 3}
		n.http.Transport = lister
		source := dutySource{r.client, ok(r.client.Chain(r.t.Context())), manyValidators(indicesAtOnce + 1)}
		list, err := source.fetch(r.t.Context(), listID{duty.KindAttestation, 0}, testSlot)
		if err != nil || len(list.duties) != indicesAtOnce+1 || lister.requests != 2 {
			r.t.Errorf("%d duties in %d requests: %v", len(list.duties), lister.requests, err)
		}
		if _, err := source.fetch(r.t.Context(), listID{duty.KindAttestation, 0}, testSlot); err == nil {
			r.t.Error("a list was made of parts from two chains")
		}
	})
}

func TestEveryDoubtGetsItsTurn(t *testing.T) {
	const count = 2*idsAtOnce + 1
	d := doubts{raised: make(chan struct{}, 1)}
	set := manyValidators(count)
	lookedUp := map[duty.ValidatorIndex]bool{}
	for range 3 {
		d.hear(set, dutyList{}, nil)
		_, indices, _ := d.inTurn()
		for _, index := range indices[:idsAtOnce] {
			lookedUp[index] = true
		}
	}
	if len(lookedUp) != count {
		t.Errorf("three turns reached %d of %d validators", len(lookedUp), count)
	}
}

package beacon

import (
	"net/http"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
)

// unfinalised is a node whose finalised state still shows the validator as active.
type unfinalised struct{ *fakeNode }

func (n unfinalised) RoundTrip(request *http.Request) (*http.Response, error) {
	if strings.Contains(request.URL.Path, "/finalized/") {
		n.status = ongoing
		defer func() { n.status = withdrawalDone }()
	}
	return n.fakeNode.RoundTrip(request)
}

func TestAWithdrawalCountsOnlyOnceEveryNodeHasFinalisedIt(t *testing.T) {
	for name, c := range map[string]struct {
		spoil     func(*rig)
		withdrawn bool
	}{
		"all agree":             {func(*rig) {}, true},
		"the first denies it":   {spoil: func(r *rig) { r.nodes[0].status = ongoing }},
		"a fallback denies it":  {spoil: func(r *rig) { r.nodes[1].status = "withdrawal_possible" }},
		"a fallback is down":    {spoil: func(r *rig) { r.nodes[1].dead = true }},
		"a fallback is syncing": {spoil: func(r *rig) { r.nodes[1].syncing = true }},
		"it is not final":       {spoil: func(r *rig) { r.client.nodes()[1].http.Transport = unfinalised{r.nodes[1]} }},
	} {
		several(t, 2, func(r *rig) {
			for _, n := range r.nodes {
				n.status = withdrawalDone
			}
			c.spoil(r)
			keys, _ := r.client.Withdrawn(r.t.Context(), []tbls.PublicKey{{1}})
			if (len(keys) == 1) != c.withdrawn {
				r.t.Errorf("%s: got %v", name, keys)
			}
		})
	}
}

package virtual_test

import (
	"fmt"
	"maps"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/virtual"
)

// expectVotesOnNimbus runs four slots whose blocks come at 1 s, and whose payloads come so many ms later.
func expectVotesOnNimbus(t *testing.T, payloadMS int, want map[string]int, habits ...virtual.Middleware) {
	t.Parallel()
	const scenario = `{validators: 32, operators: 4, committee_sizes: {4: 1}, slots: 4, gloas_epoch: 0, proposal_share: 0,
payload_committee: 1, ethereum_times: true, block_ms: [1000, 1000], payload_ms: [%[1]d, %[1]d], dialects: [nimbus]}`
	var sent func() map[string]int
	options := virtual.Options{Scenario: fmt.Sprintf(scenario, payloadMS), Before: func(n *virtual.Network) {
		sent = votesSent(n)
		for _, o := range n.Operators() {
			for _, habit := range habits {
				o.Nodes[0].Use(habit)
			}
		}
	}}
	if len(want) == 0 || want["present=true,blobs=false"] > 0 { // the audit does not know what the habits keep back
		options.Allow = mayMissDuties
	}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(4)
		if !maps.Equal(sent(), want) {
			n.T.Errorf("the votes are %v, want %v", sent(), want)
		}
	})
}

// Each payload comes at 7 s, a second late. Nimbus calls it present from then on.
func TestACommitteeOnNimbusVotesALatePayloadAbsent(t *testing.T) {
	expectVotesOnNimbus(t, 6000, map[string]int{"present=false,blobs=true": 4})
}

// Each envelope comes at 2 s, and its blobs at 7 s. Nimbus calls the payload absent until then.
func TestACommitteeOnNimbusVotesATimelyPayloadWithLateBlobsPresent(t *testing.T) {
	expectVotesOnNimbus(t, 1000, map[string]int{"present=true,blobs=true": 4}, importsAfter(time.Second))
}

func TestACommitteeOnNimbusVotesATimelyPayloadWithNoBlobsPresent(t *testing.T) {
	expectVotesOnNimbus(t, 1000, map[string]int{"present=true,blobs=false": 4}, importsAfter(time.Minute))
}

// importsAfter has the nodes deny a payload and its blobs for a time after the first question about them.
func importsAfter(delay time.Duration) virtual.Middleware {
	var asked sync.Map
	return virtual.Edit("payload_attestation_data", func(answer virtual.Object) {
		first, _ := asked.LoadOrStore(dataOf(answer)["slot"], time.Now())
		imported := time.Since(first.(time.Time)) >= delay
		dataOf(answer)["payload_present"], dataOf(answer)["blob_data_available"] = imported, imported
	})
}

func TestACommitteeOnNimbusThatCannotTimeAPayloadCastsNoVote(t *testing.T) {
	expectVotesOnNimbus(t, 6000, nil, virtual.On("/events", func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		r.URL.RawQuery = "topics=head_v2"
		next.ServeHTTP(w, r)
	}))
}

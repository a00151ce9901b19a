package virtual_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/virtual"
)

const sumsScenario = `
slots: 16
slots_per_epoch: 8
validators: 16
proposal_share: 0
aggregation: true
sync_committee: 64
committee_length: 20
`

// forgeSums has a node offer sums whose signature is a true point, but of other votes: the last one that it gave.
func forgeSums(node *virtual.Node) {
	for _, path := range []string{"/validator/aggregate_attestation", "/validator/sync_committee_contribution"} {
		last := make(chan any, 1)
		last <- nil
		node.Use(virtual.Edit(path, func(answer virtual.Object) {
			earlier := <-last
			last <- dataOf(answer)["signature"]
			if earlier != nil {
				dataOf(answer)["signature"] = earlier
			}
		}))
	}
}

// The audit wants 99% of the aggregates, and of the contributions.
func TestOneMemberCannotHaveAFalseSumSigned(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{Scenario: sumsScenario}, func(n *virtual.Network) {
		forgeSums(n.Operator(1).Nodes[0])
		end := n.Operator(1).CountAsFaulty()
		n.RunTo(16)
		end()
	})
}

// Two nodes have no sums to offer. So no sum has f+1 first votes where the other two differ, and the leader's needs a check.
func TestATrueSumThatOneMemberHasIsSigned(t *testing.T) {
	t.Parallel()
	for name, serve := range map[string]func(http.ResponseWriter, *http.Request, http.Handler){
		"the nodes name the voters": func(w http.ResponseWriter, r *http.Request, next http.Handler) { next.ServeHTTP(w, r) },
		"the nodes refuse":          func(w http.ResponseWriter, r *http.Request, _ http.Handler) { http.NotFound(w, r) },
		"the nodes hang":            func(_ http.ResponseWriter, r *http.Request, _ http.Handler) { <-r.Context().Done() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			virtual.Run(t, virtual.Options{Scenario: sumsScenario}, func(n *virtual.Network) {
				for _, o := range n.Operators() {
					o.Nodes[0].Use(virtual.On("/head/committees", serve))
					o.Nodes[0].Use(virtual.On("/head/sync_committees", serve))
				}
				none := func(w http.ResponseWriter, r *http.Request, _ http.Handler) { http.NotFound(w, r) }
				for _, o := range n.Operators(1, 2) {
					o.Nodes[0].Use(virtual.On("/validator/aggregate_attestation", none))
					o.Nodes[0].Use(virtual.On("/validator/sync_committee_contribution", none))
				}
				n.RunTo(16)
			})
		})
	}
}

func refuse(w http.ResponseWriter, r *http.Request, _ http.Handler) { http.NotFound(w, r) }

// Only the forger and one other member have sums. One node refuses to name the voters, and the rest take 200 ms.
func TestANodeThatCannotCheckASumLetsNoFalseOneThrough(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{Scenario: sumsScenario}, func(n *virtual.Network) {
		slowly := func(w http.ResponseWriter, r *http.Request, next http.Handler) {
			time.Sleep(200 * time.Millisecond)
			next.ServeHTTP(w, r)
		}
		for _, path := range []string{"/head/committees", "/head/sync_committees"} {
			n.Operator(2).Nodes[0].Use(virtual.On(path, refuse))
			for _, o := range n.Operators(3, 4) {
				o.Nodes[0].Use(virtual.On(path, slowly))
			}
		}
		for _, o := range n.Operators(2, 3) {
			o.Nodes[0].Use(virtual.On("/validator/aggregate_attestation", refuse))
			o.Nodes[0].Use(virtual.On("/validator/sync_committee_contribution", refuse))
		}
		forgeSums(n.Operator(1).Nodes[0])
		end := n.Operator(1).CountAsFaulty()
		n.RunTo(16)
		end()
	})
}

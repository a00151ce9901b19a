package beacon

import (
	"net/http"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/known"
)

// A service keeps one client, and calls Require for each job.
func TestEachRequireHasTheForksReadAnew(t *testing.T) {
	several(t, 1, func(r *rig) {
		for _, forks := range [][]fork{{{fuluVersion, 0}}, {{fuluVersion, 0}}, {{fuluVersion, 0}, {unknownVersion, 9}}} {
			r.forks = forks
			r.client.Require(testNetwork, r.spec())
			if got, want := ok(r.client.Chain(r.t.Context())).ForkAt(9).Version, forks[len(forks)-1].Version; got != want {
				t.Errorf("the node has %v, and we go by %v", forks, got)
			}
		}
	})
}

type farAway struct{ http.RoundTripper }

func (d farAway) RoundTrip(r *http.Request) (*http.Response, error) {
	time.Sleep(300 * time.Millisecond)
	return d.RoundTripper.RoundTrip(r)
}

// besideAnOldFallback has only the first node know of a fork.
func besideAnOldFallback(t *testing.T, trouble func(*rig)) {
	several(t, 2, func(r *rig) {
		r.client.TakeFirstNodesForks()
		r.nodes[0].forks, r.nodes[1].forks = []fork{{fuluVersion, 0}, {unknownVersion, 9}}, []fork{{fuluVersion, 0}}
		trouble(r)
		if chain, err := r.client.Chain(r.t.Context()); err == nil && chain.ForkAt(9).Version != unknownVersion {
			t.Error("the fallback's forks count")
		}
	})
}

func TestANearFallbackHidesNoForkOfADistantNode(t *testing.T) {
	besideAnOldFallback(t, func(r *rig) {
		first := r.client.nodes()[0]
		first.http.Transport = farAway{first.http.Transport}
		ok(r.client.Chain(r.t.Context()))
	})
}

func TestAnOldFallbackHidesNoForkOfADeadNode(t *testing.T) {
	known.Bug(t, "W1865", "the fallback's forks count")
	besideAnOldFallback(t, func(r *rig) { r.nodes[0].dead = true })
}

func TestAnOldFirstNodeHidesNoForkOfAFallback(t *testing.T) {
	known.Bug(t, "W1865", "the old node's forks count")
	several(t, 2, func(r *rig) {
		r.client.TakeFirstNodesForks()
		r.nodes[0].forks, r.nodes[1].forks = []fork{{fuluVersion, 0}}, []fork{{fuluVersion, 0}, {unknownVersion, 9}}
		if chain, err := r.client.Chain(r.t.Context()); err == nil && chain.ForkAt(9).Version != unknownVersion {
			t.Error("the old node's forks count")
		}
	})
}

package beacon

import (
	"net/http"
	"testing"
	"time"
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
		r.client.TakeAnyNodesForks()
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

// A node that lacks a fork takes no block after it.
func TestAnOldFallbackHidesNoForkOfADeadNode(t *testing.T) {
	for _, isStuck := range []bool{false, true} {
		several(t, 2, func(r *rig) {
			r.client.TakeAnyNodesForks()
			r.nodes[0].dead, r.nodes[1].empty = true, map[uint64]bool{}
			fork := 9 * uint64(r.spec().SlotsPerEpoch)
			for slot := range uint64(maxHeadAge + 1) {
				r.nodes[1].empty[fork+slot] = isStuck
			}
			r.at(float64(fork+maxHeadAge)+0.5, func() {})
			if _, err := PresentChain(r.t.Context(), r.client); (err != nil) != isStuck {
				t.Errorf("the fallback is stuck: %v, and its forks give %v", isStuck, err)
			}
		})
	}
}

func TestAForkOutlastsTheNodeThatHasNamedIt(t *testing.T) {
	besideAnOldFallback(t, func(r *rig) {
		ok(r.client.Chain(r.t.Context()))
		r.locked(func() { r.nodes[0].dead = true })
		r.client.Reexamine(r.t.Context())
		r.client.Reexamine(r.t.Context())
	})
}

func TestAnOldFirstNodeHidesNoForkOfAFallback(t *testing.T) {
	several(t, 2, func(r *rig) {
		r.client.TakeAnyNodesForks()
		r.nodes[0].forks, r.nodes[1].forks = []fork{{fuluVersion, 0}}, []fork{{fuluVersion, 0}, {unknownVersion, 9}}
		if chain, err := r.client.Chain(r.t.Context()); err == nil && chain.ForkAt(9).Version != unknownVersion {
			t.Error("the old node's forks count")
		}
	})
}

package beacon

import (
	"slices"
	"testing"
	"time"
)

// setNodes gives the client the nodes with these addresses. A new node gets a fakeNode of the next rank.
func (r *rig) setNodes(addresses ...string) {
	r.t.Helper()
	known := r.client.nodes()
	if err := r.client.listNodes(addresses); err != nil {
		r.t.Fatal(err)
	}
	for _, n := range r.client.nodes() {
		if !slices.Contains(known, n) {
			n.http.Transport = r.addNode()
		}
	}
	r.client.nodesChanged <- struct{}{} // only now, since Follow must not reach a node that has no transport
}

func (r *rig) clockIDs() (ids []int) {
	for _, reading := range ok(r.client.ReadClocks(r.t.Context())) {
		ids = append(ids, reading.Node)
	}
	return ids
}

func TestNodesChangeWhileWeFollow(t *testing.T) {
	follow(t, func(r *rig) {
		first := r.nodes[0]
		r.at(1.5, func() {})
		r.setNodes("http://node", "http://spare")
		r.expectAttester(2.2, 0, 0)
		r.at(2.5, func() {
			fallback := r.nodes[1]
			if first.calls["events"] != 1 || fallback.calls["events"] != 1 || fallback.calls["prepare_beacon_proposer"] == 0 {
				t.Errorf("the first node was sent %v, and the fallback %v", first.calls, fallback.calls)
			}
		})
		if ids := r.clockIDs(); !slices.Equal(ids, []int{0, 1}) {
			t.Errorf("the clocks are those of nodes %v", ids)
		}

		r.setNodes("http://spare")
		r.at(2.6, func() { clear(first.calls) })
		r.expect(3.2, 0)
		r.expectAttester(3.2, 1, 0)
		r.submit()
		r.expect(40.2, 5)
		if ids := r.clockIDs(); !slices.Equal(ids, []int{1}) {
			t.Errorf("the clocks are those of nodes %v", ids)
		}
		time.Sleep(testSlot)
		r.locked(func() {
			if len(first.calls) > 0 || r.troubles > 0 {
				t.Errorf("after its removal the node was sent %v, and there were %d troubles", first.calls, r.troubles)
			}
		})
	})
}

func TestBadAddressLeavesTheNodesAsTheyWere(t *testing.T) {
	client := ok(New("http://node"))
	for _, addresses := range [][]string{nil, {"http://other", "localhost:5052"}} {
		err := client.SetNodes(addresses...)
		if health := client.Health(); err == nil || len(health) != 1 || health[0].Address != "node" {
			t.Errorf("after %q the nodes are %v: %v", addresses, health, err)
		}
	}
}

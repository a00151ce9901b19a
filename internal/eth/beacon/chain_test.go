package beacon

import (
	"errors"
	"math"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

func TestNoGenesis(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	if _, err := ok(New(server.URL)).Chain(t.Context()); !errors.Is(err, ErrNoGenesis) {
		t.Errorf("got %v", err)
	}
}

func TestForkSchedules(t *testing.T) {
	deneb := duty.Version{4}
	for name, test := range map[string]struct {
		nodes [][]fork
		want  map[duty.Epoch]string
	}{
		"a long history": {
			[][]fork{{{duty.Version{}, 0}, {deneb, 5}, {electraVersion, 10}, {fuluVersion, 20}, {unknownVersion, math.MaxUint64}}},
			map[duty.Epoch]string{9: "", 10: duty.Electra, 19: duty.Electra, 20: duty.Fulu, 1 << 30: duty.Fulu},
		},
		"all at genesis, in any order": {[][]fork{{{fuluVersion, 0}, {electraVersion, 0}, {duty.Version{}, 0}}}, map[duty.Epoch]string{0: duty.Fulu}},
		"new blob parameters":          {[][]fork{{{fuluVersion, 0}, {fuluVersion, 7}}}, map[duty.Epoch]string{6: duty.Fulu, 7: duty.Fulu}},
		"a node that is not upgraded": {
			[][]fork{{{fuluVersion, 0}, {fuluVersion, 9}}, {{fuluVersion, 0}, {unknownVersion, 8}}},
			map[duty.Epoch]string{7: duty.Fulu, 8: "", 9: ""},
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := ok(New("http://a", "http://b"))
			s := spec{SlotSeconds: 12, SlotsPerEpoch: 32, Deneb: &deneb, Electra: &electraVersion, Fulu: &fuluVersion}
			for i, forks := range test.nodes {
				if err := c.adopt(c.nodes()[i], ok(newChain(genesis{Time: 1}, s, forks))); err != nil {
					t.Fatal(err)
				}
			}
			for epoch, want := range test.want {
				if got := c.chain.Load().ForkAt(epoch); got.Name != want {
					t.Errorf("epoch %d is at %+v", epoch, got)
				}
			}
		})
	}
}

func TestBadSpecs(t *testing.T) {
	for _, s := range []spec{
		{SlotsPerEpoch: 32},
		{SlotSeconds: 12},
		{SlotSeconds: 12, SlotsPerEpoch: 32, AggregateDue: 10_001},
		{SlotSeconds: 12, SlotsPerEpoch: 32, AttestationDue: 7000},
		{SlotSeconds: 12, SlotsPerEpoch: 32, SyncSize: 512},
	} {
		if _, err := newChain(genesis{Time: 1}, s, nil); err == nil {
			t.Errorf("took %+v", s)
		}
	}
}

func TestWrongNetworkIsRefused(t *testing.T) {
	several(t, 2, func(r *rig) {
		r.nodes[0].network, r.nodes[1].dead = duty.Root{2}, true
		if _, err := r.client.Chain(r.t.Context()); err == nil || errors.Is(err, ErrWrongNetwork) {
			t.Errorf("while one node may yet be ours: %v", err)
		}
		r.nodes[1].network, r.nodes[1].dead = duty.Root{2}, false
		if _, err := r.client.Chain(r.t.Context()); !errors.Is(err, ErrWrongNetwork) {
			t.Errorf("with both on another network: %v", err)
		}
		r.nodes[1].network = testNetwork.GenesisValidatorsRoot
		r.follow()
		r.expectAttester(1.2, 1, 0)
		r.submit()
		r.at(3, func() {
			if calls := r.nodes[0].calls; calls["events"]+calls["attestations"]+calls["prepare_beacon_proposer"] != 0 {
				t.Errorf("the foreign node was sent %v", calls)
			}
		})
	})
}

func TestSwappedNodeIsRefused(t *testing.T) {
	for name, swap := range map[string]func(*rig){
		"another network": func(r *rig) { r.network = duty.Root{2} },
		"another genesis": func(r *rig) { r.genesis = r.genesis.Add(-time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			follow(t, func(r *rig) {
				r.at(1.5, func() { r.dead = true })
				r.at(2.2, func() { swap(r); r.dead = false })
				r.at(6.5, func() {
					if r.head != 1 {
						t.Errorf("took head %d", r.head)
					}
				})
				if _, err := r.attest(); !errors.Is(err, errOtherChain) {
					t.Errorf("got %v", err)
				}
			})
		})
	}
}

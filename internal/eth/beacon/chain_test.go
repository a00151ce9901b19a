package beacon

import (
	"errors"
	"math"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

func TestNoGenesis(t *testing.T) {
	tier.RealTime(t)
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
		"a fallback that is not upgraded": {
			[][]fork{{{fuluVersion, 0}, {unknownVersion, 8}}, {{fuluVersion, 0}, {fuluVersion, 9}}},
			map[duty.Epoch]string{7: duty.Fulu, 8: "", 9: ""},
		},
		"a fork that only a fallback lists": {
			[][]fork{{{fuluVersion, 0}, {fuluVersion, 9}}, {{fuluVersion, 0}, {unknownVersion, 8}}},
			map[duty.Epoch]string{7: duty.Fulu, 8: duty.Fulu, 9: duty.Fulu},
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := ok(New("http://a", "http://b"))
			s := spec{SlotSeconds: 12, SlotsPerEpoch: 32, Deneb: &deneb, Electra: &electraVersion, Fulu: &fuluVersion}
			for i, forks := range test.nodes {
				claim := ok(newClaim(genesis{Time: 1}, s, forks))
				if i == 0 {
					c.Require(claim.Network, claim.Spec)
				}
				c.nodes()[i].health = health{admitted: true, forks: claim.forks}
			}
			c.chooseForks()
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
		if _, err := newClaim(genesis{Time: 1}, s, nil); err == nil {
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

func TestTheFirstNodeToAnswerDoesNotSetGenesis(t *testing.T) {
	for _, later := range []time.Duration{time.Hour, -time.Hour} {
		several(t, 2, func(r *rig) {
			r.nodes[0].dead = true
			r.nodes[1].genesisLater = later
			if chain, err := r.client.Chain(r.t.Context()); err == nil || errors.Is(err, ErrWrongNetwork) {
				t.Fatalf("on the fallback's word alone: chain %v, error %v", chain, err)
			}
			r.nodes[0].dead = false
			r.follow()
			r.expectAttester(1.2, 0, 0)
			problem := r.client.Health()[1].Problem
			if !r.chain.Genesis.Equal(r.genesis) || !strings.Contains(problem, "it is not used: it has genesis at") {
				t.Errorf("genesis is %v, and the fallback's problem is %q", r.chain.Genesis, problem)
			}
		})
	}
}

func TestASilentNodesForksAreForgotten(t *testing.T) {
	for liar := range 2 {
		several(t, 2, func(r *rig) {
			r.nodes[liar].forks = []fork{{fuluVersion, 0}, {unknownVersion, 0}}
			r.follow()
			r.at(1.5, func() { r.nodes[liar].dead = true })
			r.expectAttester(3.2, byte(1-liar), 0)
		})
	}
}

func TestASpareWithOtherForksIsNamedAndNotUsed(t *testing.T) {
	several(t, 2, func(r *rig) {
		r.nodes[1].forks = []fork{{fuluVersion, 0}, {unknownVersion, 1}}
		r.follow()
		r.expectAttester(reviewSlots+1.2, 0, 0)
		r.at(reviewSlots+1.3, func() {
			r.nodes[0].refusals = 1
			if !strings.Contains(r.notices, "it has fork 0x07000000 in epoch 4") {
				t.Errorf("the notices are %q", r.notices)
			}
		})
		if rank, err := r.attest(); err == nil {
			t.Errorf("took the data of node %d", rank)
		}
	})
}

func TestANodeCannotChangeAKnownNetworksForks(t *testing.T) {
	var mainnet duty.Network
	_ = mainnet.GenesisValidatorsRoot.UnmarshalText([]byte("0x4b363db94e286120d76eb905340fdd4e54bfe9f06bf33ff6cf5ad27f511bfe95"))
	var chain duty.Chain
	chain.SetForks(withBuiltInForks(Claim{Network: mainnet, forks: []duty.Fork{
		{Version: unknownVersion, Epoch: 400_000},
		{Name: duty.Electra, Version: fuluVersion, Epoch: 420_000},
		{Name: duty.Fulu, Version: duty.Version{9}, Epoch: 600_000},
	}}))
	for epoch, want := range map[duty.Epoch]string{400_000: duty.Electra, 420_000: duty.Fulu, 600_000: ""} {
		if got := chain.ForkAt(epoch); got.Name != want {
			t.Errorf("epoch %d is at %+v", epoch, got)
		}
	}
}

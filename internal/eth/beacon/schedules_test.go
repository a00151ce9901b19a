package beacon

import (
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// The schedules are those of Lighthouse 9.0.0 and Prysm 7.5.0. Heze has no date; the one here is made up.
func TestGloasIsBuiltInOnEachKnownNetwork(t *testing.T) {
	for root, n := range map[string]struct {
		electra, fulu, gloas, heze duty.Version
		fuluAt, gloasAt            duty.Epoch
	}{
		"0x4b363db94e286120d76eb905340fdd4e54bfe9f06bf33ff6cf5ad27f511bfe95": {
			duty.Version{5}, duty.Version{6}, duty.Version{7}, duty.Version{8}, 411392, 505600},
		"0xd8ea171f3c94aea21ebc42a1ed61052acf3f9209c00e4efbaaddac09ed9b8078": {
			duty.Version{0x90, 0, 0, 0x74}, duty.Version{0x90, 0, 0, 0x75}, duty.Version{0x90, 0, 0, 0x76}, duty.Version{0x90, 0, 0, 0x77}, 272640, 353024},
		"0x212f13fc4df078b6cb7db228f1c8307566dcecf900867401a92023d7ba99cb5f": {
			duty.Version{0x60, 0, 9, 0x10}, duty.Version{0x70, 0, 9, 0x10}, duty.Version{0x80, 0, 9, 0x10}, duty.Version{0x90, 0, 9, 0x10}, 50688, 143616},
	} {
		var network duty.Network
		_ = network.GenesisValidatorsRoot.UnmarshalText([]byte(root))
		known, _ := network.Known()
		s := spec{Electra: &n.electra, Fulu: &n.fulu, Gloas: &n.gloas}
		chain := duty.NewChain(known.Network, known.Spec)
		chain.SetForks(withBuiltInForks(Claim{Network: network, forks: s.schedule(known.Network.GenesisForkVersion,
			[]fork{{n.fulu, n.fuluAt}, {n.gloas, n.gloasAt}, {n.heze, n.gloasAt + 225}})}))
		slot := chain.FirstSlot(n.gloasAt)
		_, block := chain.Window(duty.KindProposal, slot)
		opens, due := chain.Window(duty.KindPayloadAttestation, slot)
		t.Logf("%s: %q then %q at %v; block %v, vote %v, payload vote %v to %v; at Heze: %v", known.Name,
			chain.ForkAt(n.gloasAt-1).Name, chain.ForkAt(n.gloasAt).Name, chain.Start(slot).UTC(), block.Sub(chain.Start(slot)),
			chain.DeadlineIn(slot), opens.Sub(chain.Start(slot)), due.Sub(chain.Start(slot)), chain.CheckFork(n.gloasAt+225))
		// A node that was not upgraded lists no Gloas.
		chain.SetForks(withBuiltInForks(Claim{Network: network, forks: s.schedule(known.Network.GenesisForkVersion, []fork{{n.fulu, n.fuluAt}})}))
		if name := chain.ForkAt(n.gloasAt).Name; name != duty.Gloas {
			t.Errorf("%s, with an old first node: %q in Gloas's first epoch, and CheckFork says %v", known.Name, name, chain.CheckFork(n.gloasAt))
		}
	}
}

// admitted returns a client of one node, which has been admitted with a configuration and a list of forks.
func admitted(network duty.Root, config string, listed ...fork) *Client {
	s := ok(parseData[spec]([]byte(`{"data": {"SECONDS_PER_SLOT": "12", "SLOTS_PER_EPOCH": "32", "DENEB_FORK_VERSION": "0x04000000",
		"ELECTRA_FORK_VERSION": "0x05000000",
		"FULU_FORK_VERSION": "0x06000000", "GLOAS_FORK_VERSION": "0x07000000", ` + config + `}}`)))
	claim := ok(newClaim(genesis{Time: 1, ValidatorsRoot: network}, s, listed))
	c := ok(New("http://a"))
	c.Require(claim.Network, claim.Spec)
	c.nodes()[0].health = health{admitted: true, forks: claim.forks, blobLimits: claim.blobLimits}
	c.chooseForks()
	return c
}

func mainnetRoot() (root duty.Root) {
	_ = root.UnmarshalText([]byte("0x4b363db94e286120d76eb905340fdd4e54bfe9f06bf33ff6cf5ad27f511bfe95"))
	return root
}

func TestANodeThatLacksABuiltInForkIsNamedAndNotUsedUnderIt(t *testing.T) {
	c := admitted(mainnetRoot(), `"GLOAS_FORK_EPOCH": "18446744073709551615"`, fork{duty.Version{5}, 364032}, fork{duty.Version{6}, 411392})
	n, chain := c.nodes()[0], c.chain.Load()
	if !c.Health()[0].OtherForks || n.checkSameFork(chain, 505599) != nil || n.checkSameFork(chain, 505600) == nil {
		t.Errorf("the node's health is %+v", c.Health())
	}
	upgraded := admitted(mainnetRoot(), `"GLOAS_FORK_EPOCH": "505600"`,
		fork{duty.Version{4}, 269568}, fork{duty.Version{5}, 364032}, fork{duty.Version{6}, 411392}, fork{duty.Version{7}, 505600})
	if upgraded.Health()[0].OtherForks {
		t.Error("an upgraded node is named")
	}
}

func TestASpareDatesHezeIfTheFirstNodeLacksGloas(t *testing.T) {
	known, _ := duty.Network{GenesisValidatorsRoot: mainnetRoot()}.Known()
	c := ok(New("http://a", "http://b"))
	c.Require(known.Network, known.Spec)
	heze := duty.Fork{Name: duty.Heze, Version: duty.Version{8}, Epoch: 506_000}
	c.nodes()[0].health = health{admitted: true, forks: known.Forks[:2]}
	c.nodes()[1].health = health{admitted: true, forks: append(known.Forks[:3:3], heze)}
	c.chooseForks()
	if got := c.chain.Load().ForkAt(heze.Epoch); got != heze {
		t.Errorf("the chain is at %+v", got)
	}
}

func TestAForkThatOnlyTheConfigurationDatesCounts(t *testing.T) {
	chain := admitted(duty.Root{1}, `"GLOAS_FORK_EPOCH": "5", "OLD_FORK_VERSION": "0x01000000", "OLD_FORK_EPOCH": "2",
		"NEXT_FORK_VERSION": "0x0a000000", "NEXT_FORK_EPOCH": "9", "ODD_FORK_VERSION": null, "ODD_FORK_EPOCH": "7"`,
		fork{duty.Version{6}, 0}, fork{duty.Version{7}, 5}).chain.Load()
	for epoch, want := range map[duty.Epoch]string{3: duty.Fulu, 8: duty.Gloas, 9: ""} {
		if got := chain.ForkAt(epoch); got.Name != want {
			t.Errorf("epoch %d is at %+v", epoch, got)
		}
	}
}

func TestANodeOnlyAddsToAKnownNetworksBlobSchedule(t *testing.T) {
	const schedule = `"BLOB_SCHEDULE": [{"EPOCH": 600000, "MAX_BLOBS_PER_BLOCK": 48}, {"EPOCH": "419072", "MAX_BLOBS_PER_BLOCK": "3"}]`
	for _, test := range []struct {
		network       duty.Root
		config        string
		before, after uint64
	}{
		{mainnetRoot(), schedule, 21, 48},
		{duty.Root{1}, schedule, 3, 48},
		{duty.Root{1}, `"BLOB_SCHEDULE": "[{419072 3}]"`, 21, 21},
	} {
		chain := admitted(test.network, test.config).chain.Load()
		if before, after := chain.MaxBlobs(599_999), chain.MaxBlobs(600_000); before != test.before || after != test.after {
			t.Errorf("%+v: %d blobs, then %d", test, before, after)
		}
	}
}

// Proposers that were not upgraded keep the old chain alive, so such a node can have a new head. Its duties are not ours.
func TestANodeOnTheOldChainGoesLast(t *testing.T) {
	known, _ := duty.Network{GenesisValidatorsRoot: mainnetRoot()}.Known()
	c := ok(New("http://a", "http://b"))
	c.Require(known.Network, known.Spec)
	chain := c.chain.Load()
	fork := chain.FirstSlot(known.Forks[2].Epoch)
	for slot, want := range map[duty.Slot]int{fork - 1: 0, fork: 1} {
		c.wall.Store(new(func() time.Time { return chain.Start(slot) }))
		c.nodes()[0].health = health{admitted: true, forks: known.Forks[:2], head: slot, inSyncBefore: slot + 1}
		c.nodes()[1].health = health{admitted: true, forks: known.Forks, head: slot, inSyncBefore: slot + 1}
		c.chooseForks()
		if got := c.preferred(); got != c.nodes()[want] {
			t.Errorf("in slot %d we go by %s", slot, got.name)
		}
	}
}

func TestAFallbacksForkCountsFromItsFirstBlockIfTheFellowsDateIt(t *testing.T) {
	old := []duty.Fork{{Name: duty.Fulu, Version: fuluVersion}}
	upgraded := append(slices.Clone(old), duty.Fork{Name: duty.Gloas, Version: unknownVersion, Epoch: 2})
	const fork = 16
	for _, test := range []struct {
		first, fallback duty.Slot // their heads
		isDated, want   bool
	}{{fork - 1, fork, true, true}, {fork - 1, fork, false, false}, {fork - 1, fork - 1, true, false}, {fork, fork, true, false}} {
		several(t, 2, func(r *rig) {
			c := r.client
			r.at(fork+0.2, func() {})
			c.HeedFellows(FellowsForks{Date: func(duty.Epoch) bool { return test.isDated }})
			c.nodes()[0].health = health{admitted: true, forks: old, head: test.first, inSyncBefore: fork + 1}
			c.nodes()[1].health = health{admitted: true, forks: upgraded, head: test.fallback, inSyncBefore: fork + 1}
			if c.chooseForks(); (c.chain.Load().ForkAt(2).Name == duty.Gloas) != test.want {
				t.Errorf("%+v: we go by %v", test, c.chain.Load().ForkAt(2))
			}
		})
	}
}

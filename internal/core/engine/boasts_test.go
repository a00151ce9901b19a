package engine_test

import (
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/agreement"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

// boast is a proposal in which all honest nodes have the same offer. The liars tell some members of a far better bid.
// They propose nothing and vote for nothing.
type boast struct {
	size   int
	turns  []qbft.Round // the liars' first rounds
	told   int          // a bit for each honest member, in the order of their turns
	hop    time.Duration
	build  time.Duration
	honest duty.Offer
	leaves bool // the liars also ask for the last round
}

// play returns when the block landed, or zero.
func (b boast) play(t *testing.T) time.Duration {
	const s = proposalSlot
	g := newGloasNetwork(t, b.size, firstSlot, duty.PolicyChange{Policy: duty.Policy{Builder: true}})
	d := duty.Duty{Kind: duty.KindProposal, Slot: s}
	id := wire.InstanceOf(g.committee(), d)
	voters := agreement.Voters(g.keys.Cluster, id)
	var liars, honest []cluster.OperatorID
	for round := qbft.Round(1); int(round) <= b.size; round++ {
		if member := g.committee().Members[voters.Leader(round)]; slices.Contains(b.turns, round) {
			liars = append(liars, member)
		} else {
			honest = append(honest, member)
		}
	}
	for _, m := range g.members {
		m.lag = b.hop
	}
	g.intercept = func(m *member, action engine.Action) bool {
		fetch, fetches := action.(engine.Fetch)
		if !fetches || fetch.Query.Kind != duty.KindProposal {
			return g.serve(m, action)
		}
		answer := engine.Fetched{Query: fetch.Query, Value: offeredBlock(g, fetch.Query, m.Self, b.honest)}
		at := g.now.Add(b.build)
		g.delayed[at] = append(g.delayed[at], func() { g.post(m.Self, answer) })
		return true
	}
	g.owe(d)
	g.runTo(s, step)
	for _, liar := range liars {
		g.kill(liar) // from here on, it says only what follows
		for k, to := range honest {
			tell := func(f wire.Frame) { g.post(to, engine.Received{From: liar, Frame: wire.Encode(g.now, f)}) }
			offer := b.honest
			if b.told>>k&1 == 1 {
				offer = duty.Offer{Gwei: 100 * b.honest.Gwei}
			}
			tell(&wire.Offer{Instance: id, Offer: offer})
			if b.leaves {
				tell(askForLastRound(g, id, liar, to))
			}
		}
	}
	g.runTo(s, 4*time.Second)
	if landed := g.submissionsOf(duty.KindProposal, s); len(landed) > 0 {
		return landed[0].into
	}
	return 0
}

func TestALoneBidThatOnlySomeAreToldOfLosesNoBlock(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	const ms = time.Millisecond
	bid, payload := duty.Offer{Gwei: 40_000_000}, duty.Offer{Gwei: 40_000_000, SelfBuilt: true}
	boasts := []boast{
		{7, []qbft.Round{3, 4}, 0b00011, 90 * ms, 300 * ms, bid, false},
		{7, []qbft.Round{4, 5}, 0b00011, 50 * ms, 800 * ms, payload, false},
		{7, []qbft.Round{2, 5}, 0b00011, 50 * ms, 800 * ms, payload, false},
		{7, []qbft.Round{4, 5}, 0b10000, 90 * ms, 300 * ms, payload, true},
	}
	for told := range 8 {
		boasts = append(boasts, boast{4, []qbft.Round{3}, told, 50 * ms, 800 * ms, payload, false})
		boasts = append(boasts, boast{4, []qbft.Round{3}, told, 90 * ms, 800 * ms, payload, false})
	}
	for _, b := range boasts {
		if b.play(t) == 0 {
			t.Errorf("the block was lost: %+v", b)
		}
	}
}

// The first leader passes for a false bid. The two liars then take the turns that a large block needs on these links.
func TestALargeBlockLandsOnFarLinksAfterAFalseLoneBid(t *testing.T) {
	b := boast{7, []qbft.Round{4, 5}, 1, 90 * time.Millisecond, 800 * time.Millisecond, duty.Offer{Gwei: 1e7, SelfBuilt: true}, true}
	if b.play(t) == 0 {
		t.Error("the block was lost")
	}
}

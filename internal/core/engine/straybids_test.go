package engine_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/agreement"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/known"
)

// Some honest nodes take a builder's bid that is a step off the gas target, and the others build on target.
// The faulty members are dead, or report a rich bid first.
func TestHonestNodesWithDifferentGasLimitsLoseNoBlock(t *testing.T) {
	t.Parallel()
	for _, lies := range []bool{false, true} {
		for turn := range qbft.Round(4) {
			t.Run(fmt.Sprint("lies: ", lies, ", from ", turn), func(t *testing.T) { takeStrayBids(t, 4, 2, turn, farHop, lies) })
		}
	}
	t.Run("near links", func(t *testing.T) { takeStrayBids(t, 7, 3, 6, 5*step, false) })
	t.Run("no other block would pass", func(t *testing.T) { takeStrayBids(t, 7, 1, 0, farHop, true) })
	t.Run("after a dead leader", func(t *testing.T) { takeStrayBids(t, 7, 2, 1, farHop, false) })
}

// The first leader is dead, the next two have large blocks of their own, and the last has a bid.
func TestMixedBlocksBesideADeadMemberLandOnFarLinks(t *testing.T) {
	takeStrayBids(t, 4, 1, 3, farHop, false)
	takeStrayBids(t, 4, 1, 0, farHop, false) // the bidder leads first, and its small block body shows nothing about the links
}

// Three leaders have large blocks of their own, the next two have bids, and the last two are dead.
func TestMixedBlocksBesideTwoDeadMembersLandOnFarLinks(t *testing.T) {
	takeStrayBids(t, 7, 2, 3, farHop, false)
}

// The first leader has a bid, the next two are dead, and the others have large blocks of their own.
func TestMixedBlocksBesideTwoDeadMembersLandWithRoundTripsOf400ms(t *testing.T) {
	takeStrayBids(t, 7, 1, 0, 200*time.Millisecond, false)
}

// The first two leaders report rich bids and fall silent. The next four have large blocks of their own, and the last has a bid.
func TestMixedBlocksBesideTwoLiarsLandOnFarLinks(t *testing.T) {
	known.Bug(t, "M95", "the block was lost")
	takeStrayBids(t, 7, 1, 6, farHop, true)
}

// takeStrayBids has the members lead in this order, from some turn on: the bidders, the faulty, and the others.
func takeStrayBids(t *testing.T, size, bidders int, turn qbft.Round, hop time.Duration, lies bool) {
	const s, target = proposalSlot, 60_000_000
	g := newGloasNetwork(t, size, firstSlot, duty.PolicyChange{Policy: duty.Policy{Builder: true}})
	d := duty.Duty{Kind: duty.KindProposal, Slot: s}
	id := wire.InstanceOf(g.committee(), d)
	voters := agreement.Voters(g.keys.Cluster, id)
	var inTurn []cluster.OperatorID
	for k := range qbft.Round(size) {
		inTurn = append(inTurn, g.committee().Members[voters.Leader(1+turn+k)])
		g.members[inTurn[k]].lag = hop
	}
	g.intercept = func(m *member, action engine.Action) bool {
		fetch, fetches := action.(engine.Fetch)
		if !fetches || fetch.Query.Kind != duty.KindProposal {
			return g.serve(m, action)
		}
		offer, gasLimit := duty.Offer{Gwei: 20_000_000, SelfBuilt: true}, uint64(target)
		if slices.Contains(inTurn[:bidders], m.Self) {
			offer, gasLimit = duty.Offer{Gwei: 40_000_000}, target-50_000
		}
		answer := engine.Fetched{Query: fetch.Query, Value: offeredBlockWithGas(g, fetch.Query, m.Self, offer, gasLimit)}
		at := g.now.Add(300 * time.Millisecond)
		g.delayed[at] = append(g.delayed[at], func() { g.post(m.Self, answer) })
		return true
	}
	g.owe(d)
	g.runTo(s, step)
	for _, faulty := range inTurn[bidders:][:voters.F()] {
		g.kill(faulty)
		if !lies {
			continue
		}
		for _, to := range inTurn {
			rich := &wire.Offer{Instance: id, Offer: duty.Offer{Gwei: math.MaxUint64}}
			g.post(to, engine.Received{From: faulty, Frame: wire.Encode(g.now, rich)})
		}
	}
	g.runTo(s, 4*time.Second)
	if len(g.submissionsOf(duty.KindProposal, s)) == 0 {
		t.Errorf("the block was lost, after %d rounds", g.highestRound)
	}
}

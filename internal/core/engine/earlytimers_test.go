package engine_test

import (
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/lab/known"
)

// Three honest members and their nodes are 200 ms ahead. The liars vote just as early, which makes a quorum of first votes.
// So those three pass over the honest leader, and the liars lead next.
func TestLiarsThatHurryTheTimersOfFarMembersCostNoVote(t *testing.T) {
	t.Parallel()
	hurryTimers(t, 3)
}

// The two members that are behind follow the others out of the first round a hop late. The worst case has no room for that.
func TestTwoLiarsThatLeadFirstCostFarMembersWithClocksApartNoVote(t *testing.T) {
	t.Parallel()
	known.Bug(t, "M1162", "the duty was missed")
	hurryTimers(t, 2)
}

// hurryTimers has the liars lead a round and the next. The leaders just before and just after them are the two that are behind.
func hurryTimers(t *testing.T, first qbft.Round) {
	const ahead = 200 * time.Millisecond
	n := newNetwork(t, 7)
	leaderOf := func(turn qbft.Round) *member { return n.members[n.leader(splitSlot, first+turn)] }
	for _, m := range n.members {
		m.lag = farHop
	}
	for _, r := range []qbft.Round{0, 1, 3, 4, 5} {
		leaderOf(r).offset, leaderOf(r).nodeOffset = ahead, ahead
	}
	n.runTo(splitSlot, -2*ahead)
	for k := range qbft.Round(7) {
		leaderOf(k).headless = true
		leaderOf(k).seeHead(byte(k % 2))
	}
	n.proposeLate([2]*member{leaderOf(0), leaderOf(1)}, farHop, leaderOf(2).Self)
	n.afterTheWait()
}

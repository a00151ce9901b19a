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
	known.Bug(t, "M1162", "the duty was missed")
	const ahead = 200 * time.Millisecond
	n := newNetwork(t, 7)
	leaderOf := func(r qbft.Round) *member { return n.members[n.leader(splitSlot, r)] }
	for _, m := range n.members {
		m.lag = farHop
	}
	for _, r := range []qbft.Round{3, 4, 6, 7, 8} {
		leaderOf(r).offset, leaderOf(r).nodeOffset = ahead, ahead
	}
	n.runTo(splitSlot, -2*ahead)
	for k := range qbft.Round(7) {
		leaderOf(3 + k).headless = true
		leaderOf(3 + k).seeHead(byte(k % 2))
	}
	n.proposeLate([2]*member{leaderOf(3), leaderOf(4)}, farHop, leaderOf(5).Self)
	n.afterTheWait()
}

package engine_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/agreement"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// The honest nodes have three heads in an epoch's first slot. The liar shows only the member with the oldest a first vote
// like its own, so that member advises it. The liar advises it too, and their two reports reach each leader first.
func TestFalseAdviceCostsNoVote(t *testing.T) {
	t.Parallel()
	for _, behind := range [][]int{{1, 0, lies, 2}, {1, 0, 2, lies}, {1, 2, lies, 0}, {2, lies, 0, 1}} {
		t.Run(fmt.Sprint(behind), func(t *testing.T) { adviseFalsely(t, firstSlot+slotsPerEpoch, behind, farHop) })
	}
}

// adviseFalsely takes the members in the order in which they lead, as leadInTurn does.
func adviseFalsely(t *testing.T, s duty.Slot, behind []int, hop time.Duration) {
	n := newChainNetwork(t, len(behind))
	by := map[int]*member{}
	for k := range behind {
		by[behind[k]] = n.members[n.leader(s, 2+qbft.Round(k))]
	}
	for short := 2; short > 0; short-- {
		n.runTo(s-duty.Slot(short)+1, -step)
		by[short].headless = true
	}
	by[0].lag, by[1].lag, by[2].lag = hop, hop, hop-step
	liar := by[lies].Self
	n.kill(liar)
	voters := agreement.Voters(n.keys.Cluster, n.instance(s))
	tell := func(to cluster.OperatorID, m qbft.Message) {
		n.post(to, engine.Received{From: liar, Frame: wire.Encode(n.now, &wire.Consensus{Instance: n.instance(s), Message: m})})
	}
	oldest := staleVote(s)
	unknown := oldest
	unknown.Head, unknown.Target.Root = duty.Root{9}, duty.Root{9}
	n.runTo(s, n.attestationWait)
	for _, m := range n.members {
		vote := unknown.Bytes()
		if m == by[2] {
			vote = oldest.Bytes()
		}
		tell(m.Self, qbft.Message{Type: qbft.Prepare, Round: 1, Digest: qbft.DigestOf(vote), Value: vote})
	}
	for r := qbft.Round(2); r <= qbft.MaxRound; r++ {
		report := qbft.RoundChangeReport{Signer: qbft.Member(n.committee().Position(liar)), Round: r, Voted: make([]qbft.Digest, r-1)}
		tell(n.leader(s, r), qbft.Message{
			Type: qbft.RoundChange, Round: r, Digest: qbft.DigestOf(oldest.Bytes()),
			Reports: []qbft.RoundChangeReport{voters.Sign(n.keys.Secrets[liar].Identity, report)},
		})
	}
	n.runTo(s+1, -step)
	if _, landed := n.landed[s]; !landed {
		t.Error("the duty was missed")
	}
}

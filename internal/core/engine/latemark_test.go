package engine_test

import (
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/lab/known"
)

// lateMark runs a slot in which one honest node has the block, and the liar's sighting draws its member into a mark.
// All that this member sends is held up until a time that counts from the end of the wait for the block.
// The liar echoes one other member's vote for the older head, which completes a quorum there, and says nothing else.
func lateMark(t *testing.T, marker, liar, misled cluster.OperatorID, sinceWait time.Duration) {
	const s = firstSlot + 2
	n := newChainNetwork(t, 4)
	n.runTo(s, -step)
	for id, m := range n.members {
		m.headless, m.blockLag = id != marker && id != liar, 1500*time.Millisecond
	}
	free := chain.Start(s).Add(n.attestationWait + sinceWait)
	marked := false
	deliver := func(at time.Time, from, to cluster.OperatorID, f wire.Frame) {
		sent := engine.Received{From: from, Frame: wire.Encode(n.now, f)}
		n.delayed[at] = append(n.delayed[at], func() { n.post(to, sent) })
	}
	n.tamper = func(from, to cluster.OperatorID, f wire.Frame) wire.Frame {
		m, votes := f.(*wire.Consensus)
		firstVote := votes && m.Type == qbft.Prepare && m.Round == 1
		marked = marked || firstVote && m.Marked && from == marker
		switch {
		case from == liar && (to != marker || !firstVote):
			return nil
		case from == marker && n.now.Before(free):
			deliver(free, from, to, f)
			return nil
		case from == misled && to == liar && firstVote:
			deliver(n.now.Add(step), liar, misled, f)
		}
		return f
	}
	n.runTo(s+1, -step)
	if _, landed := n.landed[s]; !landed || !marked {
		t.Errorf("member %d is held up; landed: %v, marked: %v", marker, landed, marked)
	}
}

func lateMarkOfEachMember(t *testing.T, sinceWait time.Duration) {
	for k := range cluster.OperatorID(4) {
		lateMark(t, k+1, (k+1)%4+1, (k+2)%4+1, sinceWait)
	}
}

func TestAMarkThatComesJustInTimeBesideALiarCostsNoDuty(t *testing.T) {
	t.Parallel()
	lateMarkOfEachMember(t, -step)
}

func TestALateMarkBesideALiarCostsNoDuty(t *testing.T) {
	t.Parallel()
	known.Bug(t, "M190", "landed: false, marked: true")
	lateMarkOfEachMember(t, 10*step)
}

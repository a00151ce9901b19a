package engine_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/known"
)

func newTwoStepNetwork(t *testing.T, size int) *network {
	n := newChainNetwork(t, size)
	for _, m := range n.members {
		m.TwoSteps = true
	}
	return n
}

// marksIn runs a slot, and reports whether a member has marked its vote.
func (n *network) marksIn(s duty.Slot) (marked bool) {
	n.tamper = func(from, _ cluster.OperatorID, f wire.Frame) wire.Frame {
		vote, votes := f.(*wire.Consensus)
		marked = marked || votes && vote.Marked && vote.Instance.Slot == s && !n.members[from].predatesMarks
		return f
	}
	n.runTo(s+1, -step)
	if _, landed := n.landed[s]; !landed {
		n.t.Errorf("slot %d was missed", s)
	}
	return marked
}

func TestAnEarlyBlockLandsWithNoCommitBesideFDeadMembers(t *testing.T) {
	t.Parallel()
	for f := 1; f <= 2; f++ {
		n := newTwoStepNetwork(t, 3*f+1)
		n.runTo(firstSlot+1, -step)
		for id := range cluster.OperatorID(f) {
			n.kill(id + 1)
		}
		n.tamper = func(_, _ cluster.OperatorID, f wire.Frame) wire.Frame {
			if vote, votes := f.(*wire.Consensus); votes && vote.Type == qbft.Commit {
				return nil
			}
			return f
		}
		n.expectHeads(4, 0)
	}
}

func TestNobodyMarksWhereALoneBlockIsLikely(t *testing.T) {
	t.Parallel()
	const s = firstSlot + 3
	all := func(change func(*member)) func(*network) {
		return func(n *network) {
			for _, m := range n.members {
				change(m)
			}
		}
	}
	for name, c := range map[string]struct {
		arrange func(*network)
		marks   bool
	}{
		"the setting is off":               {all(func(m *member) { m.TwoSteps = false }), false},
		"all is well":                      {func(*network) {}, true},
		"a block comes late":               {all(func(m *member) { m.blockLag = 1900 * time.Millisecond }), false},
		"the nodes' answers are stale":     {all(func(m *member) { m.seeHead(1) }), false},
		"a member has the earlier program": {func(n *network) { n.members[4].predatesMarks = true }, false},
		"that member is dead":              {func(n *network) { n.members[4].predatesMarks = true; n.kill(4) }, true},
		"f nodes lag":                      {func(n *network) { n.members[4].blockLag = 3 * time.Second }, false},
		"f+1 nodes lag":                    {func(n *network) { n.members[3].blockLag, n.members[4].blockLag = 3*time.Second, 3*time.Second }, false},
		"f+1 nodes stand still":            {func(n *network) { n.members[3].headless, n.members[4].headless = true, true }, false},
	} {
		t.Run(name, func(t *testing.T) {
			n := newTwoStepNetwork(t, 4)
			n.runTo(s-1, -step)
			c.arrange(n)
			if got := n.marksIn(s); got != c.marks {
				t.Errorf("marked: %v, want %v", got, c.marks)
			}
		})
	}
}

func TestMarksReturnOnceTheNodesHaveKeptUp(t *testing.T) {
	t.Parallel()
	const back = firstSlot + 64
	n := newTwoStepNetwork(t, 4)
	n.runTo(firstSlot, time.Second)
	for id := range n.members {
		for from := range n.members {
			n.post(id, engine.Received{From: from, Frame: wire.Encode(n.now, &wire.Lagging{})})
		}
		duties := []duty.Duty{{Kind: duty.KindAttestation, Slot: back}}
		n.post(id, engine.Duties{Kind: duty.KindAttestation, Epoch: chain.EpochOf(back), Duties: duties})
	}
	if soon, later := n.marksIn(firstSlot+40), n.marksIn(back); soon || !later {
		t.Errorf("marked soon after the lag: %v; and long after: %v", soon, later)
	}
}

// loneBlock runs a slot in which one node of four has the block at once, two have it late, and one member is dead.
func loneBlock(t *testing.T, s duty.Slot, early cluster.OperatorID, lag time.Duration) *network {
	n := newTwoStepNetwork(t, 4)
	n.runTo(s, -step)
	n.kill(early%4 + 1)
	for id, m := range n.members {
		if id != early {
			m.blockLag = lag
		}
	}
	n.runTo(s+1, -step)
	return n
}

func TestALoneMarkedBlockLandsOnceItSpreads(t *testing.T) {
	for _, s := range []duty.Slot{firstSlot + 1, firstSlot + 2, firstSlot + slotsPerEpoch} {
		t.Run(fmt.Sprint("slot ", s), func(t *testing.T) {
			t.Parallel()
			for early := range cluster.OperatorID(4) {
				for _, lag := range []time.Duration{2100 * time.Millisecond, 2700 * time.Millisecond, 3200 * time.Millisecond} {
					if got := loneBlock(t, s, early+1, lag).votes[s].Head; got != blockOf(s) {
						t.Errorf("member %d is early by %v: the head %v landed", early+1, lag, got)
					}
				}
			}
		})
	}
}

func TestALastingLagCostsNoDutyAfterItsFirstSlot(t *testing.T) {
	t.Parallel()
	const s = firstSlot + 2
	n := loneBlock(t, s, 1, 5*time.Second)
	for later := duty.Slot(s + 1); later < s+2*slotsPerEpoch; later++ {
		if n.marksIn(later) {
			t.Errorf("a vote of slot %d was marked", later)
		}
	}
}

func TestALoneMarkedBlockThatNeverSpreadsCostsNoDuty(t *testing.T) {
	known.Bug(t, "M190", "the duty was missed")
	const s = firstSlot + 2
	if _, landed := loneBlock(t, s, 1, 5*time.Second).landed[s]; !landed {
		t.Error("the duty was missed")
	}
}

// A mark is a promise that is kept in memory alone.
func TestAMemberThatRestartsAfterItsMarkSaysNoMoreInThatSlot(t *testing.T) {
	t.Parallel()
	const s = firstSlot + 2
	n := newTwoStepNetwork(t, 4)
	n.runTo(s, -step)
	n.members[2].headless, n.members[3].headless, n.members[4].headless = true, true, true
	n.runTo(s, 100*time.Millisecond)
	n.start(1, n.members[1].disk)
	n.tamper = func(from, _ cluster.OperatorID, f wire.Frame) wire.Frame {
		if vote, votes := f.(*wire.Consensus); votes && from == 1 {
			t.Errorf("it sent a message of the type %d", vote.Type)
		}
		return f
	}
	n.runTo(s+1, -step)
}

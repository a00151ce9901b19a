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
	"github.com/splitkey/splitkey/internal/lab/tier"
)

func (m *member) seeHead(head byte) {
	m.answer = func(a duty.Attestation) duty.Attestation { a.Head[0] = head; return a }
}

func TestFaultyMembersCostNoRoundWhileTheRestAgree(t *testing.T) {
	faults := map[string]func(*network, *member){
		"dead":         func(n *network, m *member) { n.kill(m.Self) },
		"slow":         func(n *network, m *member) { m.lag = time.Second },
		"late block":   func(_ *network, m *member) { m.headless = true },
		"another head": func(_ *network, m *member) { m.seeHead(1) },
		"equivocating": func(n *network, _ *member) {
			n.tamper = func(from, to cluster.OperatorID, f wire.Frame) wire.Frame {
				if c, ok := f.(*wire.Consensus); ok && int(from) <= n.committee().F() {
					c.Digest[0] ^= byte(to)
					if vote, err := duty.ParseValue(duty.KindAttestation, c.Value); err == nil {
						twin := vote.(duty.Attestation)
						twin.Head[0] = byte(to)
						c.Value, c.Digest = twin.Bytes(), qbft.DigestOf(twin.Bytes())
					}
				}
				return f
			}
		},
	}
	for name, afflict := range faults {
		for _, size := range []int{4, 7} {
			t.Run(fmt.Sprint(name, " of ", size), func(t *testing.T) {
				n := newNetwork(t, size)
				for id := range cluster.OperatorID(size / 3) {
					afflict(n, n.members[id+1])
				}
				n.expectLanded("xxxxxxx")
				n.expectLandedWithin(grace)
				if n.highestRound != 1 {
					t.Errorf("round %d was reached", n.highestRound)
				}
			})
		}
	}
}

func TestSplitHeadsLandWithoutATimeout(t *testing.T) {
	for _, size := range []int{4, 7, 13} {
		for _, heads := range []int{2, size} {
			n := newNetwork(t, size)
			for id, m := range n.members {
				m.seeHead(byte(int(id) % heads))
			}
			n.expectLanded("xxxx")
			if n.expectLandedWithin(0); n.highestRound != 2 {
				t.Errorf("%d members with %d heads reached round %d, want 2", size, heads, n.highestRound)
			}
			if changes := n.members[1].State().Counters.RoundChanges; changes != 4 {
				t.Errorf("%d round changes were counted in 4 slots", changes)
			}
		}
	}
}

func TestSplitHeadsLandWithFDeadAndTheLatestBlock(t *testing.T) {
	tier.Slow(t)
	for _, size := range []int{4, 7, 10, 13} {
		for _, heads := range []int{2, size} {
			t.Run(fmt.Sprint(heads, " heads of ", size), func(t *testing.T) {
				t.Parallel()
				n := newNetwork(t, size)
				for id, m := range n.members {
					m.headless = true
					if m.seeHead(byte(int(id) % heads)); int(id) <= size/3 {
						n.kill(id)
					}
				}
				n.expectLanded("xxxxxxxxxxxxx") // the dead are the first f leaders in one of these
			})
		}
	}
}

// A member that took part in round 1 may be merely slow, and so gets its whole round.
func TestSplitHeadsLandThoughFLeadersVoteAndNeverPropose(t *testing.T) {
	for _, size := range []int{4, 7, 10, 13} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			n := newNetwork(t, size)
			for id, m := range n.members {
				m.headless = true
				m.seeHead(byte(id) % 2)
			}
			n.tamper = func(from, _ cluster.OperatorID, f wire.Frame) wire.Frame {
				c, ok := f.(*wire.Consensus)
				if ok && int(from) <= size/3 {
					// A Commit for nothing is a sign of life, and leaves it open whether round 1 can be won.
					c.Message = qbft.Message{Type: qbft.Commit, Round: 1}
				}
				return f
			}
			n.expectLanded("xxxxxxxxxxxxx")
		})
	}
}

// Each Byzantine leader proposes just before its round ends, to f+1 members. Those members start the votes' timer, and the other f cannot move on alone.
func TestLeadersThatProposeLateToSomeCannotUseUpTheSlot(t *testing.T) {
	for _, size := range []int{4, 7, 10, 13} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			n, f := newNetwork(t, size), cluster.OperatorID(size/3)
			for id, m := range n.members {
				m.headless = true
				m.seeHead(byte(id) % 2)
			}
			round := (2 * time.Second / time.Duration(f+2)).Truncate(step)
			n.tamper = func(from, to cluster.OperatorID, frame wire.Frame) wire.Frame {
				c, ok := frame.(*wire.Consensus)
				if !ok || from > f {
					return frame
				}
				if c.Type == qbft.Propose && to > f && to <= 2*f+1 {
					at, late := n.now.Add(round-2*step), engine.Received{From: from, Frame: wire.Encode(n.now, c)}
					n.delayed[at] = append(n.delayed[at], func() { n.post(to, late) })
				}
				c.Message = qbft.Message{Type: qbft.Commit, Round: 1}
				return c
			}
			n.expectLanded("xxxxxxxxxxxxx")
		})
	}
}

func TestFirstRoundWaitsForVotesThatAreUnderWay(t *testing.T) {
	const trip = 300 * time.Millisecond // longer than that round's timer
	n := newNetwork(t, 13)
	for _, m := range n.members {
		m.headless, m.lag = true, trip
	}
	n.expectLanded("xx")
	n.expectLandedWithin(2*time.Second + 3*trip)
}

func TestSilentLeadersRoundIsCutShort(t *testing.T) {
	landedAfter := func(dropped func(*wire.Consensus) bool) time.Duration {
		n := newNetwork(t, 4)
		leader := n.leader(firstSlot, 2)
		for id, m := range n.members {
			m.seeHead(byte(id))
		}
		n.tamper = func(from, _ cluster.OperatorID, f wire.Frame) wire.Frame {
			if c, ok := f.(*wire.Consensus); ok && from == leader && dropped(c) {
				return nil
			}
			return f
		}
		n.expectLanded("x")
		return n.landed[firstSlot]
	}
	whole := landedAfter(func(c *wire.Consensus) bool { return c.Type == qbft.Propose })
	short := landedAfter(func(*wire.Consensus) bool { return true })
	if whole != chain.Deadline/4 || short != whole/2 {
		t.Errorf("a leader that had voted cost %v, and a silent one %v", whole, short)
	}
}

func TestMemberLeftWithoutCommitsLearnsTheDecision(t *testing.T) {
	n := newNetwork(t, 4)
	n.tamper = func(_, to cluster.OperatorID, f wire.Frame) wire.Frame {
		if c, ok := f.(*wire.Consensus); ok && c.Type == qbft.Commit && to == 2 {
			return nil
		}
		return f
	}
	n.expectReleased(n.members[2], "xxxx")
}

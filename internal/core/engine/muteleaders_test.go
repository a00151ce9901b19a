package engine_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/wire"
)

// mute has some members sign the RANDAO reveal, and take no further part in the proposal.
func (p *proposal) mute(members []cluster.OperatorID) {
	p.hold = func(m *member, action engine.Action) bool {
		send, sends := action.(engine.Send)
		if _, submits := action.(engine.Submit); !sends || !slices.Contains(members, m.Self) {
			return submits && slices.Contains(members, m.Self)
		}
		switch frame, _, _ := wire.Decode(send.Frame); frame := frame.(type) {
		case *wire.Consensus:
			return frame.Instance == p.id
		case *wire.Piece, *wire.Receipt, *wire.GoAhead:
			return true
		}
		return false
	}
}

// The links are too far for a large block body, so honest leaders lose their turns. The faulty leaders come after them.
// A lag of 190 ms in 4 s is like one of 140 ms in the 3 s of Gloas.
func TestMuteLeadersAfterTheLastCallCostNoLargeBlock(t *testing.T) {
	t.Parallel()
	const ms = time.Millisecond
	for _, c := range []struct {
		members    int
		lag, build time.Duration
		mute       []int // by their turns, from 0
	}{
		{7, 140 * ms, 300 * ms, []int{2, 3}},
		{7, 140 * ms, 1400 * ms, []int{2, 3}},
		{7, 190 * ms, 300 * ms, []int{2, 3}},
		{7, 190 * ms, 1400 * ms, []int{1, 2}},
		{7, 280 * ms, 1400 * ms, nil},
		{4, 280 * ms, 300 * ms, []int{1}},
	} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			p := newProposal(t, c.members, 900<<10)
			p.setLag(c.lag)
			p.build = c.build
			var mute []cluster.OperatorID
			for _, turn := range c.mute {
				mute = append(mute, p.leaders[turn])
			}
			p.mute(mute)
			p.runTo(proposalSlot, chain.Deadline)
			if len(p.submitted) == 0 {
				t.Errorf("no block landed in %d rounds", p.round)
			}
		})
	}
}

// Uplinks carry 10 Mbit/s, hops take 140 ms, and two members are dead. No leader's block body fits in an equal share of the time.
func TestAMiddlingBodyOnThinFarLinksKeepsItsLeaderItsRound(t *testing.T) {
	t.Parallel()
	const bytesPerStep, hop = 12_500, 14 * step
	for _, dead := range [][]int{{1, 2}, {2, 3}, {1, 3}} {
		t.Run(fmt.Sprint(dead), func(t *testing.T) {
			p := newProposal(t, 7, 200<<10)
			p.setLag(hop)
			p.build = 1100 * time.Millisecond
			for _, turn := range dead {
				p.kill(p.leaders[turn])
			}
			free := map[cluster.OperatorID]time.Duration{}
			p.hold = func(m *member, action engine.Action) bool {
				send, sends := action.(engine.Send)
				if sends && p.into() >= 0 {
					free[m.Self] = max(free[m.Self], p.into()) + step*time.Duration(len(send.Frame))/bytesPerStep
					p.deliverAfter(free[m.Self].Truncate(step)+hop-p.into(), m.Self, send.To, send.Frame)
				}
				return sends && p.into() >= 0
			}
			p.expectBlock(1, 2500*time.Millisecond)
		})
	}
}

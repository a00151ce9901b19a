package engine_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

// lastCall is when a go-ahead begins to count, on near links.
const lastCall = 3 * time.Second

// beginAt has the members hear of the duty only at a moment into its slot.
func (p *proposal) beginAt(into time.Duration) {
	tell := func(duties ...duty.Duty) {
		for id := range p.members {
			p.post(id, engine.Duties{Kind: duty.KindProposal, Epoch: chain.EpochOf(proposalSlot), Duties: duties})
		}
	}
	tell()
	p.runTo(proposalSlot, into-step)
	tell(duty.Duty{Kind: duty.KindProposal, Slot: proposalSlot})
}

// deliverAfter hands a member a frame of another's, after a while.
func (p *proposal) deliverAfter(wait time.Duration, from, to cluster.OperatorID, frame []byte) {
	at := p.now.Add(wait)
	p.delayed[at] = append(p.delayed[at], func() { p.post(to, engine.Received{From: from, Frame: frame}) })
}

// stallAsLeaders makes some members Byzantine. They vote for nothing and submit nothing. As leaders they propose after
// a delay, give the go-ahead at once, and send a byte of their block bodies every 100 ms.
func (p *proposal) stallAsLeaders(liars []cluster.OperatorID, delay time.Duration) {
	p.hold = func(m *member, action engine.Action) bool {
		send, sends := action.(engine.Send)
		isLiar := slices.Contains(liars, m.Self)
		if _, submits := action.(engine.Submit); !sends || !isLiar {
			return submits && isLiar
		}
		frame, _, _ := wire.Decode(send.Frame)
		vote, votes := frame.(*wire.Consensus)
		if _, isPiece := frame.(*wire.Piece); !votes || vote.Instance != p.id {
			return isPiece
		}
		if vote.Type == qbft.Propose {
			tell := func(wait time.Duration, f wire.Frame) {
				p.deliverAfter(m.lag+delay+wait, m.Self, send.To, wire.Encode(p.now.Add(delay+wait), f))
			}
			tell(0, vote)
			tell(0, &wire.GoAhead{Instance: p.id, Outline: qbft.DigestOf(vote.Value)})
			for index := range uint32(40) {
				piece := &wire.Piece{Instance: p.id, BodySize: uint32(p.sizes[m.Self]), Index: index, Bytes: []byte{0}}
				tell(time.Duration(index)*100*time.Millisecond, piece)
			}
		}
		return vote.Type != qbft.RoundChange
	}
}

// The first f leaders use up all the time that they are given. The next one's block must land, whatever its size.
func TestFStallingLeadersLeaveTheNextOneItsTime(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for _, c := range []struct {
		members, size int
		lag, build    time.Duration
	}{
		{4, 300 << 10, 100 * time.Millisecond, 1100 * time.Millisecond},
		{7, 300 << 10, 100 * time.Millisecond, 1100 * time.Millisecond},
		{7, 8 << 10, 140 * time.Millisecond, 1900 * time.Millisecond},
		{10, 8 << 10, 100 * time.Millisecond, 1900 * time.Millisecond},
		{13, 8 << 10, 100 * time.Millisecond, 1500 * time.Millisecond},
	} {
		for _, delay := range []time.Duration{0, c.lag} {
			t.Run(fmt.Sprintf("%+v, delay %v", c, delay), func(t *testing.T) {
				p := newProposal(t, c.members, c.size)
				p.setLag(c.lag)
				p.build = c.build
				f := p.committee().F()
				p.stallAsLeaders(p.leaders[:f], delay)
				p.expectBlock(f+1, chain.Deadline)
			})
		}
	}
}

// Four turns of the least length, and then a round, take 2.02 s on these links.
func TestFourStallingLeadersLeaveTheFifthItsTimeAfterALongBuild(t *testing.T) {
	t.Parallel()
	known.Bug(t, "M27", `Want the block of round 5`)
	p := newProposal(t, 13, 8<<10)
	p.setLag(100 * time.Millisecond)
	p.build = 2200 * time.Millisecond
	p.stallAsLeaders(p.leaders[:4], 0)
	p.expectBlock(5, chain.Deadline)
}

// The honest first leader's block is the only large one, and its block body is too slow. Two stalling leaders follow.
func TestARoundThatIsLostToItsBlocksSizeCountsAsNoFaultyLeaders(t *testing.T) {
	t.Parallel()
	p := newProposal(t, 7, smallBlock)
	p.sizes[p.leaders[0]] = largeBlock
	p.setLag(100 * time.Millisecond)
	p.build = 1100 * time.Millisecond
	p.stallAsLeaders(p.leaders[1:3], 0)
	p.coldLinks()
	p.expectBlock(4, chain.Deadline)
}

// The first leader is honest, but its node is slow. The liar leads the second round, which could be the last.
func TestALiarThatFollowsALateLeaderCannotWaitForTheLastCall(t *testing.T) {
	t.Parallel()
	for _, cold := range []bool{false, true} {
		p := newProposal(t, 4, largeBlock)
		p.setLag(step)
		p.stallAsLeaders(p.leaders[1:2], 0)
		stall := p.hold
		p.hold = func(m *member, action engine.Action) bool {
			p.build = 0
			if m.Self == p.leaders[0] {
				p.build = time.Second
			}
			return stall(m, action)
		}
		if cold {
			p.coldLinks()
		}
		p.expectBlock(3, lastCall+100*time.Millisecond)
	}
}

func TestEvenAfterTheLastCallALeaderGainsNoTrustByMakingItsBlockLarge(t *testing.T) {
	t.Parallel()
	p := newProposal(t, 4, smallBlock)
	p.sizes[p.leaders[0]] = largeBlock
	p.withhold()
	p.beginAt(lastCall)
	p.expectBlock(2, lastCall+500*time.Millisecond)
}

// A member of an earlier release, or one on far links, would heed it before this leader's turn is over.
func TestADeafLeaderGivesNoGoAheadAtTheEndOfItsTurn(t *testing.T) {
	t.Parallel()
	p := newProposal(t, 4, largeBlock)
	p.runTo(proposalSlot, -step)
	wentAhead := false
	p.tamper = func(from, to cluster.OperatorID, f wire.Frame) wire.Frame {
		_, goesAhead := f.(*wire.GoAhead)
		wentAhead = wentAhead || goesAhead && from == p.leaders[0]
		if to == p.leaders[0] {
			return nil
		}
		return f
	}
	p.runTo(proposalSlot, chain.Deadline)
	if wentAhead {
		t.Error("the leader gave the go-ahead")
	}
}

// The leader dies as it proposes, before its go-ahead has left. A liar gives one in its place.
func TestEvenAfterTheLastCallOnlyTheLeadersGoAheadCounts(t *testing.T) {
	t.Parallel()
	for _, cold := range []bool{false, true} {
		p := newProposal(t, 7, largeBlock)
		p.tamper = func(from, to cluster.OperatorID, f wire.Frame) wire.Frame {
			m, votes := f.(*wire.Consensus)
			switch {
			case from != p.leaders[0] || p.round == 0:
			case votes && m.Type == qbft.Propose:
				p.deliverAfter(step, p.leaders[6], to, wire.Encode(p.now, &wire.GoAhead{Instance: p.id, Outline: qbft.DigestOf(m.Value)}))
				p.kill(from)
			default:
				return nil
			}
			return f
		}
		if cold {
			p.coldLinks()
		}
		p.beginAt(lastCall)
		p.expectBlock(2, lastCall+500*time.Millisecond)
	}
}

// One member of 4 is dead, and no block body fits in a turn. The last call's proposal reaches one member too late, and it
// leaves the round. It is alone, so nobody has to follow it. But the two others are no quorum.
func TestBesideADeadMemberNobodyWaitsInARoundThatAnotherHasLeft(t *testing.T) {
	t.Parallel()
	p := newProposal(t, 4, largeBlock)
	p.setLag(100 * time.Millisecond)
	p.build = 1100 * time.Millisecond
	p.kill(p.leaders[3])
	p.tamper = func(from, to cluster.OperatorID, f wire.Frame) wire.Frame {
		if m, ok := f.(*wire.Consensus); ok && m.Instance == p.id && from == p.leaders[1] && to == p.leaders[0] &&
			m.Round == 2 && m.Type != qbft.RoundChange {
			return nil
		}
		return f
	}
	p.coldLinks()
	p.expectBlock(3, 3500*time.Millisecond)
}

// Each frame takes 10 to 70 ms, on links with no limit. Jitter is no queue, and must not keep the windows small.
func TestALargeBodyIsNotSlowedByJitter(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		random := rand.New(rand.NewPCG(seed, 0))
		p := newProposal(t, 4, 300<<10)
		p.hold = func(m *member, action engine.Action) bool {
			send, sends := action.(engine.Send)
			if sends {
				p.deliverAfter(step*time.Duration(1+random.IntN(7)), m.Self, send.To, send.Frame)
			}
			return sends
		}
		p.expectBlock(1, time.Second)
	}
}

// Every uplink carries 20 Mbit/s, so a copy of 21 blobs takes 1.2 s. The members of a committee of 7 need two before
// they vote, and no leader has time for that. The third gives the go-ahead, and dies before it has the partials.
func TestOnThinUplinksTheLastLeadersCrashLosesNoBlock(t *testing.T) {
	t.Parallel()
	known.Bug(t, "M4", `signed a block that nobody could submit`)
	const bytesPerStep = 25_000
	p := newProposal(t, 7, 21*128<<10)
	p.build = 1100 * time.Millisecond
	free := map[cluster.OperatorID]time.Duration{}
	p.hold = func(m *member, action engine.Action) bool {
		if sign, signs := action.(engine.Sign); signs && sign.Requests[0].Duty.Kind == duty.KindProposal {
			p.kill(p.leaders[2])
		}
		send, sends := action.(engine.Send)
		if sends && p.into() >= 0 {
			free[m.Self] = max(free[m.Self], p.into()) + step*time.Duration(len(send.Frame))/bytesPerStep
			p.deliverAfter((free[m.Self]-p.into()).Truncate(step)+2*step, m.Self, send.To, send.Frame)
		}
		return sends && p.into() >= 0
	}
	p.runTo(proposalSlot, chain.Deadline)
	if len(p.signers) > 0 && len(p.submitted) == 0 {
		t.Errorf("%v signed a block that nobody could submit", p.signers)
	}
}

package engine_test

import (
	"fmt"
	"testing"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

var forkedTarget = duty.Root{0xf0}

// see has a member's beacon node name a head and a target. A node whose head is not the slot's block announces nothing more.
func (m *member) see(s duty.Slot, head, target duty.Root) {
	m.headless = head != blockOf(s) && target != forkedTarget
	m.answer = func(a duty.Attestation) duty.Attestation { a.Head, a.Target.Root = head, target; return a }
}

// forEachOddMember runs a slot as arrange sets it up, and expects the target that arrange returns. Zero means that nothing lands.
// Each member is the odd one once, so that the odd one leads each round once.
func forEachOddMember(t *testing.T, s duty.Slot, arrange func(n *network, odd *member, others []*member) (want duty.Root)) {
	for odd := range cluster.OperatorID(4) {
		t.Run(fmt.Sprint("operator ", odd+1), func(t *testing.T) {
			n := newNetwork(t, 4)
			n.runTo(s, -step)
			var got duty.Root
			n.intercept = func(_ *member, action engine.Action) bool {
				if submit, ok := action.(engine.Submit); ok {
					got = submit.Message.(duty.Attestation).Target.Root
				}
				return false
			}
			want := arrange(n, n.members[odd+1], []*member{n.members[(odd+1)%4+1], n.members[(odd+2)%4+1], n.members[(odd+3)%4+1]})
			if n.runTo(s+1, -step); got != want {
				t.Errorf("the target %v landed, want %v", got, want)
			}
		})
	}
}

func TestOneNodeOnAForkDoesNotGetItsTargetSigned(t *testing.T) {
	const s = firstSlot + 2
	forEachOddMember(t, s, func(_ *network, odd *member, others []*member) duty.Root {
		odd.see(s, duty.Root{0xf1}, forkedTarget)
		others[0].see(s, blockOf(s), blockOf(firstSlot))
		others[1].see(s, blockOf(s-1), blockOf(firstSlot))
		others[2].see(s, blockOf(firstSlot), blockOf(firstSlot))
		return blockOf(firstSlot)
	})
}

// Two members first see the fork's value while their nodes have no block of this epoch. That block comes before any leader proposes.
func TestATargetIsJudgedAgainOnceTheEpochsBlockHasCome(t *testing.T) {
	const s = firstSlot + 1
	forEachOddMember(t, s, func(n *network, odd *member, others []*member) duty.Root {
		odd.see(s, duty.Root{0xf1}, forkedTarget)
		others[0].see(s, blockOf(s), blockOf(firstSlot))
		for _, late := range others[1:] {
			late.see(s, blockOf(firstSlot-1), blockOf(firstSlot-1))
			n.post(late.Self, engine.Head{Slot: firstSlot - 1, Root: blockOf(firstSlot - 1)})
		}
		n.runTo(s, n.members[1].AttestationWait/2)
		for _, late := range others[1:] {
			late.see(s, blockOf(firstSlot), blockOf(firstSlot))
			n.post(late.Self, engine.Head{Slot: firstSlot, Root: blockOf(firstSlot)})
		}
		return blockOf(firstSlot)
	})
}

func TestNodesOnTwoForksSignNeitherTarget(t *testing.T) {
	for _, s := range []duty.Slot{firstSlot, firstSlot + 2} {
		forEachOddMember(t, s, func(_ *network, odd *member, others []*member) duty.Root {
			odd.see(s, forkedTarget, forkedTarget)
			others[0].see(s, forkedTarget, forkedTarget)
			others[1].see(s, blockOf(s), blockOf(firstSlot))
			others[2].see(s, blockOf(s), blockOf(firstSlot))
			return duty.Root{}
		})
	}
}

// The event stream is silent, so only the attestation data shows that the node has a block of this epoch.
func TestAHeadBeyondTheTargetShowsThatTheNodeKnowsIt(t *testing.T) {
	forEachOddMember(t, firstSlot, func(n *network, odd *member, others []*member) duty.Root {
		n.kill(others[0].Self)
		odd.see(firstSlot, forkedTarget, forkedTarget)
		others[1].see(firstSlot, forkedTarget, forkedTarget)
		others[2].see(firstSlot, duty.Root{0xa1}, duty.Root{0xa0})
		return duty.Root{}
	})
}

func TestInTheFirstSlotAMemberThatLacksTheBlockFollowsThoseThatHaveIt(t *testing.T) {
	forEachOddMember(t, firstSlot, func(n *network, late *member, others []*member) duty.Root {
		n.kill(others[0].Self) // so the late member's vote is needed
		late.see(firstSlot, blockOf(firstSlot-1), blockOf(firstSlot-1))
		for _, m := range others {
			m.see(firstSlot, blockOf(firstSlot), blockOf(firstSlot))
		}
		return blockOf(firstSlot)
	})
}

// The odd member has the epoch's first block. The others' nodes have dropped it, and refuse its target.
func TestOnlyInTheFirstSlotMayAVoteNameTheBlockBefore(t *testing.T) {
	for s, want := range map[duty.Slot]duty.Root{firstSlot: blockOf(firstSlot - 1), firstSlot + 1: {}} {
		forEachOddMember(t, s, func(n *network, odd *member, others []*member) duty.Root {
			n.kill(others[0].Self)
			odd.see(s, blockOf(s), blockOf(firstSlot))
			for _, m := range others {
				m.see(s, blockOf(firstSlot-1), blockOf(firstSlot-1))
				m.headless = false
			}
			return want
		})
	}
}

// A node that rejects a bad chain shows only empty slots. Its member is never needed for the bad chain's target.
func TestAfterTheFirstSlotANodeWithNoBlockOfTheEpochRefusesOtherTargets(t *testing.T) {
	const s = firstSlot + 1
	forEachOddMember(t, s, func(n *network, odd *member, others []*member) duty.Root {
		for _, m := range []*member{odd, others[0]} {
			m.see(s, forkedTarget, forkedTarget)
		}
		for _, m := range others[1:] {
			m.see(s, blockOf(firstSlot-1), blockOf(firstSlot-1))
			n.post(m.Self, engine.Head{Slot: firstSlot - 1, Root: blockOf(firstSlot - 1)})
		}
		return duty.Root{}
	})
}

// Another client has asked the odd member's node too early.
// The node keeps that answer after it announces the block.
func TestInTheFirstSlotANodeThatStillNamesTheBlockBeforeLacksTheBlock(t *testing.T) {
	forEachOddMember(t, firstSlot, func(n *network, odd *member, others []*member) duty.Root {
		n.kill(others[0].Self)
		odd.see(firstSlot, blockOf(firstSlot-1), blockOf(firstSlot-1))
		odd.headless = false
		for _, m := range others {
			m.see(firstSlot, blockOf(firstSlot), blockOf(firstSlot))
		}
		return blockOf(firstSlot)
	})
}

// The block of an epoch's second slot orphans the first. It comes while the votes for that orphan are on their way.
func TestATargetThatOurNodeHasAbandonedIsNotSigned(t *testing.T) {
	const s = firstSlot + 1
	n := newChainNetwork(t, 4)
	n.runTo(s, -step)
	for _, m := range n.members {
		m.lag = 10 * step
		m.blockLag = n.attestationWait + 5*step
		m.answer = func(a duty.Attestation) duty.Attestation {
			a.Head = blockOf(m.announced)
			a.Target.Root = blockOf(firstSlot)
			if m.announced == s {
				a.Target.Root = blockOf(firstSlot - 1)
			}
			return a
		}
	}
	n.runTo(s+1, -step)
	if got := n.votes[s].Target.Root; got != blockOf(firstSlot-1) {
		t.Errorf("the target %v landed, want the block before the orphan", got)
	}
}

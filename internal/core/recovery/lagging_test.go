package recovery_test

import (
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/known"
)

// namesUntil has the node name a source in each slot of epoch 5, up to the last. With a head of its own, it has a block
// of that epoch.
func (o *operator) namesUntil(last duty.Slot, source duty.Epoch, head duty.Root) {
	for s := duty.Slot(50); s <= last; s++ {
		o.runTo(s, time.Second)
		data := o.vote(s, source)
		data.Head = head
		o.do(func() { o.HearSource(data) })
	}
}

// signedSource3 returns an operator that has signed source 3 in epoch 4, and attests next in slot 58.
func signedSource3(t *testing.T) *operator {
	o := owner(t, 49)
	o.plans(49, 3)
	o.signs(49, 3)
	o.lists(58, 0)
	return o
}

func TestAMemberThatHearsNobodyDoesNotPlanByANodeThatMayLag(t *testing.T) {
	o := signedSource3(t)
	o.namesUntil(56, 3, duty.Root{})
	expect(t, "a plan", o.hasPlan(5), false)
	expect(t, "fenced", o.State().Fenced, 0)
	o.runTo(57, time.Second)
	o.do(func() { o.HearSource(o.vote(57, 4)) })
	o.allows(58, 4, nil)

	o = owner(t, 49) // it has no plan for epoch 4, so blocks do not show that the source has stayed
	o.lists(58, 0)
	o.namesUntil(56, 2, duty.Root{1})
	expect(t, "a plan", o.hasPlan(5), false)
}

func TestADoubtfulSourceIsPlannedOnTheWordOfFPlus1OthersOrInItsOwnSlot(t *testing.T) {
	o := signedSource3(t)
	o.namesUntil(51, 3, duty.Root{})
	o.receives(&wire.Reports{Epoch: 5, NodeSource: 3}, 2, 2)
	o.receives(&wire.Reports{Epoch: 4, NodeSource: 3}, 3)
	o.hearsPlan(58, 2, 4)
	o.allows(58, 3, slashing.ErrAwaitingPlan)
	o.hearsPlan(58, 3, 3)
	o.allows(58, 3, nil)

	o = signedSource3(t)
	o.namesUntil(58, 3, duty.Root{})
	o.allows(58, 3, nil)
}

// Without that plan, a restart would leave the member without a plan until the chain finalises.
func TestAMemberThatHearsNobodyPlansAsFinalityStops(t *testing.T) {
	o := signedSource3(t)
	o.namesUntil(51, 3, duty.Root{1})
	o.start(o.image())
	o.allows(58, 3, nil)
}

// Until slot 51 this member sees just what the one above does. But its node is wrong, and is put right in time.
func TestANodeThatKeepsUpButNamesTheOldSourceCostsNoEpoch(t *testing.T) {
	known.Bug(t, "M69", `not the one that was planned`)
	o := signedSource3(t)
	o.namesUntil(51, 3, duty.Root{1})
	o.runTo(57, time.Second)
	o.do(func() { o.HearSource(o.vote(57, 4)) })
	o.allows(58, 4, nil)
}

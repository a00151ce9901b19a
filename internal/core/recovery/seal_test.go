package recovery_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/dealer"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
)

// planning returns a member in slot 52 that has planned epochs 4 and 5 with two sources. old is nil while the log is unread.
func planning(t *testing.T, old *slashing.OldReaders, first, second duty.Epoch) *operator {
	o := owner(t, 41)
	if old != nil {
		o.Guard.SetOldReaders(dealer.Pool, *old)
	}
	o.plansSurely(41, first)
	o.plansSurely(52, second)
	return o
}

// plansSurely has the node name a source in the validator's own slot, so that nothing delays the plan.
func (o *operator) plansSurely(s duty.Slot, source duty.Epoch) {
	o.t.Helper()
	o.runTo(s, midSlot)
	o.plans(s, source)
}

var shutOut = &slashing.OldReaders{ReadNothing: true}

// startBlind starts an image that gets no view.
func (o *operator) startBlind(image *memdisk.Disk) {
	o.start(image)
	o.blind = true
	start, _ := o.Start()
	o.do(func() { o.HearView(recovery.View{Start: start, Pool: dealer.Pool}) })
}

func (o *operator) expectPass(want bool) {
	o.t.Helper()
	expect(o.t, "the pass by a seal", o.Guard.StartCheck(o.validator(0)).Reason == slashing.PassedBySeal, want)
}

func (o *operator) expectLimit(want error) {
	o.t.Helper()
	o.do(o.hearClocks)
	epoch := o.chain.EpochOf(o.State().StartSlot)
	if slot, _ := o.chain.SlotAt(o.now); o.chain.EpochOf(slot) > epoch {
		epoch = o.chain.EpochOf(slot)
	}
	expect(o.t, "the limit", o.CheckSigningLimit(o.validator(0), o.limitAt(epoch-1, epoch+1)), want)
}

func TestASealPassesAStartInItsEpochAndHoldsUpAHandover(t *testing.T) {
	o := planning(t, shutOut, 1, 1)
	sealed := o.image()
	o.expectLimit(slashing.ErrSealed)
	o.startBlind(sealed)
	o.expectPass(true)
	o.expectLimit(slashing.ErrSealed)

	o.plansSurely(62, 5) // the pass outlasts the plan that gave it
	o.expectPass(true)
	o.expectLimit(nil)
	o.startBlind(sealed)
	o.expectPass(false)
}

func TestWhichPlansAreNotSealed(t *testing.T) {
	seesEnd := &slashing.OldReaders{SeeEnd: map[cluster.GenerationID]bool{committees()[1].Validator(0).GenerationID(): true}}
	limited := owner(t, 41)
	limited.Guard.SetOldReaders(dealer.Pool, *shutOut)
	limited.plansSurely(41, 1)
	limited.runTo(51, midSlot)
	limited.limitsAt(limited.limitAt(4, 6), 4, 6)
	limited.plansSurely(52, 1)
	for name, o := range map[string]*operator{
		"the log is unread":       planning(t, nil, 1, 1),
		"v0.3.1 reads on":         planning(t, &slashing.OldReaders{ReadOn: true}, 1, 1),
		"v0.3.1 reads the switch": planning(t, seesEnd, 1, 1),
		"the source is new":       planning(t, shutOut, 1, 4),
		"the last source was new": planning(t, shutOut, 3, 3),
		"a limit was given":       limited,
	} {
		t.Run(name, func(t *testing.T) {
			o.t = t
			o.startBlind(o.image())
			o.expectPass(false)
			o.expectLimit(nil)
		})
	}
}

func TestAStartThatLacksItsEpochsPlanHandsOverOnlyIfNoImageCanHaveSealed(t *testing.T) {
	for source, want := range map[duty.Epoch]error{1: slashing.ErrSealed, 3: nil} {
		o := owner(t, 41)
		empty := o.image()
		o.plansSurely(41, source)
		before := o.image()
		o.runTo(52, midSlot)
		o.start(before)
		o.expectLimit(want)
		o.start(empty)
		o.expectLimit(slashing.ErrSealed)
		o.runTo(60, midSlot)
		o.expectLimit(nil)
	}
}

func TestAMovedPlanIsAsSealedAsItWas(t *testing.T) {
	for _, sealed := range []bool{true, false} {
		o := planning(t, map[bool]*slashing.OldReaders{true: shutOut}[sealed], 1, 1)
		o.Guard.SetOldReaders(dealer.Pool, *shutOut)
		o.runTo(55, midSlot)
		o.plans(57, 1)
		o.startBlind(o.image())
		o.expectPass(sealed)
	}
}

func TestASealPassesNoStartThatThePeersPutInALaterEpoch(t *testing.T) {
	o := planning(t, shutOut, 1, 1)
	o.awaitsPeers = true
	o.startBlind(o.image())
	o.hearsClock(2, 0)
	o.hearsClock(3, 10*o.chain.SlotLength)
	o.expectPass(false)
	o.hearsClock(4, 0)
	o.expectPass(true)
}

// The pass rested on the view of a start in epoch 1, which should have shown a switch whose first epoch is 2.
func TestAViewEndsASealsPassOnlyIfItProvesItWrong(t *testing.T) {
	for first, passes := range map[duty.Epoch]bool{2: false, 3: true} {
		o := planning(t, shutOut, 1, 1)
		o.start(o.image())
		start, _ := o.Start()
		view, id := dealer.View(o.cluster, o.self, start), o.validator(0).GenerationID()
		view.Ended[id], view.EndsIn = true, map[cluster.GenerationID]duty.Epoch{id: first}
		o.do(func() { o.HearView(view) })
		o.expectPass(passes)
	}
}

// A later process could start in epoch 5, and find its seal. Before genesis there is none.
func TestNoLimitIsGivenInAStartEpochThatHasNotBegun(t *testing.T) {
	o := planning(t, shutOut, 1, 4)
	o.runTo(60, -900*ms)
	o.start(o.image())
	o.expectLimit(slashing.ErrSealed)
	o.runTo(60, midSlot)
	o.expectLimit(nil)

	o = newOperator(t, 0, -midSlot)
	o.start(o.disk)
	o.do(o.hearClocks)
	expect(t, "a limit before genesis", o.CheckSigningLimit(o.validator(0), o.limitAt(0, 1)), nil)
}

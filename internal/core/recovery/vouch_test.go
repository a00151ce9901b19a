package recovery_test

import (
	"errors"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
)

func TestVouchingTakesTheDisksWordUntilTheNextStart(t *testing.T) {
	o := keeper(t, 30)
	o.plans(35, 2)
	o.confirms(35, 2, true)
	o.runTo(53, midSlot)
	o.start(o.image())
	o.refuses(55, 1)
	o.do(o.Vouch)
	o.expectStart(53)
	o.refuses(55, 2) // the start epoch
	o.runTo(60, midSlot)
	o.refuses(65, 1) // the disk shows that source 2 was confirmed
	o.plans(65, 2)
	o.sees(66, 2)
	o.do(o.Vouch)
	o.allows(66, 2, slashing.ErrOffPlan)

	o.runTo(73, midSlot)
	o.stall(time.Minute)
	o.refuses(79, 2)
	o.runTo(80, midSlot)
	o.refuses(85, 2)
}

func TestVouchingDropsAPlanThatWasNeverUsed(t *testing.T) {
	o := misled(t)
	o.start(o.image())
	o.runTo(60, midSlot)
	o.refuses(60, 1)
	o.do(o.Vouch)
	o.allows(60, 1, nil)
	expect(t, "validators refused", o.State().VouchRefused, 0)
}

func TestVouchingKeepsToTheVotesInTheStore(t *testing.T) {
	o := startedIn(t, 53)
	o.sees(55, 3)
	o.hears(55, 3, 2, 3, 4)
	o.signs(55, 3)
	o.runTo(60, midSlot)
	o.do(o.Vouch)
	o.sees(65, 2)
	expect(t, "the lowest source", o.report().Reports[0].LowestSource, 3)
	o.plans(65, 3) // which it could not, had it planned source 2
}

func TestVouchingDropsASourceThatWasOnlyAdopted(t *testing.T) {
	o := keeper(t, 53)
	o.start(o.image())
	o.refuses(55, 1)
	o.hears(55, 4, 2, 3, 4)
	o.runTo(60, midSlot)
	o.refuses(65, 2)
	o.do(o.Vouch)
	o.allows(65, 2, nil)
}

func TestVouchingDoesNothingBeforeTheStartIsPlaced(t *testing.T) {
	o := newOperator(t, 53, midSlot)
	o.noteShares()
	o.nodes[0].down = true
	o.start(o.disk)
	o.do(o.Vouch)
	o.nodes[0].down = false
	o.runTo(54, midSlot)
	o.refuses(55, 4)
	o.runTo(60, midSlot)
	o.refuses(65, 3)
}

func TestAConfirmationLeavesOnlyOnceItsSourceIsSynced(t *testing.T) {
	o := misled(t)
	o.disk.SetHook(func(memdisk.Op) error { return errors.New("input/output error") })
	o.confirms(55, 4, false)
	o.disk.SetHook(nil)
	o.confirms(55, 4, true)

	o.start(o.image()) // a power cut
	o.runTo(60, midSlot)
	o.do(o.Vouch)
	o.refuses(60, 1)
}

func TestConfirmingASourceThatIsOnTheDiskCostsNoWrite(t *testing.T) {
	o := misled(t)
	o.signs(55, 4)
	o.disk.SetHook(func(op memdisk.Op) error {
		t.Errorf("the disk was used: %+v", op)
		return nil
	})
	o.confirms(55, 4, true)
}

func TestAVouchIsRefusedForAnEmptiedStoreUntilItHasAVote(t *testing.T) {
	o := misled(t)
	o.signs(55, 4)
	o.runTo(56, midSlot)
	o.start(memdisk.New())
	o.do(o.Vouch)
	expect(t, "validators refused", o.State().VouchRefused, 2)
	o.refuses(58, 4)
	o.runTo(60, midSlot)
	o.refuses(60, 1)

	o.plans(65, 4)
	o.signs(65, 4)
	o.runTo(83, midSlot)
	o.start(o.image())
	o.do(o.Vouch)
	expect(t, "validators refused", o.State().VouchRefused, 1) // validator 1 has not voted
	o.runTo(90, midSlot)
	o.plans(95, 4)
}

// The store that was lost may have held a plan of ours for the same epoch.
func TestAVouchGivesNoSecondPlanForAnEpochWithAVote(t *testing.T) {
	o := fenced(t)
	o.hears(55, 1, 2, 3, 4)
	o.signs(55, 1)
	o.runTo(56, midSlot)
	o.start(o.image())
	o.do(o.Vouch)
	o.sees(58, 1)
	o.sees(58, 4)
	_, written := o.Guard.Written(o.validator(0))
	expect(t, "a plan of our own", written, false)
	o.allows(58, 4, slashing.ErrConflict)

	// A store of version 3 has that vote, and not the plan that was adopted for it.
	o = newOperator(t, 56, midSlot)
	store, err := slashing.Open(o.disk, slashing.Owner{})
	expect(t, "the error", err, nil)
	store.NoteNewShare(o.validator(0).PublicKey, 0)
	store.Raise(o.validator(0).PublicKey, slashing.WatermarkAfter(o.vote(55, 1)))
	expect(t, "the error", store.Commit(), nil)
	o.start(o.disk)
	o.do(o.Vouch)
	o.sees(58, 1)
	o.sees(58, 4)
	expect(t, "a plan", o.hasPlan(5), false)
}

// Another start, with a slower clock, could yet sign under the plan for epoch 5.
func TestAVouchWaitsUntilTheStartEpochHasBegun(t *testing.T) {
	o := misled(t)
	o.runTo(60, -900*ms)
	o.start(o.image())
	o.do(o.Vouch)
	expect(t, "the report for epoch 5", o.report().Reports[0].LowestSource, 5)
	o.runTo(61, midSlot)
	o.sees(61, 1)
	expect(t, "that report in epoch 6", o.report().Reports[0].LowestSource, 1)
	o.runTo(71, midSlot)
	o.plans(71, 1)
}

package recovery_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
)

// fenced returns an operator that has started in slot 53, and lacks the plan of a vote in slot 55 with source 1.
func fenced(t *testing.T) *operator {
	o := startedIn(t, 53)
	o.refuses(55, 1)
	return o
}

func TestAPlanIsAdoptedOnTheWordOf2fPlus1OtherMembers(t *testing.T) {
	for f, c := range committees() {
		for _, self := range c.Committees()[0].Members {
			t.Run(fmt.Sprintf("f=%d self=%d", f, self), func(t *testing.T) {
				o := newOperator(t, 53, midSlot)
				o.self, o.cluster = self, c
				o.start(o.disk)
				o.sees(55, 1)
				others := slices.DeleteFunc(slices.Clone(c.Committees()[0].Members), func(id cluster.OperatorID) bool { return id == self })
				expect(t, "members asked", o.askedWhom, others)
				o.hears(55, 1, slices.Concat(others[:2*f], others[:2*f], []cluster.OperatorID{self, 9})...)
				o.hears(55, 2, others[2*f:]...)
				o.hears(56, 1, others[2*f:]...)
				o.allows(55, 1, slashing.ErrAwaitingPlan)
				o.confirms(55, 1, false)
				expect(t, "validators waiting", o.State().Waiting, []duty.ValidatorIndex{0})

				o.hears(55, 1, others[2*f])
				o.allows(55, 1, nil)
				o.confirms(55, 1, true)
				expect(t, "validators fenced", o.State().Fenced, 0)
			})
		}
	}
}

func TestAConfirmationIsForOneValidatorGenerationAndEpoch(t *testing.T) {
	o := startedIn(t, 53)
	o.lists(55, 0, 1)
	o.hears(65, 1, 2, 3, 4)
	o.allows(65, 1, slashing.ErrAwaitingPlan)
	o.hears(55, 1, 2, 3, 4)
	o.allowsFor(o.validator(1), 55, 1, slashing.ErrAwaitingPlan)

	o = fenced(t)
	old := o.handOver(1, 5)
	o.receives(&wire.Confirmations{Plans: planOf(old, 55, 1)}, 2, 3)
	o.hears(55, 1, 4)
	o.allows(55, 1, slashing.ErrAwaitingPlan)
	o.hears(55, 1, 2, 3)
	o.allows(55, 1, nil)
}

func TestAnAdoptedPlanSetsTheLowestSource(t *testing.T) {
	o := fenced(t)
	o.hears(55, 2, 2, 3, 4)
	o.runTo(60, midSlot)
	o.refuses(65, 1)
	o.plans(65, 2)
}

func TestAnAdoptedPlanGoesBeforeOurOwn(t *testing.T) {
	o := owner(t, 50)
	o.plans(57, 4) // on a branch that the others never saw
	o.sees(55, 2)
	o.hears(55, 2, 2, 3, 4)
	o.allows(55, 2, nil)
	o.allows(57, 4, slashing.ErrOffPlan)
	o.confirms(55, 2, true)
	o.confirms(57, 4, false)
	o.runTo(60, midSlot)
	o.plans(65, 2)
}

func TestAStartForgetsWhatWasHeard(t *testing.T) {
	o := fenced(t)
	o.hears(55, 1, 4)
	o.stall(15 * time.Second)
	o.refuses(55, 1)
	o.hears(55, 1, 2, 3)
	o.wallAhead = 1100 * ms
	o.run(time.Second)
	o.hears(55, 1, 4)
	o.allows(55, 1, slashing.ErrAwaitingPlan)
	o.runTo(60, midSlot)
	o.refuses(65, 1)
}

func TestAStartJustBeforeAnEpochAdoptsOnlyForThatEpoch(t *testing.T) {
	o := newOperator(t, 60, -900*ms)
	o.start(o.disk)
	o.sees(59, 1)
	o.sees(65, 1)
	o.hears(59, 1, 2, 3, 4)
	expect(t, "a plan for epoch 5", o.hasPlan(5), false)
	o.hears(65, 1, 2, 3, 4)
	o.allows(65, 1, nil)
}

func TestOnlySavedPlansAreConfirmedAndSavingIsTriedAgain(t *testing.T) {
	o := owner(t, 50)
	o.disk.SetHook(func(memdisk.Op) error { return errors.New("input/output error") })
	o.plans(55, 4)
	o.runTo(52, midSlot)
	o.confirms(55, 4, false)
	expect(t, "a report", o.report(), nil)
	o.disk.SetHook(nil)
	o.runTo(53, askAfter)
	o.confirms(55, 4, true)
	o.confirms(45, 4, false)
	o.confirms(65, 4, false)
	o.start(o.image())
	o.confirms(55, 4, true)
}

func TestTheOthersAreAskedAtOnceAndThenOnceASlotUntilTheyAgree(t *testing.T) {
	o := fenced(t)
	o.runTo(56, midSlot)
	o.hears(55, 1, 2, 3, 4)
	o.runTo(59, midSlot)
	at := func(s duty.Slot, into time.Duration) time.Time { return o.chain.Start(s).Add(into) }
	expect(t, "asked", o.asked, []time.Time{at(53, midSlot), at(54, askAfter), at(55, askAfter), at(56, askAfter)})
	o.expectSaidOnce("wait for an epoch plan")
	o.expectSaidOnce("caught up")
}

func TestAskingEndsOnceTooFewAreLeftForAnotherPlan(t *testing.T) {
	o := owner(t, 50)
	o.plans(55, 4)
	o.sees(57, 4)
	o.hearsPlan(55, 4, 2) // it may lie, and adopt another plan yet
	o.runTo(51, midSlot)
	o.hearsPlan(55, 4, 3)
	o.runTo(59, midSlot)
	expect(t, "asks", len(o.asked), 2)
}

func TestAnOwnerBehindTheFenceAsksAndSaysWhatAPersonCanDo(t *testing.T) {
	o := startedIn(t, 53)
	o.runTo(60, midSlot)
	o.refuses(68, 1)
	o.runTo(65, midSlot)
	o.expectSaidOnce("splitkey vouch")
	o.hears(68, 1, 2, 3, 4)
	o.allows(68, 1, nil)
}

// A beacon node's list may leave out the duties that are past. The validator still needs this epoch's source for the next.
func TestAValidatorThatIsListedOnlyForTheNextEpochCatchesUpInThisOne(t *testing.T) {
	o := startedIn(t, 53)
	o.lists(55, 1)
	o.lists(65, 0, 1)
	o.hears(51, 1, 2, 3, 4)
	o.runTo(60, midSlot)
	o.plans(65, 1)
}

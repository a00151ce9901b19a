package recovery_test

import (
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// In these tests the chain does not finalise, and its source is 1. A bad chain names source 4 in epoch 5.

// misled returns an operator in slot 50 that has planned the bad chain's source, and has not used that plan.
func misled(t *testing.T) *operator {
	o := keeper(t, 40)
	o.plans(45, 1)
	o.signs(45, 1)
	o.runTo(50, midSlot)
	o.plans(55, 4)
	return o
}

// bound returns an operator in slot 60 that has confirmed the bad chain's plan.
func bound(t *testing.T) *operator {
	o := misled(t)
	o.confirms(55, 4, true)
	o.runTo(60, midSlot)
	return o
}

func TestAPlanThatWasOnlyWrittenOrReportedBindsNobody(t *testing.T) {
	o := misled(t)
	expect(t, "the report", o.report().Reports[0].Plan, slashing.Plan{Slot: 55, Source: 4})
	o.runTo(60, midSlot)
	o.plans(65, 1)
}

func TestAFallenSourceWaitsUntilFPlus1OtherMembersHavePlannedWithIt(t *testing.T) {
	o := misled(t)
	names := func(s duty.Slot) {
		o.runTo(s, midSlot)
		o.do(func() { o.HearSource(o.vote(s, 2)) })
	}
	o.runTo(60, time.Second)
	o.lists(68, 0)
	names(60)
	o.hearsPlan(68, 2, 2)
	names(61)
	expect(t, "a plan on one member's word", o.hasPlan(6), false)

	o.hearsPlan(68, 2, 3)
	names(62)
	expect(t, "a plan on two members' word", o.hasPlan(6), true)
}

func TestAMemberThatOnlyConfirmedDoesNotGoBack(t *testing.T) {
	bound(t).refuses(65, 1)
}

func TestASignerReportsTheSourceThatItSigned(t *testing.T) {
	o := misled(t)
	o.signs(55, 4)
	o.runTo(60, midSlot)
	expect(t, "the lowest source", o.report().Reports[0].LowestSource, 4)
}

func TestNothingIsSignedOrConfirmedForAnEarlierEpoch(t *testing.T) {
	o := misled(t)
	o.runTo(60, midSlot)
	expect(t, "the report for epoch 5", o.report().Reports[0].LowestSource, 1)
	o.allows(55, 4, slashing.ErrClosed)
	o.confirms(55, 4, false)
}

func TestAStartDoesNotBelieveThatThePlanOnItsDiskWasNeverUsed(t *testing.T) {
	o := misled(t)
	image := o.image()
	o.signs(55, 4)
	o.runTo(56, midSlot)
	o.start(image)
	o.runTo(60, midSlot)
	o.refuses(65, 1)
}

func TestTheLowestSourceFallsToWhat2fPlus1OtherMembersReport(t *testing.T) {
	for f, c := range committees() {
		o := newOperator(t, 53, midSlot)
		o.cluster = c
		o.start(o.disk)
		o.runTo(60, midSlot)
		o.refuses(61, 1)
		others := c.Committees()[0].Members[1:]
		for range 2 {
			o.hearsReports(6, 1, noPlan, others[:2*f]...)
			o.hearsReports(6, 1, noPlan, o.self, 9)
		}
		o.allows(61, 1, slashing.ErrAwaitingPlan)
		o.hearsReports(6, 2, noPlan, others[2*f])
		o.allows(61, 1, slashing.ErrAwaitingPlan)
		expect(t, "the lowest source", o.report().Reports[0].LowestSource, 2)

		o.runTo(61, time.Second)
		o.refuses(61, 1)
		o.hearsReports(6, 0, noPlan, others[2*f])
		o.allows(61, 1, nil) // at once, with no new word from the node
		expect(t, "validators fenced", o.State().Fenced, 0)
	}
}

func TestPlansThatDifferInTheSlotAloneStillLetTheLowestSourceFall(t *testing.T) {
	o := fenced(t)
	o.hearsPlan(55, 1, 2, 3)
	o.hearsPlan(57, 1, 4)
	o.allows(55, 1, slashing.ErrAwaitingPlan)
	o.runTo(60, midSlot)
	o.plans(65, 1)
}

// The members that report here are still in epoch 4, or in epoch 5. They may yet sign source 4 in epoch 5.
func TestOnlyReportsForTheEpochInWhichTheLowestSourceWasSetCount(t *testing.T) {
	higherPlan := slashing.Plan{Slot: 55, Source: 4}
	for name, reports := range map[string]func(*operator){
		"a plan for an earlier epoch":    func(o *operator) { o.hearsPlan(45, 1, 2, 3, 4) },
		"a lowest source, with no plan":  func(o *operator) { o.hearsReports(5, 1, noPlan, 2, 3, 4) },
		"a lowest source, beside a plan": func(o *operator) { o.hearsReports(5, 1, higherPlan, 2, 3, 4) },
		"a report for the start epoch":   func(o *operator) { o.hearsReports(2, 0, noPlan, 2, 3, 4) },
	} {
		t.Run(name, func(t *testing.T) {
			o := bound(t)
			reports(o)
			o.refuses(65, 1)
			o.refuses(60, 1)
			o.hearsReports(6, 1, noPlan, 2, 3, 4)
			o.allows(60, 1, nil)
		})
	}
}

func TestReportsFromBeforeTheLowestSourceWasSetAgainAreForgotten(t *testing.T) {
	o := startedIn(t, 43)
	o.runTo(50, midSlot)
	o.hearsReports(5, 1, noPlan, 2, 3)
	o.plans(55, 4)
	o.confirms(55, 4, true)
	o.runTo(60, midSlot)
	o.hearsReports(6, 1, noPlan, 4)
	o.refuses(65, 1)
}

func TestAfterAStartReportsAreAskedForInEachEpochUntilAPlanIsUsed(t *testing.T) {
	o := misled(t)
	o.start(o.image())
	o.plans(55, 4) // so its node agrees with its plan
	asksUntil := func(s duty.Slot, want []cluster.OperatorID) {
		t.Helper()
		o.askedWhom = nil
		o.runTo(s, midSlot)
		expect(t, "members asked", o.askedWhom, want)
	}
	asksUntil(51, []cluster.OperatorID{2, 3, 4})
	o.hearsPlan(55, 4, 2)
	o.hearsPlan(55, 1, 3)
	asksUntil(52, []cluster.OperatorID{4})
	o.hearsPlan(55, 1, 4)
	asksUntil(60, nil)

	o.plans(65, 5)
	asksUntil(61, []cluster.OperatorID{2, 3, 4})
	o.signs(65, 5)
	asksUntil(70, nil)
	o.plans(75, 6)
	asksUntil(79, nil)
}

func TestConfirmationsAreAskedForOnlyOfAPlanThat2fPlus1ReportAndOurNodeBearsOut(t *testing.T) {
	requests := func(s duty.Slot, source duty.Epoch, o *operator, to ...cluster.OperatorID) (want []wire.PlanFrame) {
		for range to {
			want = append(want, &wire.ConfirmationRequest{Plans: planOf(o.validator(0), s, source)})
		}
		return want
	}
	expectSent := func(sent []recovery.Outgoing, want []wire.PlanFrame) {
		t.Helper()
		expect(t, "frames sent", len(sent), len(want))
		for i := range want {
			expect(t, "a frame", sent[i].Frame, want[i])
		}
	}

	o := fenced(t)
	expectSent(o.hearsPlan(55, 1, 2, 3), nil)
	expectSent(o.hearsPlan(55, 1, 4), requests(55, 1, o, 2, 3, 4))
	o.allows(55, 1, slashing.ErrAwaitingPlan) // reports alone are not enough
	o.hears(55, 1, 2, 3)
	expectSent(o.hearsPlan(55, 1, 2, 3, 4), requests(55, 1, o, 4)) // its confirmation was lost
	o.hears(55, 1, 4)
	o.allows(55, 1, nil)

	o = fenced(t)
	expectSent(o.hearsPlan(55, 4, 2, 3, 4), nil)
	expect(t, "wants a source", o.WantsSource(), true)
	o.sent = nil
	o.sees(55, 4)
	expectSent(o.sent, requests(55, 4, o, 2, 3, 4))
}

func TestASigningLimitCoversAPlanThatWasNotUsedYet(t *testing.T) {
	misled(t).limitsAt(duty.Watermark{}, 4, 6)
}

func TestNothingIsConfirmedOverASigningLimit(t *testing.T) {
	o := fenced(t)
	o.hearsPlan(55, 1, 2, 3, 4)
	o.limitsAt(duty.Watermark{}, 1, 6)
	o.hears(55, 4, 2, 3, 4)
	o.confirms(55, 4, false)
}

func TestAMemberIsAnsweredOnlyAFewTimesInASlot(t *testing.T) {
	o := misled(t)
	for s := duty.Slot(51); s < 53; s++ {
		o.runTo(s, time.Second)
		reports, confirmations := 0, 0
		for range 20 {
			if o.report() != nil {
				reports++
			}
			if o.confirm(55, 4) {
				confirmations++
			}
		}
		expect(t, "reports", reports, 3)
		expect(t, "confirmations", confirmations, 3*len(o.cluster.Validators()))
	}
}

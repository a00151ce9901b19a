package recovery_test

import (
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// newLargeOperator returns an operator with so many validators, and a duty in slot 65 for each.
func newLargeOperator(t *testing.T, count int) (*operator, []duty.Duty) {
	t.Helper()
	o := newOperator(t, 59, midSlot)
	validators := slices.Repeat([]cluster.Validator{*o.cluster.Validators()[0]}, count)
	duties := make([]duty.Duty, count)
	for i := range validators {
		validators[i].Index = duty.ValidatorIndex(i)
		validators[i].PublicKey[1] = byte(i)
		validators[i].PublicKey[2] = byte(i >> 8)
		duties[i] = duty.Duty{Kind: duty.KindAttestation, Slot: 65, Validator: validators[i].Index}
	}
	var err error
	o.cluster, err = cluster.New(o.cluster.Network, o.cluster.Operators(), validators)
	expect(t, "the error", err, nil)
	o.chain = &duty.Chain{Genesis: o.chain.Genesis, SlotLength: 12 * time.Second, SlotsPerEpoch: 10, Deadline: 4 * time.Second}
	o.start(o.disk)
	return o, duties
}

func TestAReviewLeavesTheLoopToManyAttestersUntilTheyAreDue(t *testing.T) {
	const count, attesting = 60_000, 40_000
	o, duties := newLargeOperator(t, count)
	for i := range attesting {
		duties[i].Slot = 60
	}
	lastIsPlanned := func() bool {
		_, planned := o.Guard.Plan(o.validator(count-1), 6)
		return planned
	}
	o.runTo(60, 3*time.Second)
	o.do(func() { o.HearAttesters(6, duties) })
	o.do(func() { o.HearSource(o.vote(60, 5)) })
	o.run(900 * time.Millisecond)
	expect(t, "a plan in the last part, before the deadline", lastIsPlanned(), false)
	o.run(600 * time.Millisecond)
	expect(t, "a plan in the last part, soon after it", lastIsPlanned(), true)
}

func TestALargeOperatorPlansThePresentSlotFirstAndTheRestInParts(t *testing.T) {
	const count = 20_000
	o, duties := newLargeOperator(t, count)
	duties[count-1].Slot = 60
	planned := func(index duty.ValidatorIndex) bool {
		_, planned := o.Guard.Plan(o.validator(index), 6)
		return planned
	}

	o.runTo(60, midSlot)
	o.do(func() { o.HearAttesters(6, duties) })
	o.do(func() { o.HearSource(o.vote(60, 5)) })
	expect(t, "a plan for the present slot", planned(count-1), true)
	expect(t, "a plan in the last part, at once", planned(count-2), false)
	o.run(200 * time.Millisecond)
	expect(t, "a plan in the last part, later", planned(count-2), true)
	expect(t, "a wish for the source", o.WantsSource(), false)

	reportsIn := func(frames []recovery.Outgoing) (reports int) {
		for _, sent := range frames {
			if frame, isReports := sent.Frame.(*wire.Reports); isReports {
				reports += len(frame.Reports)
			}
		}
		return reports
	}
	expect(t, "the reports that leave at once", reportsIn(o.receives(&wire.ReportRequest{}, o.peer(), o.peer())), 0)
	o.run(300 * time.Millisecond)
	expect(t, "the reports that leave in parts", reportsIn(o.sent), count)
}

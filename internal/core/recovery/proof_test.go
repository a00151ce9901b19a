package recovery_test

import (
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// restartAndWait starts again from the disk as it is, and waits for a proof.
func (o *operator) restartAndWait() {
	o.awaitsProofs = true
	o.start(o.image())
}

func (o *operator) keepersProof(doubt duty.Epoch) recovery.Proof {
	return recovery.Proof{Start: o.Clock.Starts(), Signs: o.Clock.Signs(), Keeper: recovery.Match{Matches: true, Doubt: doubt}}
}

// restartProven starts again at some moment, and has the keeper say that the disk lacks no plan after an epoch.
func (o *operator) restartProven(s duty.Slot, into time.Duration, doubt duty.Epoch) {
	o.now = o.chain.Start(s).Add(into)
	o.restartAndWait()
	o.expectUnplaced()
	o.do(func() { o.HearProof(o.keepersProof(doubt)) })
}

func (o *operator) expectLowest(source duty.Epoch) {
	o.t.Helper()
	expect(o.t, "the lowest source", o.report().Reports[0].LowestSource, source)
}

func TestAProvenStartPlansItsOwnEpochWithTheOldSource(t *testing.T) {
	o := owner(t, 30)
	o.plans(35, 2)
	o.restartProven(73, midSlot, 1)
	expect(t, "proven by", o.State().ProvenBy, recovery.ByKeeper)
	o.refuses(75, 1) // a later image may have signed under the plan
	expect(t, "nothing left to write", o.Planned(7), false)
	o.plans(75, 2)
	expect(t, "nothing left to write", o.Planned(7), true)

	o.restartProven(74, midSlot, 1)
	o.sees(76, 2)
	o.allows(76, 2, slashing.ErrOffPlan)
	o.allows(75, 2, nil)
}

func TestAProvenStartSignsNothingInItsSlot(t *testing.T) {
	o := owner(t, 30)
	o.plans(35, 2)
	o.restartProven(35, midSlot, 1)
	o.expectStart(35)
	o.allows(35, 2, slashing.ErrClosed)
}

func TestAProvenStartCountsAsOneInTheDoubtEpoch(t *testing.T) {
	o := owner(t, 30)
	o.plans(35, 2)
	o.restartProven(53, midSlot, 5)
	o.refuses(55, 4)
	o.restartProven(73, midSlot, 5)
	o.refuses(75, 3)
	o.plans(75, 4)
}

func TestAfterAProvenStartOnlyReportsFromItsLastPlanOnCount(t *testing.T) {
	o := owner(t, 50)
	o.plans(55, 4)
	o.restartProven(73, midSlot, 1)
	o.hearsReports(5, 2, noPlan, 2, 3, 4) // for epoch 4
	o.expectLowest(4)
	o.hearsReports(6, 2, noPlan, 2, 3, 4)
	o.expectLowest(2)
}

func TestAProvenStartGoesByTheLaterOfItsOwnAndItsAdoptedPlan(t *testing.T) {
	o := startedIn(t, 33)
	o.sees(35, 1)
	o.hears(35, 1, 2, 3, 4)
	o.restartProven(53, midSlot, 3)
	o.expectLowest(1)
	o.plans(55, 4)
	o.restartProven(73, midSlot, 3)
	o.expectLowest(4)
}

func TestAProvenStartHeedsAPlanOfAnotherGeneration(t *testing.T) {
	o := owner(t, 50)
	o.plans(55, 4)
	next := *o.validator(0)
	next.Generation++
	o.Guard.Clear(&next)
	expect(t, "written", o.Guard.WritePlan(&next, slashing.Plan{Slot: 55, Source: 4}), true)
	expect(t, "the sync", o.Guard.Commit(), nil)
	o.restartProven(73, midSlot, 1)
	o.expectLowest(4)
}

func TestAProvenStartWaitsForItsEpoch(t *testing.T) {
	o := owner(t, 30)
	o.plans(35, 2)
	o.restartProven(49, 11500*ms, 1)
	o.run(499 * ms)
	o.expectUnplaced()
	o.run(100 * ms)
	o.expectStart(50)
}

func TestAProofCountsOnlyForItsOwnStart(t *testing.T) {
	o := owner(t, 53)
	o.restartAndWait()
	late := o.keepersProof(1)
	o.stall(30 * time.Second)
	expect(t, "signs of a snapshot after a stall", o.Clock.Signs(), 0)
	o.do(func() { o.HearProof(late) })
	o.expectUnplaced()
	o.do(func() { o.HearProof(recovery.Proof{Start: o.Clock.Starts()}) })
	o.run(2 * time.Second)
	o.refuses(58, 4)
}

func TestAVetoVoidsTheKeepersProofButNotTheTPMs(t *testing.T) {
	for _, want := range []string{"", recovery.ByTPM} {
		o := owner(t, 53)
		o.nodes[0].ahead = -5 * time.Second
		o.restartAndWait()
		proof := o.keepersProof(1)
		proof.Signs = 0 // the keeper was asked before the node answered
		proof.TPM = recovery.Match{Matches: want != "", Doubt: 2}
		o.do(func() { o.HearProof(proof) })
		o.expectUnplaced()
		o.nodes[0].untrusted = true
		o.runTo(54, midSlot)
		o.expectStart(53)
		expect(t, "proven by", o.State().ProvenBy, want)
	}
}

func TestAfterAnAbsenceTheKeeperProvesNoEpochThatACopyCanOwn(t *testing.T) {
	for held, want := range map[duty.Epoch]string{4: recovery.ByKeeper, 3: ""} {
		o := owner(t, 30)
		o.plans(35, 2)
		o.now = o.chain.Start(43).Add(midSlot)
		o.restartAndWait()
		proof := o.keepersProof(1)
		proof.Keeper.Away, proof.Keeper.Held, proof.Revoked = true, held, recovery.AllRevoked
		o.do(func() { o.HearProof(proof) })
		expect(t, "proven by", o.State().ProvenBy, want)
	}
}

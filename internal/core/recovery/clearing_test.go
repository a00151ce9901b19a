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

var tidewell = [32]byte{1}

// restored has a validator of a pool, and its last plan is for epoch 3. It starts in the middle of a slot.
// It knew of some watermarks when it wrote that plan.
func restored(t *testing.T, s duty.Slot, knew ...duty.Epoch) *operator {
	o := keeper(t, 30)
	o.changeValidator(func(v *cluster.Validator) { v.Pool = tidewell })
	o.Guard.SetDoubts(tidewell, slashing.Doubts{Known: o.watermarks(knew...)})
	o.plans(35, 2)
	o.runTo(s, midSlot)
	o.start(o.image())
	return o
}

func (o *operator) watermarks(epochs ...duty.Epoch) recovery.Watermarks {
	return recovery.Watermarks{o.validator(0).GenerationID(): epochs}
}

// hearsWitnesses has the witnesses answer for the present start.
func (o *operator) hearsWitnesses(t recovery.Testimony) {
	t.Start, t.Pool = o.Clock.Starts(), tidewell
	o.do(func() { o.HearWitnesses(t) })
}

func (o *operator) proposes(s duty.Slot, want error) {
	o.t.Helper()
	expect(o.t, "the block", o.Guard.Allows(o.validator(0), s, duty.Header{Slot: s}), want)
}

func TestAMemberPlansAndProposesOnlyOnceItIsCleared(t *testing.T) {
	o := restored(t, 53)
	o.proposes(55, slashing.ErrFenced)
	o.runTo(60, midSlot)
	o.refuses(65, 5)
	o.proposes(62, slashing.ErrFenced)
	expect(t, "the uncleared", o.State().Uncleared, 1)
	expect(t, "those in doubt", o.State().InDoubt, 0)
	expect(t, "whether a stop may go ahead", o.Planned(6), true)
	o.runTo(64, midSlot)
	o.expectSaidOnce("are not cleared")

	o.hearsWitnesses(recovery.Testimony{})
	o.allows(65, 5, nil)
	o.proposes(66, nil)
	expect(t, "the uncleared", o.State().Uncleared, 0)
}

func TestAPlanThatIsFoundOrAdoptedCountsForItsEpochAlone(t *testing.T) {
	found := restored(t, 33)
	found.allows(35, 2, nil)
	found.proposes(36, nil)
	found.runTo(40, midSlot)
	found.refuses(45, 3)
	found.proposes(46, slashing.ErrFenced)

	adopted := restored(t, 53)
	adopted.sees(55, 4)
	adopted.hearsPlan(55, 4, 2, 3, 4)
	adopted.hears(55, 4, 2, 3, 4)
	adopted.proposes(56, nil)
	adopted.runTo(60, midSlot)
	adopted.refuses(65, 5)
}

func TestAWatermarkIsInDoubtFromTheLastPlanToTheEpochAfterTheStart(t *testing.T) {
	for epoch, want := range map[duty.Epoch]error{
		2: nil, 3: nil, 4: slashing.ErrFenced, 5: slashing.ErrFenced, 6: slashing.ErrFenced, 7: nil,
	} {
		o := restored(t, 53, 1, epoch, 9)
		o.hearsWitnesses(recovery.Testimony{Shown: o.watermarks(1, epoch, 9)})
		o.runTo(60, midSlot)
		o.sees(65, 5)
		o.allows(65, 5, want)
		expect(t, "whether it is in doubt", o.State().InDoubt == 1, want != nil)
	}
}

func TestAWatermarkThatTurnsUpLaterRaisesADoubtUpToTheEpochAfterTheStart(t *testing.T) {
	for epoch, want := range map[duty.Epoch]error{5: slashing.ErrFenced, 6: slashing.ErrFenced, 7: nil} {
		o := restored(t, 53)
		o.hearsWitnesses(recovery.Testimony{})
		o.hearsWitnesses(recovery.Testimony{Later: o.watermarks(epoch)})
		o.runTo(60, midSlot)
		o.sees(65, 5)
		o.allows(65, 5, want)
	}
}

// As a rule that watermark is a new one, and we are about to hand over at it.
func TestALaterWatermarkForTheNextEpochCostsNothingBeforeThatEpoch(t *testing.T) {
	o := restored(t, 53)
	o.hearsWitnesses(recovery.Testimony{})
	o.hearsWitnesses(recovery.Testimony{Later: o.watermarks(6)})
	o.proposes(56, nil)
	expect(t, "the uncleared", o.State().Uncleared, 0)
	o.proposes(60, slashing.ErrFenced)

	o.runTo(60, midSlot)
	o.sees(65, 5)
	o.hearsPlan(65, 5, 2, 3, 4)
	o.allows(65, 5, nil)
}

func TestAWatermarkForTheEpochAfterTheStartTakesTheClearingBackOnceThatHasBegun(t *testing.T) {
	o := restored(t, 53)
	o.hearsWitnesses(recovery.Testimony{})
	o.runTo(60, midSlot)
	o.plans(65, 5)
	o.hearsWitnesses(recovery.Testimony{Later: o.watermarks(6)})
	o.allows(65, 5, slashing.ErrFenced)
}

func TestAPlanEndsADoubtOnlyIfItsWriterKnewOfEachWatermark(t *testing.T) {
	for name, c := range map[string]struct {
		knew, shown []duty.Epoch
		want        error
	}{
		"it knew":               {[]duty.Epoch{7}, []duty.Epoch{7}, nil},
		"a lock shows it twice": {[]duty.Epoch{7}, []duty.Epoch{7, 7}, nil},
		"it knew of none":       {nil, []duty.Epoch{5}, slashing.ErrFenced},
		"it knew of another":    {[]duty.Epoch{7}, []duty.Epoch{5, 7}, slashing.ErrFenced},
		"it knew of a far one":  {[]duty.Epoch{20}, []duty.Epoch{5, 20}, slashing.ErrFenced},
	} {
		t.Run(name, func(t *testing.T) {
			o := restored(t, 53)
			o.hearsWitnesses(recovery.Testimony{})
			o.hearsWitnesses(recovery.Testimony{Later: o.watermarks(c.knew...)})
			o.runTo(70, midSlot)
			o.plans(75, 6)

			o.start(o.image())
			o.hearsWitnesses(recovery.Testimony{Shown: o.watermarks(c.shown...)})
			o.runTo(80, midSlot)
			o.sees(85, 7)
			o.allows(85, 7, c.want)
		})
	}
}

func TestATakeoverPutsInDoubtWhatWasDealtBeforeIt(t *testing.T) {
	for name, c := range map[string]struct {
		dealtUnder uint64
		dropped    duty.Epoch
		want       error
	}{
		"no plan since":  {6, 4, slashing.ErrFenced},
		"a plan since":   {6, 3, nil},
		"dealt after it": {7, 4, nil},
	} {
		t.Run(name, func(t *testing.T) {
			o := restored(t, 53)
			o.changeValidator(func(v *cluster.Validator) { v.DealtUnder = c.dealtUnder })
			o.hearsWitnesses(recovery.Testimony{Takeover: 7, Dropped: c.dropped})
			o.runTo(60, midSlot)
			o.sees(65, 5)
			o.allows(65, 5, c.want)
		})
	}
}

func TestAShareThatComesAfterTheStartIsInDoubtLikeAnyOther(t *testing.T) {
	o := restored(t, 53)
	later := cluster.GenerationID{PublicKey: o.validator(0).PublicKey, Generation: 1}
	o.hearsWitnesses(recovery.Testimony{Shown: recovery.Watermarks{later: {2}}})
	o.changeValidator(func(v *cluster.Validator) { v.Generation = 1 })
	o.runTo(60, midSlot)
	o.refuses(65, 5)
	o.changeValidator(func(v *cluster.Validator) { v.Generation = 2 })
	o.plans(65, 5)
}

func TestAStartEndsTheClearingAndNoEarlierAnswerCounts(t *testing.T) {
	o := restored(t, 53)
	before := recovery.Testimony{Start: o.Clock.Starts(), Pool: tidewell}
	o.hearsWitnesses(before)
	o.do(func() { o.Guard.Clear(o.validator(0)) })
	o.stall(5 * time.Second)
	o.do(func() { o.HearWitnesses(before) })
	o.runTo(60, midSlot)
	o.refuses(65, 5)
}

func TestAnotherPoolsWitnessesClearNothing(t *testing.T) {
	o := restored(t, 53)
	o.do(func() { o.HearWitnesses(recovery.Testimony{Start: o.Clock.Starts(), Pool: [32]byte{2}}) })
	o.runTo(60, midSlot)
	o.refuses(65, 5)
}

func TestThePlansOf2fPlus1FellowsForALaterEpochEndADoubt(t *testing.T) {
	o := restored(t, 53)
	o.hearsWitnesses(recovery.Testimony{Shown: o.watermarks(6)})
	o.sees(55, 4)
	o.hearsPlan(55, 4, 2, 3, 4) // they may yet hand over in this epoch
	o.runTo(60, midSlot)
	o.refuses(65, 5)
	o.hearsPlan(65, 5, 2, 3)
	o.hearsReports(6, 4, noPlan, 4)
	o.allows(65, 5, slashing.ErrFenced)
	o.hearsPlan(66, 5, 4)
	o.allows(65, 5, nil)
	expect(t, "the uncleared", o.State().Uncleared, 0)
	o.runTo(70, midSlot)
	o.plans(75, 6)
}

func TestAPersonsVouchClearsAndAPoolsDoesNot(t *testing.T) {
	o := restored(t, 53)
	o.hearsWitnesses(recovery.Testimony{Shown: o.watermarks(5)})
	o.runTo(60, midSlot)
	o.poolVouches(6)
	o.refuses(65, 5)
	o.do(o.Vouch)
	o.allows(65, 5, nil)
}

func TestAVouchForAnEmptiedStoreClearsNothing(t *testing.T) {
	o := startedIn(t, 53)
	o.changeValidator(func(v *cluster.Validator) { v.Pool = tidewell })
	o.runTo(60, midSlot)
	o.do(o.Vouch)
	o.refuses(65, 5)
}

func TestAnOldWatermarkThatTurnsUpAfterAPlanTakesTheClearingBackForGood(t *testing.T) {
	o := restored(t, 53)
	o.hearsWitnesses(recovery.Testimony{})
	o.runTo(60, midSlot)
	o.plans(65, 5)
	o.hearsWitnesses(recovery.Testimony{Later: o.watermarks(5)})
	o.allows(65, 5, slashing.ErrFenced)

	o.start(o.image())
	o.hearsWitnesses(recovery.Testimony{Shown: o.watermarks(5)})
	o.runTo(70, midSlot)
	o.refuses(75, 6)
}

func TestAWatermarkThatTheWitnessesHaveShownTakesNoClearingBack(t *testing.T) {
	o := restored(t, 53, 2)
	o.hearsWitnesses(recovery.Testimony{Shown: o.watermarks(2)})
	o.runTo(60, midSlot)
	o.plans(65, 5)
	o.hearsWitnesses(recovery.Testimony{Shown: o.watermarks(2), Later: o.watermarks(2, 7)})
	o.allows(65, 5, nil)
}

// The fellows were cleared as wrongly as we were, and each learns of it at its own time.
func TestFellowsThatHaveYetToLearnOfAnOldWatermarkGiveNoClearingAndNoPlanBack(t *testing.T) {
	o := restored(t, 53)
	o.hearsWitnesses(recovery.Testimony{})
	o.runTo(60, midSlot)
	o.plans(65, 5)
	o.hearsWitnesses(recovery.Testimony{Later: o.watermarks(5)})
	for _, epoch := range []duty.Epoch{6, 7, 8} {
		slot := o.chain.FirstSlot(epoch) + 5
		if epoch > 6 {
			o.runTo(slot-5, midSlot)
			o.refuses(slot, epoch-1)
		}
		o.hearsPlan(slot, epoch-1, 2, 3, 4)
		o.receives(&wire.Confirmations{Plans: planOf(o.validator(0), slot, epoch-1)}, 2, 3, 4)
		if epoch < 8 {
			o.allows(slot, epoch-1, slashing.ErrFenced)
		} else {
			o.allows(slot, epoch-1, nil) // by now they know all that we do, and plan all the same
		}
	}
}

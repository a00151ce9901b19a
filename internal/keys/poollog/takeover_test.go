package poollog_test

import (
	"testing"

	. "github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

// takenOverAfterAMove returns a log whose takeover keeps an open move and drops a mandate, and those two mandates.
// The takeover is as this build drafts it, or as earlier builds did.
func takenOverAfterAMove(t *testing.T, byEarlierBuild bool) (r *replica, kept, dropped Mandate) {
	r = withKey(t)
	r.order(reshare(1, otherFour))
	r.order(Order{Retire: ids{8}})
	entries := r.Entries()
	kept, dropped = *entries[len(entries)-2].Mandate, *entries[len(entries)-1].Mandate
	takeover := []Mandate{r.takeover(r.State().Height-1, firstFour)}
	if !byEarlierBuild {
		takeover = testpool.Must(Draft(r.State(), takeover[0].Order))
		SignAll(takeover, testpool.GuardianKey)
	}
	r.must(r.Hear(takeover[0]))
	r.must(r.Offer([]Decided{endorsed(takeover[0], 1, 2, 3)}))
	r.restart()
	return r, kept, dropped
}

func TestAfterATakeoverTheHotKeyAloneMovesNoKey(t *testing.T) {
	r, kept, dropped := takenOverAfterAMove(t, false)
	r.refuses(Change{Sharings: outcome(1, 2, 5)}, "no mandate for it is open")
	r.refuses(Change{Mandate: &dropped}, ErrStale.Error())
	r.order(reshare(1, otherFour))
	r.change(Change{Sharings: outcome(1, 2, 5)})
	if !r.HasMandate(kept.Digest()) || r.HasMandate(dropped.Digest()) {
		t.Error("the log does not tell the kept mandate from the dropped one")
	}
}

func TestALogWithTheTakeoverOfAnEarlierBuildStillFolds(t *testing.T) {
	r, _, dropped := takenOverAfterAMove(t, true)
	r.change(Change{Mandate: &dropped})
	r.change(Change{Sharings: outcome(1, 2, 5)})
	r.restart()
	if _, err := Fold(r.definition, r.Entries()); err != nil {
		t.Error(err)
	}
}

func TestATakeoverNamesNoOtherPreviousMandateThanItsKeptEntry(t *testing.T) {
	r := withKey(t)
	takeover := r.takeover(r.State().Height, firstFour)
	takeover.Previous = r.State().LastMandate
	takeover.Sign(testpool.GuardianKey)
	expect(t, r.Hear(takeover), "previous mandate")
}

// The copy was away while a takeover dropped its last entry. The next takeover has a witness that was admitted since.
func TestACopyThatHasMissedATakeoverFollowsALaterOne(t *testing.T) {
	r, away := withKey(t), withKey(t)
	away.order(Order{Retire: ids{8}})
	r.must(r.Offer([]Decided{endorsed(r.takeover(r.State().Height, firstFour), 1, 2, 3)}))
	admission := r.order(admitNine)
	r.change(Change{Confirm: &admission})
	r.must(r.Offer([]Decided{endorsed(r.takeover(r.State().Height, ids{1, 2, 3, 9}), 1, 2, 3)}))
	away.catchUp(r)
	if away.Head() != r.Head() {
		t.Errorf("its head is %+v, and the takeover's is %+v", away.Head(), r.Head())
	}
}

// A copy cannot tell such a takeover from that of a thief whose operators have left, which would wait for no delay.
func TestACopyThatHasRetiredATakeoversWitnessFollowsTheNextTakeover(t *testing.T) {
	r, away := withKey(t), withKey(t)
	away.order(Order{Retire: ids{8}})
	r.must(r.Offer([]Decided{endorsed(r.takeover(r.State().Height, ids{1, 2, 3, 8}), 1, 2, 8)}))
	if away.catchUp(r); away.State().Takeover != 0 {
		t.Fatal("it follows a takeover that a retired operator has endorsed")
	}
	r.must(r.Offer([]Decided{endorsed(r.takeover(r.State().Height, firstFour), 1, 2, 3)}))
	if away.catchUp(r); away.Head() != r.Head() {
		t.Errorf("its head is %+v, and the takeover's is %+v", away.Head(), r.Head())
	}
}

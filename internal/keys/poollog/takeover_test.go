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

package slashing_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/dealer"
)

// noteRig is a member that has the leaves of the second period: 21 for a block, and 23 for preferences.
type noteRig struct{ *leafRig }

func newNoteRig(t *testing.T, old *slashing.OldReaders) noteRig {
	r := noteRig{newLeafRig(t)}
	if r.guard.NoteSeats(r.cluster); old != nil {
		r.guard.SetOldReaders(dealer.Pool, *old)
	}
	return r
}

var noOldReaders = &slashing.OldReaders{ReadNothing: true}

// passes goes through some slots as the engine does. The node names no proposal but those that are booked apart.
func (r noteRig) passes(first, last duty.Slot) {
	for s := first; s <= last; s++ {
		r.guard.OpenSlot(s)
		for ahead := range duty.Slot(4) {
			r.guard.BookLanes(s+ahead, nil, duty.KindProposal, duty.KindProposerPreferences)
		}
		r.guard.ConfirmSlot()
		r.guard.Enter(r.chain.EpochOf(s))
	}
}

func (r noteRig) books(s duty.Slot) {
	r.guard.BookLanes(s, []*cluster.Validator{r.validator}, duty.KindProposal)
}

func (r noteRig) stallsInto(s duty.Slot) {
	r.guard.Close()
	r.guard.OpenFrom(s + 1)
	r.guard.SetView(dealer.Pool, shared)
	r.guard.Enter(r.chain.EpochOf(s))
}

// expectLeaves looks at a slot that no promise covers.
func (r noteRig) expectLeaves(block, preferences bool) {
	r.Helper()
	r.guard.Enter(12)
	r.offers(propose(0, 120, 1), map[bool][]uint32{true: {21}}[block]...)
	r.offers(prefer(120, 1), map[bool][]uint32{true: {23}}[preferences]...)
}

func TestANoteKeepsLeavesThroughAStallThatEndsByTheNextSlot(t *testing.T) {
	raised := func(in duty.Epoch) *slashing.OldReaders { return &slashing.OldReaders{StopIn: in} }
	for name, c := range map[string]struct {
		old               *slashing.OldReaders
		first, last, into duty.Slot
		kept              bool
	}{
		"within the slot":                      {nil, 82, 84, 84, true},
		"into the next":                        {noOldReaders, 82, 84, 85, true},
		"past the next":                        {noOldReaders, 82, 84, 86, false},
		"with no slot confirmed before":        {noOldReaders, 84, 84, 84, false},
		"into the next, while v0.3.1 reads on": {&slashing.OldReaders{ReadOn: true}, 82, 84, 85, false},
		"while the log is unread":              {nil, 82, 84, 85, false},
		"while it may have a view":             {raised(6), 82, 84, 85, false},
		"once it has none":                     {raised(5), 82, 84, 85, true},
		"into an epoch that can pass it":       {raised(5), 87, 89, 90, false},
		"into an epoch, with no old reader":    {noOldReaders, 87, 89, 90, true},
		"into the period":                      {noOldReaders, 77, 79, 80, true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newNoteRig(t, c.old)
			r.passes(c.first, c.last)
			r.stallsInto(c.into)
			r.stallsInto(c.into) // a second sign of the same start
			r.expectLeaves(c.kept, c.kept)
		})
	}
}

func TestAPromiseCountsOnlyOnceItsSlotIsConfirmed(t *testing.T) {
	r := newNoteRig(t, noOldReaders)
	r.passes(82, 84)
	r.guard.OpenSlot(85)
	r.books(86)
	r.sign(slashing.ErrPromised, r.at(21, 1, propose(0, 86, 1)))
	r.stallsInto(86)
	r.expectLeaves(false, false)
}

func TestADutyThatIsFirstNamedUnderAPromiseIsLost(t *testing.T) {
	r := newNoteRig(t, noOldReaders)
	r.passes(82, 84)
	r.books(85)
	r.books(86)
	r.offers(propose(0, 85, 1))
	r.sign(slashing.ErrPromised, r.at(21, 1, propose(0, 85, 1)))
	r.passes(85, 86)
	r.sign(nil, r.at(21, 1, propose(0, 86, 1)))
}

func TestNothingIsPromisedForASlotWhoseProposersAreUnknown(t *testing.T) {
	r := newNoteRig(t, noOldReaders)
	for s := duty.Slot(82); s <= 84; s++ {
		r.guard.OpenSlot(s)
		r.guard.ConfirmSlot()
	}
	r.sign(nil, r.at(23, 1, prefer(84, 1)))
	r.stallsInto(84)
	r.expectLeaves(false, false)
}

func TestALaneIsKeptOnlyIfItsBookedDutyIsDoneOrStillToCome(t *testing.T) {
	for name, c := range map[string]struct {
		booked, into duty.Slot
		kept         bool
	}{"undone": {84, 84, false}, "in the start slot": {85, 85, false}, "after it": {85, 84, true}, "past": {83, 85, true}} {
		t.Run(name, func(t *testing.T) {
			r := newNoteRig(t, noOldReaders)
			r.books(c.booked)
			r.passes(81, 84)
			r.stallsInto(c.into)
			r.expectLeaves(c.kept, true)
		})
	}
}

func TestABookedBlockTakesOneLeafAndItsLaneKeepsTheRest(t *testing.T) {
	r := newNoteRig(t, noOldReaders)
	r.books(164)
	r.passes(161, 164)
	r.sign(nil, r.at(33, 1, propose(0, 164, 1)))
	r.offers(propose(0, 164, 1), 33)
	r.offers(propose(0, 164, 2))
	r.stallsInto(165)
	r.offers(propose(0, 170, 1), 21)
}

func TestOnlyADutyThatWasBookedInTimeIsSignedInTheSlotAfterAStart(t *testing.T) {
	for bookedIn, want := range map[duty.Slot]error{83: nil, 84: slashing.ErrClosed} {
		r := newNoteRig(t, noOldReaders)
		r.passes(81, bookedIn)
		r.books(86)
		r.passes(bookedIn+1, 84)
		r.stallsInto(85)
		r.sign(want, r.at(21, 1, propose(0, 86, 1)))
	}
}

func TestANoteBelongsToOneTenureAndPassesNoStartCheck(t *testing.T) {
	for generation, kept := range map[uint32]bool{1: true, 2: false} {
		r := newNoteRig(t, noOldReaders)
		r.passes(82, 84)
		r.stallsInto(85)
		r.guard.SetView(dealer.Pool, slashing.View{})
		r.expectLeaves(false, false)

		r.guard.SetView(dealer.Pool, shared)
		r.validator.Generation, r.validator.LowWatermark = generation, duty.Watermark{Target: 10, Slot: 100}
		r.guard.NoteSeats(r.cluster)
		r.expectLeaves(kept, kept)
	}
}

func TestANoteCountsForNoStartThatThePeersPutLater(t *testing.T) {
	r := newNoteRig(t, noOldReaders)
	r.passes(82, 84)
	r.stallsInto(85)
	r.guard.OpenWithPeers(86)
	r.guard.LeaveFrom(r.validator.Operators[1], 86)
	r.guard.LeaveFrom(r.validator.Operators[2], 87)
	r.expectLeaves(false, false)
	r.guard.LeaveFrom(r.validator.Operators[3], 86)
	r.expectLeaves(true, true)
}

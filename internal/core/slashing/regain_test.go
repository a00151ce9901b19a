package slashing_test

import (
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/dealer"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
)

// The second period begins in slot 80. Its leaves 21 to 24 are for a block, an envelope, preferences and an auth.

func (r *leafRig) hears(s duty.Slot, unused []uint32, seats ...txmss.Seat) {
	r.guard.Enter(r.chain.EpochOf(s))
	for _, seat := range seats {
		r.guard.HearLeafWord(r.validator, 0, seat, slashing.LeafWord{Slot: s, Unused: unused})
	}
}

func (r *leafRig) says(s duty.Slot, want ...uint32) {
	r.Helper()
	r.guard.Enter(r.chain.EpochOf(s))
	if got := r.guard.GiveLeafWord(r.validator, s).Unused; !slices.Equal(got, want) {
		r.Fatalf("the word of slot %d names the leaves %v, want %v", s, got, want)
	}
}

func TestALeafIsRegainedOnlyOnTheTimelyWordOfAllOthers(t *testing.T) {
	r, all := newLeafRig(t), []uint32{9, 21, 23}
	r.startIn(82, memdisk.New())
	r.hears(82, all, 1, 2, 3)
	r.offers(propose(0, 84, 1))
	r.hears(83, all, 1, 2, 2)
	r.offers(propose(0, 84, 1))
	r.hears(83, all[1:], 3)
	r.offers(propose(0, 83, 1)) // another process may have a note
	r.offers(propose(0, 84, 1), 21)

	r.hears(92, all, 1, 2, 3)
	r.sign(slashing.ErrNoLeaf, r.at(23, 1, prefer(92, 1)))
	r.hears(93, all[1:], 1, 2, 3)
	r.sign(nil, r.at(23, 1, prefer(93, 1)))

	r.guard.Close()
	r.hears(99, all, 1, 2, 3)
	r.guard.OpenFrom(100)
	r.guard.SetView(dealer.Pool, shared)
	r.hears(100, all, 1, 2)
	r.sign(slashing.ErrNoLeaf, r.at(21, 1, propose(0, 100, 1)))
	r.hears(101, all, 3)
	r.sign(nil, r.at(21, 1, propose(0, 101, 1)))
}

func TestAWordNamesOnlyLeavesThatWeCouldUse(t *testing.T) {
	r := newLeafRig(t)
	r.says(5)
	r.sign(nil, r.at(23, 1, prefer(80, 1)))
	r.says(82, 21, 22, 24)
	r.sign(slashing.ErrClosed, r.at(21, 1, propose(0, 81, 1)))
	r.sign(nil, r.at(21, 1, propose(0, 82, 1)))

	r.guard.SetView(dealer.Pool, slashing.View{})
	r.says(83)
	r.guard.SetView(dealer.Pool, shared)
	r.validator.SigningLimit = duty.Watermark{Target: 9, Slot: 90}
	r.says(89, 22, 24)
	r.says(90)
}

func TestOnlyAMemberThatStaysKeepsItsLeaves(t *testing.T) {
	r := newLeafRig(t)
	takeOver := func(generation uint32, epoch duty.Epoch) {
		r.validator.Generation = generation
		r.validator.LowWatermark = duty.Watermark{Target: epoch, Slot: r.chain.FirstSlot(epoch)}
		r.guard.NoteSeats(r.cluster)
	}
	r.hears(80, []uint32{9}, 1, 2)
	takeOver(1, 9)
	r.hears(90, []uint32{9}, 3)
	r.offers(propose(0, 90, 1), 21)

	takeOver(3, 12)
	r.hears(119, []uint32{21}, 1, 2, 3)
	r.offers(propose(0, 120, 1))
	r.hears(120, []uint32{21}, 1, 2, 3)
	r.offers(propose(0, 120, 1), 21)
}

// By our own clocks we start before the second period, and by the peers' in slot 82.
func TestALeafThatIsOlderThanOurStartByThePeersClocksMustBeRegained(t *testing.T) {
	r := newLeafRig(t)
	r.guard.OpenWithPeers(76)
	r.guard.LeaveFrom(r.validator.Operators[1], 76)
	r.sign(slashing.ErrAwaitingClocks, r.at(23, 1, prefer(80, 1)))
	r.says(81)
	r.hears(83, []uint32{21}, 1, 2, 3)
	if r.guard.HasEachLane(r.validator, 83) {
		t.Error("it has its leaves")
	}

	r.guard.LeaveFrom(r.validator.Operators[2], 83)
	r.sign(slashing.ErrNoLeaf, r.at(21, 1, propose(0, 83, 1)))
	r.hears(82, []uint32{21}, 1, 2, 3)
	r.offers(propose(0, 84, 1))
	if !r.guard.WantsLeafWord(r.validator, 1, 84) {
		t.Error("it does not ask again for the words that came too soon")
	}
	r.hears(84, []uint32{21}, 1, 2, 3)
	r.sign(nil, r.at(21, 1, propose(0, 84, 1)))
}

package recovery_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// hearsClock has a peer tell a clock that is so far ahead of the true time.
func (o *operator) hearsClock(peer cluster.OperatorID, ahead time.Duration) {
	o.Clock.HearPeer(peer, recovery.Instant{Wall: o.now.Add(ahead), Mono: o.instant().Mono})
	o.do(func() {})
}

func TestAPlanIsWrittenAsSoonAs2fPeersClocksAgree(t *testing.T) {
	o := owner(t, 49)
	o.Clock.AwaitPeers()
	o.runTo(51, time.Second)
	o.hearsClock(2, recovery.LargestSkew)
	o.hearsClock(2, 0)
	o.hearsClock(o.self, 0)
	o.hearsClock(9, 0)
	o.hearsClock(3, time.Hour)
	o.refuses(55, 4)
	expect(t, "it awaits clocks", o.State().AwaitsPeerClocks, true)
	o.hearsClock(3, 0)
	o.allows(55, 4, nil)
	expect(t, "it awaits clocks", o.State().AwaitsPeerClocks, false)
}

// Its doubt epoch is from a start that the same clocks have placed.
func TestAProvenStartNeedsThePeersClocksToo(t *testing.T) {
	o := owner(t, 30)
	o.restartProven(52, midSlot, 4)
	o.Clock.AwaitPeers()
	o.hearsClock(2, time.Minute)
	o.hearsClock(3, 0)
	o.refuses(55, 4)
	o.hearsClock(4, 1900*ms)
	o.allows(55, 4, nil)
}

// A report of our own epoch says nothing at first: a member that is a few slots behind gets the same.
func TestReportsStandInForClocksThatWereLost(t *testing.T) {
	o := startedIn(t, 48)
	o.Clock.AwaitPeers()
	report := func() {
		for _, peer := range []cluster.OperatorID{2, 3} {
			o.do(func() { o.HearFrame(peer, &wire.Reports{Epoch: 5}) })
		}
		o.do(func() {})
	}
	o.runTo(52, time.Second)
	report()
	o.refuses(59, 4)
	o.runTo(59, time.Second)
	report()
	o.allows(59, 4, nil)
}

func (o *operator) allowsBlock(s duty.Slot, want error) {
	o.t.Helper()
	expect(o.t, fmt.Sprint("a block of slot ", s), o.Guard.Allows(o.validator(0), s, duty.Header{Slot: s}), want)
}

// restartedAt returns a member that has planned a vote in slot 56, and has started again at a moment of slot 55.
func restartedAt(t *testing.T, into time.Duration) *operator {
	o := owner(t, 51)
	o.plans(56, 4)
	o.runTo(55, into)
	o.awaitsPeers = true
	o.start(o.image())
	return o
}

func TestAFoundPlanAndABlockWaitFor2fPeersClocks(t *testing.T) {
	o := restartedAt(t, midSlot)
	o.hearsClock(2, 0)
	o.hearsClock(o.self, 0)
	o.hearsClock(9, 0)
	o.allows(56, 4, slashing.ErrAwaitingClocks)
	o.allowsBlock(59, slashing.ErrAwaitingClocks)

	o.hearsClock(3, 2*o.chain.SlotLength) // it puts our start in slot 57
	o.allows(56, 4, slashing.ErrAwaitingClocks)
	o.allowsBlock(57, slashing.ErrAwaitingClocks)
	o.allowsBlock(58, nil)

	o.hearsClock(4, 0)
	o.allows(56, 4, nil)
	o.allowsBlock(56, nil)

	o.stall(2 * time.Second) // the words outlive a start
	o.run(time.Second)
	o.allowsBlock(57, nil)
}

// Healthy clocks are a second apart at most.
func TestAPeerThatIsASecondAheadOfUsCostsNoSlot(t *testing.T) {
	for into := midSlot; into < decimalChain.SlotLength; into += 50 * ms {
		o := restartedAt(t, into)
		o.wallAhead = -recovery.LargestSkew
		o.start(o.image())
		o.hearsClock(2, 0)
		o.hearsClock(3, recovery.LargestSkew)
		o.run(2 * time.Second)
		o.allowsBlock(o.State().StartSlot+1, nil)
	}
}

func TestStampsStandInForClocksThatWereLost(t *testing.T) {
	o := restartedAt(t, time.Second)
	o.hearsClock(2, 0)
	stamp := func(ahead time.Duration, about duty.Slot) {
		o.do(func() { o.HearStamp(3, o.now.Add(ahead), about) })
	}
	slot := o.chain.SlotLength
	for range 2 {
		stamp(0, 57) // by another genesis
		o.run(300 * ms)
	}
	stamp(0, 55) // these two may have waited for the link
	stamp(0, 55)
	o.allowsBlock(59, slashing.ErrAwaitingClocks)
	stamp(2*slot, 57)
	o.run(300 * ms)
	stamp(0, 55)
	o.allowsBlock(57, slashing.ErrAwaitingClocks)
	o.allowsBlock(58, nil)

	// The peer's clock is put right. It cannot say so, but its stamps do after our next start.
	o.stall(2 * time.Second)
	for range 2 {
		o.run(300 * ms)
		stamp(0, 55)
	}
	o.allows(56, 4, nil)
}

// By its own clocks the member starts in epoch 4, so 3 would be its lowest source.
func TestAnOldDiskWhoseClocksAreAllBehindSurroundsNoVote(t *testing.T) {
	o := restoredBehind(t, 1)
	o.runTo(67, time.Second) // which is slot 60 by its clocks
	o.refuses(65, 3)
	expect(t, "the lowest source that it reports", o.report().Reports[0].LowestSource, 4)
	o.plans(65, 4)
}

// restartedBehind returns a member that has started again with all its clocks behind. It has heard no peer's.
func restartedBehind(t *testing.T, s duty.Slot, into, behind time.Duration) *operator {
	o := owner(t, 47)
	o.runTo(s, into)
	o.wallAhead, o.nodes[0].ahead, o.awaitsPeers = -behind, -behind, true
	o.start(o.image())
	o.run(2 * time.Second)
	return o
}

func TestNoSlotThatHadBegunIsLeftToAStartWhoseClocksAreBehind(t *testing.T) {
	for behind := time.Duration(0); behind < 3*time.Second; behind += 100 * ms {
		o := restartedBehind(t, 55, 50*ms, behind)
		o.hearsClock(2, -behind)
		o.hearsClock(3, 0)
		if o.Guard.Allows(o.validator(0), 55, duty.Header{Slot: 55}) == nil {
			t.Errorf("%v behind, it may sign a block in the slot of its start", behind)
		}
	}
}

// By its own clocks the member starts in epoch 4. An earlier image may have planned, signed and handed over in epoch 5.
func TestAStartThatThePeersPutInALaterEpochIsTakenForOneInThat(t *testing.T) {
	o := restartedBehind(t, 50, 2*time.Second, 5*time.Second)
	o.expectStart(49)
	expect(t, "it may stamp", o.State().MayStamp, false)
	o.runTo(50, 8*time.Second)
	o.expectLowest(4) // and not 3, as after a start in epoch 4

	o.hearsClock(2, -5*time.Second)
	o.hearsClock(3, 0)
	expect(t, "it may stamp", o.State().MayStamp, true)
	expect(t, "the doubt epoch", o.State().DoubtEpoch, 5)
	expect(t, "the epoch of its views", o.viewed.Epoch, 5)
	o.Guard.ForgetViews()
	for epoch, want := range []bool{false, true} {
		first := duty.Slot(50 + 10*epoch)
		o.runTo(first+1, midSlot)
		o.sees(first+5, 4)
		o.hearsPlan(first+5, 4, 2, 3, 4)
		expect(t, fmt.Sprint("past it by the plans of epoch ", 5+epoch), o.Guard.Cleared(o.validator(0)), want)
	}
}

func TestOnePeerCannotRaiseTheDoubtEpoch(t *testing.T) {
	o := restartedBehind(t, 45, midSlot, 0)
	o.hearsClock(2, time.Hour)
	o.hearsClock(3, 0)
	o.hearsClock(4, 0)
	expect(t, "the doubt epoch", o.State().DoubtEpoch, 4)
	expect(t, "past the start check", o.Guard.Cleared(o.validator(0)), true)
}

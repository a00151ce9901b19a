package recovery_test

import (
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/core/wire"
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

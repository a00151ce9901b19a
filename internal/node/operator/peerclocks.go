package operator

import (
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/node/keeper"
	"github.com/splitkey/splitkey/internal/node/startcheck"
)

// Layout: An operator's clock
//
// The frame is the tag 0x85, the sender's wall clock in Unix nanoseconds (8), and its genesis time in Unix seconds (4), or zero
// while it has none. It goes to a peer that has announced it:
// on each new link, after a start that has moved the clock, and for each question about a start. A peer of v0.3.1 tells its clock in its token.

const clockTag = 0x85

// setting is what a peer learns from our clock's frame. It changes only when the clock is set.
type setting struct {
	origin  time.Time // the wall clock at the monotonic clock's zero
	genesis uint32
}

func (s setting) isLike(other setting) bool {
	return s.genesis == other.genesis && s.origin.Sub(other.origin).Abs() < leastStep
}

func (o *operator) clockSetting() (_ setting, wall time.Time) {
	now := o.platform.Now()
	return setting{now.Wall.Add(-now.Mono), o.pinned.confirmed().GenesisTime}, now.Wall
}

func (o *operator) tellClock(to cluster.OperatorID) {
	if links := o.openedLinks(); links.Knows(p2p.ID(to), clockTag) {
		told, wall := o.clockSetting()
		o.toldClocks.Store(to, told)
		links.Send(p2p.ID(to), clockFrame(wall, told.genesis))
	}
}

func clockFrame(wall time.Time, genesis uint32) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64([]byte{clockTag}, uint64(wall.UnixNano())), genesis)
}

func clockIn(frame []byte) (_ time.Time, genesis uint32, isClock bool) {
	if len(frame) != 1+8+4 || frame[0] != clockTag {
		return time.Time{}, 0, false
	}
	return time.Unix(0, int64(binary.BigEndian.Uint64(frame[1:]))), binary.BigEndian.Uint32(frame[1+8:]), true
}

// isStaleClock reports whether a frame has waited for its link, as for a peer that is being restored.
// It would then bear out a start by clocks that are as far behind.
func isStaleClock(frame []byte, now func() time.Time) bool {
	wall, _, isClock := clockIn(frame)
	return isClock && now().Sub(wall) > recovery.LargestSkew
}

// checkStart is a driver.Folder.CheckStart. Our clock may have been put right, since that makes a start.
// A stall makes one too, and must not add to the load that has caused it.
func (o *operator) checkStart(start recovery.Start) {
	o.starts.Check(start)
	go func() { // the list of peers may be locked
		wait.Spread(context.Background(), slices.Collect(maps.Keys(o.shareDB.Contents().Peers)), func(peer cluster.OperatorID) {
			now, _ := o.clockSetting()
			if told, known := o.toldClocks.Load(peer); !known || !now.isLike(told.(setting)) {
				o.tellClock(peer)
			}
		})
	}()
}

// leisureAfter is startcheck.Config.Leisure. The plans on our disk last until the end of a start's epoch.
func (o *operator) leisureAfter(start duty.Epoch) startcheck.Leisure {
	chain, now := o.Chain(), o.Now()
	if chain == nil || o.driver.State().Fenced > 0 {
		return startcheck.Leisure{}
	}
	slot, _ := chain.SlotAt(now.Add(chain.SlotLength / 4)) // so that the answers have come when the slot begins
	return startcheck.Leisure{Left: chain.Start(chain.FirstSlot(start+1)).Sub(now) - chain.SlotLength, InRush: now.Before(chain.Due(slot))}
}

// takeView makes up for a lost clock: a peer that has started asks until we have answered.
func (o *operator) takeView(from cluster.OperatorID, frame []byte) {
	if !startcheck.IsAnswer(frame) {
		o.tellClock(from)
	}
	o.starts.Frame(from, frame)
}

// takeClock hears the time at which our chain spec has the slot that the peer is in. A pool that is older than its
// chain has no genesis time, and a late one acts as clocks that are all behind.
func (o *operator) takeClock(from cluster.OperatorID, frame []byte) {
	wall, theirs, isClock := clockIn(frame)
	if !isClock {
		return
	}
	if ours := o.pinned.confirmed().GenesisTime; ours != 0 && theirs != 0 {
		wall = wall.Add((time.Duration(ours) - time.Duration(theirs)) * time.Second)
	}
	o.driver.HearPeerClock(from, wall)
}

func (o *operator) takeToken(from cluster.OperatorID, frame []byte) {
	o.tokens.Frame(from, frame)
	if wall, isOwn := keeper.ClockIn(frame); isOwn {
		o.driver.HearPeerClock(from, wall)
	}
}

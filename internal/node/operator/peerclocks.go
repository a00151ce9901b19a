package operator

import (
	"encoding/binary"
	"time"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/node/keeper"
)

// Layout: An operator's clock
//
// The frame is the tag 0x85, the sender's wall clock in Unix nanoseconds (8), and its genesis time in Unix seconds (4), or zero
// while it has none. It goes to a peer that has announced it:
// on each new link, after each start, and for each view of a start that comes. A peer of v0.3.1 tells its clock in its token.

const clockTag = 0x85

func (o *operator) tellClock(to cluster.OperatorID) {
	if links := o.openedLinks(); links.Knows(p2p.ID(to), clockTag) {
		links.Send(p2p.ID(to), clockFrame(o.Now(), o.pinned.confirmed().GenesisTime))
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
func (o *operator) checkStart(start recovery.Start) {
	o.starts.Check(start)
	go func() { // the list of peers may be locked
		for peer := range o.shareDB.Contents().Peers {
			o.tellClock(peer)
		}
	}()
}

// takeView makes up for a lost clock: a peer that has started sends its view until enough members have answered.
func (o *operator) takeView(from cluster.OperatorID, frame []byte) {
	o.tellClock(from)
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

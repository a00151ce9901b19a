package blockbody

import (
	"bytes"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file has all that the rules of a proposal may ask about a transfer. No answer changes anything.

// Whole returns the value that has an encoded outline, or nil if we do not hold it.
func (t *Transfer) Whole(outline []byte) duty.Outlined {
	for _, h := range t.held {
		if bytes.Equal(h.outline, outline) {
			return h.value
		}
	}
	return nil
}

// Held counts the block bodies that we hold, ours too. It never falls.
func (t *Transfer) Held() int { return len(t.held) }

// LargeOnesHeld counts the other members' large block bodies that we hold.
func (t *Transfer) LargeOnesHeld() (count int) {
	for _, h := range t.held {
		if h.value != t.own && len(h.value.Bytes()) > Large {
			count++
		}
	}
	return count
}

// Own returns our own node's block, or nil.
func (t *Transfer) Own() duty.Outlined { return t.own }

// OwnIsLarge reports whether our node has built a large block body. An envelope that trails does not count.
func (t *Transfer) OwnIsLarge() bool { return t.ownAwaited() > Large }

func (t *Transfer) ownAwaited() int {
	if t.own == nil {
		return 0
	}
	return t.awaited(t.own.Bytes(), len(t.own.Bytes()))
}

// OwnIsMiddling reports whether our own block body is not large, but takes a cold link more than two round trips.
func (t *Transfer) OwnIsMiddling() bool {
	return t.ownAwaited() > middling && !t.OwnIsLarge()
}

// WantsWarmLinks reports whether our node has yet to answer, and its last block would have gained by warm links.
func (t *Transfer) WantsWarmLinks() bool { return t.own == nil && !t.warmer.builtTiny }

// IsReady reports whether our block body is to be sent: it is large, or we have proposed it.
func (t *Transfer) IsReady() bool { return t.sender.blockBody != nil }

// Arrival is how far a member's block body has come.
type Arrival struct {
	LastPiece time.Time // zero until it has begun to come
	Complete  bool
}

// From returns how far the block body of the member at a place has come.
func (t *Transfer) From(place int) Arrival {
	body := &t.incoming[place]
	return Arrival{body.lastPiece, body.pieces.Complete()}
}

// Holders returns how many other members have given receipts for all of our block body.
func (t *Transfer) Holders() int { return t.sender.holders() }

// ReachesBy reports whether so many members should hold our block body by a moment.
func (t *Transfer) ReachesBy(holders int, moment time.Time) bool {
	return t.sender.reachesBy(holders, moment)
}

// TimeToReach returns how long it takes at least until so many members hold our block body, or 0 if nothing shows that yet.
func (t *Transfer) TimeToReach(holders int) time.Duration {
	return max(t.sender.timeForCopies(holders), t.sender.timeForWindows(holders))
}

// TimeOnUplink is TimeToReach by the limit of our uplink alone. It is 0 unless the uplink has shown its limit.
func (t *Transfer) TimeOnUplink(holders int) time.Duration { return t.sender.timeForCopies(holders) }

// UplinkIsFull reports whether the ways to more members are full than could feign that.
func (t *Transfer) UplinkIsFull() bool { return t.sender.fullStreams() > t.in.Committee.F() }

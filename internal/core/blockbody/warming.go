package blockbody

import (
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/instance"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file begins to warm a proposal's far links in the slot before.
// It begins no sooner than it must, because TCP closes the window of a link that falls idle.

const (
	// mostFarPadding opens a window so far that 21 blobs take two round trips. Three would not fit in a leader's turn.
	mostFarPadding = 1 << 20
	// warmingTrips is how many round trips a link takes for that padding.
	warmingTrips = 8
	// usualBuild is how long a node is taken to build a block.
	usualBuild = time.Second
	// farLink is the round trip from which a build leaves a link all but cold.
	farLink = usualBuild * 2 / 9
)

// Warmer has an operator's transfers from before their slots, and hands each to its task.
type Warmer struct {
	coming    []*Transfer
	builtTiny bool // our node's last block needed no warm link
}

// Expect begins the transfer of a proposal of the next slot, unless that has begun.
func (w *Warmer) Expect(in *instance.Instance) {
	if w.find(in.ID) == nil {
		w.coming = append(w.coming, newTransfer(in, w))
	}
}

// ForgetBefore drops the transfers of earlier slots that no task has taken.
func (w *Warmer) ForgetBefore(s duty.Slot) {
	w.coming = slices.DeleteFunc(w.coming, func(t *Transfer) bool { return t.in.ID.Slot < s })
}

func (w *Warmer) find(id wire.Instance) *Transfer {
	if at := slices.IndexFunc(w.coming, func(t *Transfer) bool { return t.in.ID == id }); at >= 0 {
		return w.coming[at]
	}
	return nil
}

// Take returns a new task's transfer, which may have warmed links already.
func (w *Warmer) Take(in *instance.Instance) *Transfer {
	transfer := w.find(in.ID)
	if transfer == nil {
		return newTransfer(in, w)
	}
	w.coming = slices.DeleteFunc(w.coming, func(t *Transfer) bool { return t == transfer })
	transfer.in, transfer.sender.Instance = in, in
	return transfer
}

// Warm pads the far links for the proposals after the present slot, so that they are warm when the build ends.
func (w *Warmer) Warm(present duty.Slot) {
	for _, t := range w.coming {
		if w.builtTiny || t.in.ID.Slot <= present {
			continue
		}
		for _, s := range t.sender.streams {
			trip := t.in.Meters[t.in.Committee.Position(s.to)].LongestTrip()
			if trip >= farLink && t.in.Awaited(t.in.Pace.Opens.Add(usualBuild-warmingTrips*min(trip, 2*farLink))) {
				t.sender.padStream(s)
			}
		}
	}
}

// Receive takes a frame for a proposal that has no task yet, if the frame serves the warming. Call Warm afterwards.
func (w *Warmer) Receive(from cluster.OperatorID, frame wire.TaskFrame, sent time.Time) (taken bool) {
	t := w.find(frame.About())
	return t != nil && MayComeEarly(frame) && t.Receive(from, frame.(wire.BodyFrame), sent) == nil
}

// MayComeEarly reports whether an honest member may send a frame before the slot of its instance.
func MayComeEarly(frame wire.TaskFrame) bool {
	switch frame.(type) {
	case *wire.Padding, *wire.Receipt:
		return true
	}
	return false
}

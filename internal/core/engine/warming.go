package engine

import (
	"slices"
	"time"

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

// expectProposals makes the bodyStore of each proposal of the next slot, and forgets those of earlier slots.
func (e *Engine) expectProposals() {
	e.warming = slices.DeleteFunc(e.warming, func(s *bodyStore) bool { return s.id.Slot < e.slot.number })
	for _, d := range e.duties[e.slot.number+1] {
		if d.Kind != duty.KindProposal || e.validatorOf(d) == nil || e.warmingFor(e.instanceOf(d)) != nil {
			continue
		}
		e.warming = append(e.warming, e.newTask(e.instanceOf(d)).blockBody)
	}
}

func (e *Engine) warmingFor(id wire.Instance) *bodyStore {
	if at := slices.IndexFunc(e.warming, func(s *bodyStore) bool { return s.id == id }); at >= 0 {
		return e.warming[at]
	}
	return nil
}

// bodyStoreFor returns a new task's bodyStore, which may have warmed links already.
func (e *Engine) bodyStoreFor(in *instance) *bodyStore {
	store := e.warmingFor(in.id)
	if store == nil {
		return newBodyStore(in)
	}
	e.warming = slices.DeleteFunc(e.warming, func(s *bodyStore) bool { return s == store })
	store.instance, store.sender.instance = in, in
	return store
}

// warmFarLinks pads the far links, so that they are warm when the build ends.
func (e *Engine) warmFarLinks() {
	for _, store := range e.warming {
		if e.builtTiny || store.id.Slot <= e.slot.number || !e.may(toWork) {
			continue
		}
		for _, s := range store.sender.streams {
			trip := store.meters[store.committee.Position(s.to)].longestTrip()
			if trip >= farLink && e.awaited(store.pace.opens.Add(usualBuild-warmingTrips*min(trip, 2*farLink))) {
				store.sender.padStream(s)
			}
		}
	}
}

// deliverWarming takes a padding or a receipt for the next slot's proposal, and reports whether the frame was one.
func (e *Engine) deliverWarming(id wire.Instance, f taskFrame) (taken bool) {
	store := e.warmingFor(id)
	if store == nil {
		return false
	}
	switch frame := f.frame.(type) {
	case *wire.Padding:
		store.answerPadding(f.from.id, frame.Index)
	case *wire.Receipt:
		store.sender.onReceipt(f.from.id, frame.Index, f.sent)
		e.warmFarLinks()
	default:
		return false
	}
	return true
}

// warmedEarly reports whether a frame is a padding or a receipt from before a task's slot. Its sender may have died since.
func warmedEarly(t *task, f taskFrame) bool {
	switch f.frame.(type) {
	case *wire.Padding, *wire.Receipt:
		return f.sent.Before(t.pace.opens)
	}
	return false
}

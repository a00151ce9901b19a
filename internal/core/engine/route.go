package engine

import (
	"crypto/ed25519"
	"errors"
	"time"

	"github.com/splitkey/splitkey/internal/core/wire"
)

var (
	errUnknownKind = errors.New("it names no kind of duty that this build knows")
	errNoBody      = errors.New("it is about a block body, and its kind of duty has none")
	errNoHead      = errors.New("it has votes for a head, and its kind of duty has none")
	errStray       = errors.New("it is about a committee that we do not share; a few are usual when seats change")
)

// route passes a frame to its task or to the inbox, once the cheapest checks have passed.
func (e *Engine) route(f taskFrame) {
	id := f.frame.About()
	committee := e.Cluster.Committee(id.Committee)
	switch {
	case !id.Kind.Known():
		e.peers.dropMalformed(f.from.id, errUnknownKind)
		return
	case committee == nil || committee.Position(f.from.id) < 0:
		e.peers.dropStray(f.from.id)
		return
	}
	if e.slot == nil || !e.slot.timely(id) {
		e.step.Counters.Untimely++
		return
	}
	e.slot.passOnSighting(f)
	t := e.slot.taskByID[id]
	if t == nil {
		if !e.slot.deliverWarming(f) {
			e.slot.hold(id, f)
		}
		return
	}
	taken := t.deliver(f)
	if !taken {
		e.slot.hold(id, f)
	}
	if !taken || !t.rules.atRest() {
		t.advance()
	}
}

// routeVotes is where a peer's sighting of the slot's block arrives, with its first votes in all that we share.
func (e *Engine) routeVotes(from *peer, votes *wire.Votes, sent time.Time) {
	if !votes.Kind.WaitsForHead() {
		e.peers.dropMalformed(from.id, errNoHead)
		return
	}
	from.meter.CloseLoop(votes.Delay)
	e.recovery.HearStamp(from.id, sent, votes.Slot)
	for vote := range votes.Each() {
		e.route(taskFrame{from, vote, len(vote.Value) + ed25519.SignatureSize*len(vote.Sightings), sent})
	}
}

// timely reports whether an instance belongs to the next slot, or to this slot and is not yet past.
func (s *slot) timely(id wire.Instance) bool {
	return id.Slot == s.number+1 || id.Slot == s.number && !s.past(id.Kind, id.Slot)
}

func (s *slot) hold(id wire.Instance, f taskFrame) {
	held := s.inbox.hold(id, f)
	if !held {
		s.step.Counters.Crowded++
	}
}

// deliverWarming takes a frame that warms a link for the next slot's proposal, and reports whether the frame was one.
func (s *slot) deliverWarming(f taskFrame) (taken bool) {
	taken = s.warmer.Receive(f.from.id, f.frame, f.sent)
	if _, isReceipt := f.frame.(*wire.Receipt); taken && isReceipt {
		s.warmFarLinks()
	}
	return taken
}

package tracker

import (
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Sighting is how the other members did in one validator's last attestation with us.
// A peer's conduct cannot stand for that: a peer that lacks one share attests well for all its other validators.
type Sighting struct {
	Epoch  duty.Epoch
	slot   duty.Slot
	lapses []lapse // not changed once it is kept
}

// lapse is a member that was absent or late.
type lapse struct {
	peer      cluster.OperatorID
	done      int  // how many attestations the peer had done with us by then
	selective bool // it had failed the one before too, and has done another validator's since it began to fail this one's
}

func (s Sighting) lapseOf(peer cluster.OperatorID) (lapse, bool) {
	if at := slices.IndexFunc(s.lapses, func(l lapse) bool { return l.peer == peer }); at >= 0 {
		return s.lapses[at], true
	}
	return lapse{}, false
}

// Missed reports whether a member was absent or late.
func (s Sighting) Missed(peer cluster.OperatorID) bool {
	_, found := s.lapseOf(peer)
	return found
}

// Shuns reports whether a member keeps failing this validator while it attests for others. No outage explains that.
func (s Sighting) Shuns(peer cluster.OperatorID) bool {
	l, _ := s.lapseOf(peer)
	return l.selective
}

// sight notes an attestation in which we took part, and heard somebody.
func (h *peerHistory) sight(e *entry) {
	before, now := Sighting{lapses: h.lapses[e.Duty.Validator]}, Sighting{}
	for _, member := range e.Trace.Members {
		switch e.conduct(member) {
		case Absent, Late:
			earlier, again := before.lapseOf(member.ID)
			done := h.done[member.ID]
			now.lapses = append(now.lapses, lapse{member.ID, done, earlier.selective || again && done > earlier.done})
		case Present:
			h.done[member.ID]++
		}
	}
	h.sightings.Set(e.Duty.Validator, e.Duty.Slot)
	if delete(h.lapses, e.Duty.Validator); len(now.lapses) > 0 {
		h.lapses[e.Duty.Validator] = now.lapses
	}
}

// Sighting returns that of a validator. It finds none that is older than the epoch before the present one.
func (t *Tracker) Sighting(validator duty.ValidatorIndex, present duty.Epoch) (_ Sighting, found bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if slot, found := t.peers.sightings.Get(validator); found {
		if epoch := t.chain.EpochOf(slot); epoch <= present && epoch+1 >= present {
			return Sighting{epoch, slot, t.peers.lapses[validator]}, true
		}
	}
	return Sighting{}, false
}

// Linked notes a peer's new link. The peer may have restarted, so no earlier sighting speaks for it.
func (t *Tracker) Linked(peer cluster.OperatorID, at time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.peers.linkedAt == nil {
		t.peers.linkedAt = map[cluster.OperatorID]time.Time{}
	}
	t.peers.linkedAt[peer] = at
	t.droughts.forgetWithout(peer) // see Returned
}

// LinkedSince reports whether a peer has had a new link since a sighting's slot began.
// The moment of the sighting would not do: that is when the duty is settled, long after the peer's vote.
func (t *Tracker) LinkedSince(s Sighting, peer cluster.OperatorID) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.peers.linkedAt[peer].After(t.chain.Start(s.slot))
}

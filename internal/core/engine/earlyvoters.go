package engine

import (
	"time"

	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file lands a denial of a payload or its blobs beside members of v0.2.0, which give up before we can know it to be true.
//
// Without f+1 such early voters no quorum is left. So shortly before they give up, we concede: we tell them alone that
// their vote is decided, and keep the partials that they then send. We add our own only if our node's last word is that vote.
// Each member still signs one vote, so a committee makes one signature at most.

// concede does that for a task, if it is due.
func (e *Engine) concede(t *task) {
	a := t.agreement
	if a.earlyDenial == nil || a.conceded || t.own != nil {
		return
	}
	blobsDue := e.Chain.BlobsDue(t.id.Slot)
	if !e.awaited(blobsDue.Add(-t.pace.due.Sub(blobsDue) / 4)) { // room for a hop, and for a clock that is ahead
		return
	}
	a.conceded = true
	decided := qbft.Message{Type: qbft.Decided, Round: a.round(), Value: a.earlyDenial.Bytes()}
	voters := a.earlyVoters(*a.earlyDenial)
	for place := range a.committee.Members {
		if voters.has(place) {
			a.relay([]qbft.Outgoing{{To: qbft.Member(place), Message: decided}})
		}
	}
	if t.collector == nil { // every collector may be an early voter
		e.collectAsSpare(t)
	}
}

// noteEarlyDenial remembers a first vote's value, once f+1 members have cast it before it could be final.
func (a *agreement) noteEarlyDenial(encoded []byte) {
	value, _ := a.parse(encoded)
	vote, parsed := value.(duty.PayloadAttestation)
	if parsed && a.earlyDenial == nil && !vote.Full() && a.earlyVoters(vote).size() > a.committee.F() {
		a.earlyDenial = &vote
	}
}

func (a *agreement) earlyVoters(vote duty.PayloadAttestation) placeSet {
	return a.votersOn(vote, func(cast duty.PayloadAttestation, sent time.Time) bool { return cast == vote && !a.isFinal(cast, sent) })
}

// concession returns the vote that we have conceded, once our own node bears it out, or nil.
func (a *agreement) concession() duty.Value {
	if a.conceded && a.view.Own == duty.Value(*a.earlyDenial) {
		return *a.earlyDenial
	}
	return nil
}

package engine

import (
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/instance"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/izar"
)

// Collectors returns the members that combine the partials of an instance.
// As a rule there are f+1: at least one of them is healthy, and one is enough to submit the signature.
// For a kind that needs no agreement, such as a RANDAO reveal, every member collects.
// Each member needs that signature for a further duty, or for its own beacon node.
// For a kind with a block body every member collects too, since any one of them may be the only healthy holder of the block body.
func Collectors(c *cluster.Committee, id wire.Instance) []cluster.OperatorID {
	if !id.Kind.Agreed() || id.Kind.HasBody() {
		return c.Members
	}
	return instance.InTurn(c, id, c.F()+1)
}

// collector turns one task's partials into a signature for each of its validators.
// With every member's partial, a signature needs no pairing check and costs a twentieth as much.
// So the collector waits a moment for the last partials, and only then asks the driver for a Combine.
type collector struct {
	*instance.Instance
	suspects func(cluster.OperatorID) bool // reports whether a member has lately sent a bad partial
	concurs  func(cluster.OperatorID) bool // reports whether a member is likely to give its partial
	spare    bool                          // we only stand in for a collector that seems faulty
	waiting  []*partialSet                 // the sets that have a threshold of partials, and wait for the rest
}

// partialSet is one validator's partials on the task's message.
type partialSet struct {
	duty      duty.Duty
	validator *cluster.Validator
	message   duty.Message
	released  bool  // we have released our own partial
	err       error // why we could not sign, or the signature could not be made
	replanned bool  // we have asked the signer again, because a plan had come

	requestedAt time.Time // when we asked the signer for our own partial
	answeredAt  time.Time // when the signer first answered

	// These are the collector's.
	senders   instance.Places // only a member's first partial counts
	root      duty.Root       // the signing root that we go by
	sameBasis instance.Places // the senders that claim to have signed what we check. Only their bad partials are lies
	partials  []tbls.Partial
	waitUntil time.Time // how long to wait for the last partials, once a threshold has come
	combining bool
	tried     bool // a Combine has come back
	signature *tbls.Signature
	// leafSignature takes its place under Izar.
	leafSignature *izar.Signature

	// These are for the duty trace.
	releasedAt time.Duration
	combinedAt time.Duration
}

// goBy takes the signing root as it is now. If we have just heard of a fork, no earlier partial claims to be on that root.
func (set *partialSet) goBy(root duty.Root) {
	if set.root != root {
		set.root, set.sameBasis = root, 0
	}
}

// add takes a member's partial, and reports whether that has completed the signature.
func (c *collector) add(set *partialSet, from cluster.OperatorID, partial tbls.Point) (completed bool) {
	x := set.validator.X(from)
	if set.senders.Has(x-1) || set.signature != nil {
		return false
	}
	set.senders = set.senders.With(x - 1)
	if set.partials == nil {
		set.partials = make([]tbls.Partial, 0, len(c.Committee.Members))
	}
	set.partials = append(set.partials, tbls.Partial{X: x, Point: partial})
	if len(set.partials) == len(c.Committee.Members) {
		if signature, ok := tbls.Reconcile(set.partials, c.Committee.Threshold()); ok {
			c.complete(set, signature)
			return true
		}
	}
	c.combine(set)
	return false
}

// combine has a threshold of partials checked by a pairing, unless it pays to wait for more.
func (c *collector) combine(set *partialSet) {
	if set.signature != nil || set.combining || len(set.partials) < c.Committee.Threshold() {
		return
	}
	isSuspect := func(partial tbls.Partial) bool { return c.suspects(set.validator.Operators[partial.X-1]) }
	trusted := 0
	for _, partial := range set.partials {
		if !isSuspect(partial) {
			trusted++
		}
	}
	if wait := c.worthWaiting(set, trusted); wait > 0 {
		if set.waitUntil.IsZero() {
			set.waitUntil = c.Now.Wall.Add(wait)
			c.waiting = append(c.waiting, set)
		}
		if !c.Reached(set.waitUntil) {
			c.WakeAt(set.waitUntil)
			return
		}
		halfTime := c.Began.Add(c.Pace.Due.Sub(c.Began) / 2)
		if c.lacksOnlyOurs(set) && !c.Reached(halfTime) {
			c.WakeAt(halfTime) // a pairing would only add to our backlog
			return
		}
	}
	set.combining = true
	job := Combine{Duty: set.duty, Message: set.message, Validator: set.validator, Again: set.tried}
	job.Trusted = slices.Grow(job.Trusted, trusted)
	for _, partial := range set.partials {
		if isSuspect(partial) {
			job.Suspect = append(job.Suspect, partial)
		} else {
			job.Trusted = append(job.Trusted, partial)
		}
	}
	job.Root = c.Chain.SigningRoot(set.message)
	set.goBy(job.Root)
	job.Alone = c.isAlone()
	c.Do(job)
}

// isAlone reports whether no other collector seems healthy.
func (c *collector) isAlone() bool {
	seemsHealthy := func(id cluster.OperatorID) bool { return c.Heard.Has(c.Committee.Position(id)) && !c.suspects(id) }
	return !slices.ContainsFunc(Collectors(c.Committee, c.ID), seemsHealthy) // we never hear ourselves
}

// worthWaiting returns how long a set that has a threshold of partials should wait for more.
func (c *collector) worthWaiting(set *partialSet, trusted int) time.Duration {
	switch {
	case set.senders.Size() == len(c.Committee.Members):
		return 0
	case trusted < c.Committee.Threshold():
		// A suspect's partial needs a pairing check of its own, which will most likely fail.
		return min(c.Chain.Span(duty.SuspectWait), c.TimeLeft()/2)
	case slices.ContainsFunc(c.Committee.Members, c.suspects):
		return 0
	case c.ID.Kind.HasBody():
		return 0 // one pairing is nothing beside a later block
	case c.ID.Kind.Unhurried():
		return c.TimeLeft() / 2
	case c.expectsAll():
		// The member that was heard last may be a round trip behind the others.
		// It may also be a liar, so only a young duty waits longer than the grace.
		grace := c.Chain.Span(duty.Grace)
		youthLeft := instance.YoungGraces*grace - c.Now.Wall.Sub(c.Began)
		wanted := max(grace, min(2*c.LastHeard.Sub(c.Began), youthLeft))
		return min(wanted, c.turnsSlow(set).Sub(c.Now.Wall), c.TimeLeft()/8)
	}
	return 0
}

// expectsAll reports whether every member is likely to give a partial.
func (c *collector) expectsAll() bool {
	everyoneVoted := !slices.ContainsFunc(c.Committee.Members, func(id cluster.OperatorID) bool { return !c.concurs(id) })
	return everyoneVoted && !c.spare || c.ID.Kind == duty.KindSelection || c.ID.Kind == duty.KindSyncSelection
}

// backlog returns how long our own partial took, or has taken so far.
// That time is mostly the queues for our processor, our disk and our loop.
func (c *collector) backlog(set *partialSet) time.Duration {
	if set.answeredAt.IsZero() {
		return c.Now.Wall.Sub(set.requestedAt)
	}
	return set.answeredAt.Sub(set.requestedAt)
}

// lacksOnlyOurs reports whether a set has every other member's partial, and our own signer has yet to answer.
func (c *collector) lacksOnlyOurs(set *partialSet) bool {
	return set.answeredAt.IsZero() && set.senders.Size() == len(c.Committee.Members)-1
}

// turnsSlow returns when a duty counts as slow, for another reason than our backlog. It then waits no longer.
// Few duties are slow, so a pairing for each costs little, and those duties can least afford to wait.
// A far committee's vote is slow once three hops are over, since a node must then have been late.
func (c *collector) turnsSlow(set *partialSet) time.Time {
	const slowFrom, farSlowFrom = 8, 3
	grace := c.Chain.Span(duty.Grace)
	if c.ID.Kind.WaitsForHead() && c.IsFar() {
		return c.Born().Add(max(farSlowFrom*grace, 3*c.Span()/2, slowFrom*c.backlog(set)))
	}
	return c.Began.Add(slowFrom * max(grace, c.backlog(set)))
}

// stopWaiting combines the partial sets that have waited long enough.
func (c *collector) stopWaiting() {
	c.waiting = slices.DeleteFunc(c.waiting, func(set *partialSet) bool {
		return set.signature != nil || set.combining || set.waitUntil.IsZero()
	})
	for _, set := range c.waiting {
		if c.Reached(set.waitUntil) {
			c.combine(set)
		} else {
			c.WakeAt(set.waitUntil)
		}
	}
}

// onCombined takes the answer to a Combine, and reports whether that has completed the signature.
func (c *collector) onCombined(set *partialSet, answer Combined) (completed bool) {
	set.combining = false
	set.tried = true
	set.waitUntil = time.Time{}
	isBad := func(p tbls.Partial) bool { return slices.Contains(answer.Bad, p.X) }
	set.partials = slices.DeleteFunc(set.partials, isBad)
	switch {
	case set.signature != nil:
		// The last partial came while the job ran.
	case answer.Signature != nil:
		c.complete(set, *answer.Signature)
		return true
	case len(answer.Bad) > 0 || answer.HandedBack:
		c.combine(set)
	default:
		set.combining = true // for good: no other partial can help
		set.err = ErrBadShares
	}
	return false
}

func (c *collector) complete(set *partialSet, signature tbls.Signature) {
	set.signature = &signature
	set.partials = nil
	c.Mark(&set.combinedAt)
}

// lacking returns the members from which a set has no good partial.
func (blsScheme) lacking(set *partialSet) (members []cluster.OperatorID) {
	for place, id := range set.validator.Operators {
		if !slices.ContainsFunc(set.partials, func(p tbls.Partial) bool { return p.X == place+1 }) {
			members = append(members, id)
		}
	}
	return members
}

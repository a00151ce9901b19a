package engine

import (
	"errors"
	"log/slog"
	"math/bits"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// partialSet gathers one validator's partials on the task's message.
type partialSet struct {
	duty      duty.Duty
	validator *cluster.Validator
	heard     uint16 // bit x: the member at x has sent a partial. Only a member's first partial counts
	partials  []tbls.Partial
	released  bool      // we have released our own partial
	waitUntil time.Time // how long to wait for the last partials, once a threshold has come
	combining bool
	tried     bool // a Combine has come back
	signature *tbls.Signature

	releasedAt, combinedAt time.Duration
	err                    error
}

const (
	// suspectSlots is how long a bad partial is held against its sender.
	suspectSlots = 64
	// suspectWaitDivisor: a suspect's partial is checked only after an eighth of the deadline has brought no other in its place.
	suspectWaitDivisor = 8
	// tooLateDivisor: in the last hundredth of the deadline, a partial could no longer be of use, and is not released.
	tooLateDivisor = 100
)

// done reports whether we have done our part for a validator.
func (t *task) done(v duty.ValidatorIndex) bool {
	set := t.partialSets[v]
	return set != nil && (set.signature != nil || set.released && !t.collecting)
}

// Collectors returns the members that combine the partials of an instance.
// As a rule there are f+1: at least one of them is healthy, and one is enough to submit the signature.
// For a kind that needs no agreement, such as a RANDAO reveal, every member collects.
// Each member needs that signature for a further duty, or for its own beacon node.
func Collectors(c *cluster.Committee, id wire.Instance) []cluster.OperatorID {
	if !id.Kind.Agreed() {
		return c.Members
	}
	return inTurn(c, id, c.F()+1)
}

// recipients returns who gets our partials: the collectors and, if we are a collector, the next member too.
// That makes f+1 other members, so a healthy member sees every partial that we release.
// Two conflicting partials therefore never go unwitnessed.
func (t *task) recipients() []cluster.OperatorID {
	to := Collectors(t.committee, t.id)
	if t.collecting && len(to) < len(t.committee.Members) {
		return inTurn(t.committee, t.id, len(to)+1)
	}
	return to
}

func inTurn(c *cluster.Committee, id wire.Instance, count int) []cluster.OperatorID {
	chosen := make([]cluster.OperatorID, count)
	for i := range chosen {
		chosen[i] = c.Members[(firstPlace(id, len(c.Members))+i)%len(c.Members)]
	}
	return chosen
}

func (e *Engine) requestPartials(t *task) {
	if !e.due(e.Chain.Start(t.id.Slot)) {
		return
	}
	requests := t.early
	t.early = nil
	for _, d := range t.duties {
		if t.partialSets[d.Validator] == nil {
			t.partialSets[d.Validator] = &partialSet{duty: d, validator: e.validatorOf(d)}
			requests = append(requests, slashing.SignRequest{Duty: d, Message: t.message})
		}
	}
	if len(requests) > 0 {
		e.do(Sign{requests})
	}
}

// partialSetOf returns a duty's task and partial set, unless the slot's work was dropped meanwhile.
func (e *Engine) partialSetOf(d duty.Duty) (*task, *partialSet) {
	if !e.working() || e.recovery.State().ClockWrong || e.validatorOf(d) == nil {
		return nil, nil
	}
	t := e.slot.taskByID[e.instanceOf(d)]
	if t == nil {
		return nil, nil
	}
	return t, t.partialSets[d.Validator]
}

// onSigned releases our partials. This is the only place where they leave the operator.
func (e *Engine) onSigned(results []slashing.SignResult) {
	var tasks []*task
	signatures := map[*task][]wire.PartialSignature{}
	for _, r := range results {
		e.noteStore(r.Err)
		t, set := e.partialSetOf(r.Duty)
		if set == nil {
			continue
		}
		// A step of the clock that is too small to count as a start can have put the slot ahead again.
		if errors.Is(r.Err, slashing.ErrEarly) || r.Err == nil && !e.due(e.Chain.Start(t.id.Slot)) {
			t.early = append(t.early, r.SignRequest)
			e.requestPartials(t)
			continue
		}
		if r.Err != nil {
			e.counters.Refused++
			set.err = r.Err
			continue
		}
		if e.timeLeft(t) < e.Chain.Deadline/tooLateDivisor {
			continue
		}
		if signatures[t] == nil {
			tasks = append(tasks, t)
		}
		signatures[t] = append(signatures[t], wire.PartialSignature{Validator: r.Duty.Validator, Point: r.Partial})
		set.released = true
		e.mark(&set.releasedAt)
		e.counters.Partials++
		e.collect(t, set, e.Self, r.Partial)
	}
	for _, t := range tasks {
		for chunk := range slices.Chunk(signatures[t], wire.MaxItems) {
			e.broadcast(t.recipients(), &wire.Partials{Instance: t.id, Message: t.message, Signatures: chunk})
		}
	}
}

// noteStore gives notice when the slashing store fails, and when it works again.
func (e *Engine) noteStore(err error) {
	switch {
	case errors.Is(err, slashing.ErrStore) && !e.storeFailing:
		e.storeFailing = true
		e.notice(slog.LevelError, "signing has stopped: %v. Free space or repair the disk; signing resumes once the whole store has been written afresh", err)
	case err == nil && e.storeFailing:
		e.storeFailing = false
		e.notice(slog.LevelInfo, "the slashing store is sound again")
	}
}

func (e *Engine) onPartials(t *task, from *peer, frame *wire.Partials) {
	if frame.Message != t.message {
		e.counters.BadPartials += uint64(len(frame.Signatures))
		return
	}
	e.mark(&t.memberTrace(from.id).Partial)
	for _, signature := range frame.Signatures {
		if set := t.partialSets[signature.Validator]; set != nil {
			e.collect(t, set, from.id, signature.Point)
		}
	}
}

func (e *Engine) collect(t *task, set *partialSet, from cluster.OperatorID, partial tbls.Point) {
	x := set.validator.X(from)
	if !t.collecting || set.heard&(1<<x) != 0 || set.signature != nil {
		return
	}
	set.heard |= 1 << x
	set.partials = append(set.partials, tbls.Partial{X: x, Point: partial})
	if len(set.partials) == len(t.committee.Members) {
		if signature, ok := tbls.Reconcile(set.partials, t.committee.Threshold()); ok {
			e.finish(t, set, signature)
			return
		}
	}
	e.combine(t, set)
}

// combine has a threshold of partials checked by a pairing, unless it pays to wait for more.
func (e *Engine) combine(t *task, set *partialSet) {
	if set.signature != nil || set.combining || len(set.partials) < t.committee.Threshold() {
		return
	}
	job := Combine{Duty: set.duty, Validator: set.validator, Again: set.tried}
	for _, partial := range set.partials {
		if e.suspects(set.validator.Operators[partial.X-1]) {
			job.Suspect = append(job.Suspect, partial)
		} else {
			job.Trusted = append(job.Trusted, partial)
		}
	}
	if wait := e.worthWaiting(t, set, len(job.Trusted)); wait > 0 {
		if set.waitUntil.IsZero() {
			set.waitUntil = e.now.Wall.Add(wait)
			t.waiting = append(t.waiting, set)
		}
		if !e.due(set.waitUntil) {
			return
		}
	}
	set.combining, job.Root = true, e.Chain.SigningRoot(t.message)
	e.do(job)
}

// worthWaiting returns how long a set that has a threshold of partials should wait for more.
// With every member's partial, the signature needs no pairing check and costs a twentieth as much.
// A suspect's partial needs a pairing check of its own, which will most likely fail.
func (e *Engine) worthWaiting(t *task, set *partialSet, trusted int) time.Duration {
	members := len(t.committee.Members)
	switch {
	case bits.OnesCount16(set.heard) == members:
	case trusted < t.committee.Threshold():
		return min(e.Chain.Deadline/suspectWaitDivisor, e.timeLeft(t)/2)
	case slices.ContainsFunc(t.committee.Members, e.suspects):
	case t.id.Kind.Unhurried():
		return e.timeLeft(t) / 2
	case bits.OnesCount16(t.heard) == members-1, t.id.Kind == duty.KindSelection, t.id.Kind == duty.KindSyncSelection:
		return e.grace()
	}
	return 0
}

func (e *Engine) suspects(id cluster.OperatorID) bool {
	p := e.peerByID[id]
	return p != nil && e.slot.number < p.suspectUntil
}

// stopWaiting combines the partial sets that have waited long enough.
func (e *Engine) stopWaiting(t *task) {
	t.waiting = slices.DeleteFunc(t.waiting, func(set *partialSet) bool { return set.signature != nil || set.combining || set.waitUntil.IsZero() })
	for _, set := range t.waiting {
		if e.due(set.waitUntil) {
			e.combine(t, set)
		}
	}
}

func (e *Engine) onCombined(c Combined) {
	e.counters.Combines++
	t, set := e.partialSetOf(c.Duty)
	if set == nil {
		return
	}
	set.combining, set.tried, set.waitUntil = false, true, time.Time{}
	for _, x := range c.Bad {
		e.blame(set.validator, x, c.Duty.Slot)
		e.catch(t, set.validator.Operators[x-1], set.validator)
		set.partials = slices.DeleteFunc(set.partials, func(p tbls.Partial) bool { return p.X == x })
	}
	switch {
	case set.signature != nil:
	case c.Signature != nil:
		e.finish(t, set, *c.Signature)
	case len(c.Bad) > 0 || c.HandedBack:
		e.combine(t, set)
	default:
		set.combining = true // for good: no other partial can help
		set.err = ErrBadShares
	}
}

func (e *Engine) finish(t *task, set *partialSet, signature tbls.Signature) {
	set.signature, set.partials = &signature, nil
	e.mark(&set.combinedAt)
	switch {
	case t.id.Kind.Submitted():
		e.do(Submit{duty.Signed{Duty: set.duty, Message: t.message, Value: t.value, Signature: signature}})
	case t.id.Kind == duty.KindEarlySelection:
		e.onEarlySelection(set.duty, signature)
	default:
		e.slot.alarm = e.now.Wall // another duty needs this signature
	}
}

func (e *Engine) blame(v *cluster.Validator, x int, s duty.Slot) {
	e.counters.BadPartials++
	p := e.peerByID[v.Operators[x-1]]
	if p == nil {
		e.notice(slog.LevelError, "our share of validator %d is not the one in its certificate", v.Index)
		return
	}
	if s >= p.suspectUntil {
		e.notice(slog.LevelWarn, "operator %d sent a bad partial signature for validator %d", p.id, v.Index)
	}
	p.suspectUntil = s + suspectSlots
}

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
	heard     uint16 // bit x: the member at x has had its one say
	partials  []tbls.Partial
	released  bool      // our own
	waitUntil time.Time // for the last partials, once it has a threshold
	combining bool
	tried     bool // a Combine has come back
	signature *tbls.Signature

	releasedAt, combinedAt time.Duration
	err                    error
}

const (
	// suspectSlots is how long a bad partial is held against its sender.
	suspectSlots = 64
	// patienceShare: a suspect's partial is checked only after an eighth of the deadline has brought no other in its place.
	suspectWaitShare = 8
	// tooLateShare: in the last hundredth of the deadline, a partial could no longer be of use, and stays here.
	tooLateShare = 100
)

// done reports whether we have done our part for a validator.
func (t *task) done(v duty.ValidatorIndex) bool {
	s := t.partialSets[v]
	return s != nil && (s.signature != nil || s.released && !t.collecting)
}

// Collectors returns who combines the partials of an instance. Of any f+1 members one is sound, and that is enough
// to submit. Every member needs a signature that was not agreed on: for another duty, or for its own beacon node.
func Collectors(c *cluster.Committee, id wire.Instance) []cluster.OperatorID {
	if !id.Kind.Agreed() {
		return c.Members
	}
	return inTurn(c, id, c.F()+1)
}

// recipients returns who gets our partials: the collectors, and if we are one, the next member too. With f+1
// others, a sound member sees every partial that we release, so that a double one never goes unwitnessed.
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
	var requests []slashing.SignRequest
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

// partialSetOf returns a duty's task and seat, unless the slot's work was dropped meanwhile.
func (e *Engine) partialSetOf(d duty.Duty) (*task, *partialSet) {
	if !e.working() || e.clock.wrong || e.validatorOf(d) == nil {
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
		t, s := e.partialSetOf(r.Duty)
		if s == nil {
			continue
		}
		if r.Err != nil {
			e.counters.Refused++
			s.err = r.Err
			continue
		}
		// Even a step of the clock that is too small to count as a jump can have left the slot behind, or ahead.
		if !e.Chain.InWindow(t.id.Kind, t.id.Slot, e.now.Wall) || e.timeLeft(t) < e.Chain.Deadline/tooLateShare {
			continue
		}
		if signatures[t] == nil {
			tasks = append(tasks, t)
		}
		signatures[t] = append(signatures[t], wire.PartialSignature{Validator: r.Duty.Validator, Point: r.Partial})
		s.released = true
		e.mark(&s.releasedAt)
		e.counters.Partials++
		e.collect(t, s, e.Self, r.Partial)
	}
	for _, t := range tasks {
		for chunk := range slices.Chunk(signatures[t], wire.MaxItems) {
			e.broadcast(t.recipients(), &wire.Partials{Instance: t.id, Message: t.message, Signatures: chunk})
		}
	}
}

// noteStore says when the store fails, and when it is sound again.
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
		if s := t.partialSets[signature.Validator]; s != nil {
			e.collect(t, s, from.id, signature.Point)
		}
	}
}

func (e *Engine) collect(t *task, s *partialSet, from cluster.OperatorID, partial tbls.Point) {
	x := s.validator.X(from)
	if !t.collecting || s.heard&(1<<x) != 0 || s.signature != nil {
		return
	}
	s.heard |= 1 << x
	s.partials = append(s.partials, tbls.Partial{X: x, Point: partial})
	if len(s.partials) == len(t.committee.Members) {
		if signature, ok := tbls.Reconcile(s.partials, t.committee.Threshold()); ok {
			e.finish(t, s, signature)
			return
		}
	}
	e.combine(t, s)
}

// combine has a threshold of partials checked by a pairing, unless it pays to wait for more.
func (e *Engine) combine(t *task, s *partialSet) {
	if s.signature != nil || s.combining || len(s.partials) < t.committee.Threshold() {
		return
	}
	job := Combine{Duty: s.duty, Validator: s.validator, Again: s.tried}
	for _, partial := range s.partials {
		if e.suspects(s.validator.Operators[partial.X-1]) {
			job.Suspect = append(job.Suspect, partial)
		} else {
			job.Trusted = append(job.Trusted, partial)
		}
	}
	if wait := e.worthWaiting(t, s, len(job.Trusted)); wait > 0 {
		if s.waitUntil.IsZero() {
			s.waitUntil = e.now.Wall.Add(wait)
			t.waiting = append(t.waiting, s)
		}
		if !e.due(s.waitUntil) {
			return
		}
	}
	s.combining, job.Root = true, e.Chain.SigningRoot(t.message)
	e.do(job)
}

// worthWaiting returns how long a seat that has a threshold of partials should hope for more. All of them
// together need no pairing, at a twentieth of the cost. A suspect's needs one of its own, most likely in vain.
func (e *Engine) worthWaiting(t *task, s *partialSet, trusted int) time.Duration {
	members := len(t.committee.Members)
	switch {
	case bits.OnesCount16(s.heard) == members:
	case trusted < t.committee.Threshold():
		return min(e.Chain.Deadline/suspectWaitShare, e.timeLeft(t)/2)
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

// stopWaiting goes on with the seats that have waited long enough.
func (e *Engine) stopWaiting(t *task) {
	t.waiting = slices.DeleteFunc(t.waiting, func(s *partialSet) bool { return s.signature != nil || s.combining || s.waitUntil.IsZero() })
	for _, s := range t.waiting {
		if e.due(s.waitUntil) {
			e.combine(t, s)
		}
	}
}

func (e *Engine) onCombined(c Combined) {
	e.counters.Combines++
	t, s := e.partialSetOf(c.Duty)
	if s == nil {
		return
	}
	s.combining, s.tried, s.waitUntil = false, true, time.Time{}
	for _, x := range c.Bad {
		e.blame(s.validator, x, c.Duty.Slot)
		e.catch(t, s.validator.Operators[x-1], s.validator)
		s.partials = slices.DeleteFunc(s.partials, func(p tbls.Partial) bool { return p.X == x })
	}
	switch {
	case s.signature != nil:
	case c.Signature != nil:
		e.finish(t, s, *c.Signature)
	case len(c.Bad) > 0 || c.HandedBack:
		e.combine(t, s)
	default:
		s.combining = true // for good: no other partial can help
		s.err = ErrBadShares
	}
}

func (e *Engine) finish(t *task, s *partialSet, signature tbls.Signature) {
	s.signature, s.partials = &signature, nil
	e.mark(&s.combinedAt)
	switch {
	case t.id.Kind.Submitted():
		e.do(Submit{duty.Signed{Duty: s.duty, Message: t.message, Value: t.value, Signature: signature}})
	case t.id.Kind == duty.KindEarlySelection:
		e.onEarlySelection(s.duty, signature)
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

package engine

import (
	"errors"
	"log/slog"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/instance"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file has our partials signed and released, and takes everybody's partials to the task's collector.

// done reports whether we have done our part for a validator.
func (t *task) done(v duty.ValidatorIndex) bool {
	set := t.partialSets[v]
	return set != nil && (set.isComplete() || set.released && !t.owesSignatures())
}

// recipients returns who gets our partials: the collectors and, if we are one or have called the spare, the next member too.
// That makes f+1 other members, so a healthy member sees every partial that we release.
// Two conflicting partials therefore never go unseen.
func (t *task) recipients() []cluster.OperatorID {
	to := Collectors(t.Committee, t.ID)
	if (t.collector != nil || t.spareCalled) && len(to) < len(t.Committee.Members) {
		return instance.InTurn(t.Committee, t.ID, len(to)+1)
	}
	return to
}

// requestPartials asks the signer for each partial that it has not been asked for yet.
func (e *Engine) requestPartials(t *task) {
	if !e.may(toSign) {
		return
	}
	requests := t.early
	t.early = nil
	requests = append(requests, e.takeNewlyPlanned(t)...)
	for _, d := range t.Duties {
		set := t.partialSets[d.Validator]
		if set == nil {
			set = &partialSet{duty: d, validator: e.validatorOf(d), message: t.Message}
			t.partialSets[d.Validator] = set
			e.reuseRegistration(t, set)
		}
		if !set.requestedAt.IsZero() || !e.needsOurPartial(t, set) {
			continue
		}
		if request, ready := t.scheme.request(t, set, d); ready {
			set.requestedAt = e.step.Now.Wall
			requests = append(requests, request)
		}
	}
	if len(requests) > 0 && !e.may(toAskSigner) {
		t.early = requests
	} else if len(requests) > 0 {
		e.gather(&e.slot.signs, t, Sign{requests})
	}
}

// takeNewlyPlanned returns the requests that the signer refused for want of a plan, and that a plan now allows.
// A member can decide a moment before it writes or adopts the plan.
//
// A request is repeated only once. The signer takes up a new generation at once, and the engine when the slot ends.
// Until then the signer can refuse, for the new generation, what the old generation's plan allows.
func (e *Engine) takeNewlyPlanned(t *task) (allowed []slashing.SignRequest) {
	var waiting []slashing.SignRequest
	for _, r := range t.unplanned {
		set := t.partialSets[r.Duty.Validator]
		if e.Guard.Allows(set.validator, r.Duty.Slot, r.Message) != nil {
			waiting = append(waiting, r)
			continue
		}
		set.err = nil
		set.replanned = true
		allowed = append(allowed, r)
	}
	t.unplanned = waiting
	return allowed
}

// partialSetOf returns a duty's task and partial set, unless the slot's work was dropped or stopped meanwhile.
func (e *Engine) partialSetOf(d duty.Duty) (*task, *partialSet) {
	if !e.working() || !e.may(toWork) || e.validatorOf(d) == nil {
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
	released := map[*task][]*slashing.SignResult{}
	for i := range results {
		r := &results[i]
		e.noteStore(r.Err)
		t, set := e.partialSetOf(r.Duty)
		if set == nil || r.Message != set.message {
			continue
		}
		if set.answeredAt.IsZero() {
			set.answeredAt = e.step.Now.Wall
		}
		if errors.Is(r.Err, slashing.ErrEarly) || r.Err == nil && !e.may(toSign) {
			t.early = append(t.early, r.SignRequest)
			e.requestPartials(t)
			continue
		}
		if r.Err != nil {
			e.step.Counters.Refused++
			if t.collector != nil && len(t.collector.waiting) > 0 {
				e.step.WakeAt(e.step.Now.Wall) // the collector may wait for this partial
			}
			set.err = r.Err
			lacksPlan := errors.Is(r.Err, slashing.ErrAwaitingPlan) || errors.Is(r.Err, slashing.ErrOffPlan)
			if lacksPlan && !set.replanned {
				t.unplanned = append(t.unplanned, r.SignRequest)
				e.requestPartials(t) // the plan may have come while the signer's answer was on its way
			}
			continue
		}
		if t.TimeLeft() < e.Chain.Span(duty.ReleaseMargin) {
			continue
		}
		if released[t] == nil {
			tasks = append(tasks, t)
		}
		released[t] = append(released[t], r)
		set.released = true
		t.Mark(&set.releasedAt)
		e.step.Counters.Partials++
	}
	for _, t := range tasks {
		t.scheme.release(e, t, released[t])
	}
}

// noteStore gives notice when the slashing store fails, and when it works again.
func (e *Engine) noteStore(err error) {
	switch {
	case errors.Is(err, slashing.ErrStore) && !e.storeFailing:
		e.storeFailing = true
		e.step.Notice(slog.LevelError, "signing has stopped: %v. Free space or repair the disk; "+
			"signing resumes once the whole store has been written afresh", err)
	case err == nil && e.storeFailing:
		e.storeFailing = false
		e.step.Notice(slog.LevelInfo, "the slashing store is sound again")
	}
}

func (e *Engine) onPartials(t *task, from *peer, frame *wire.Partials) {
	if frame.Message != t.Message && !e.followGasTarget(t, frame.Message) {
		e.step.Counters.BadPartials += uint64(len(frame.Signatures))
	}
	if frame.Message != t.Message {
		return
	}
	root := e.Chain.SigningRoot(t.Message)
	counts := false
	for _, signature := range frame.Signatures {
		set := t.partialSets[signature.Validator]
		if set == nil {
			counts = true
			continue
		}
		set.goBy(root)
		place := set.validator.X(from.id) - 1
		if signature.Basis != wire.BasisOf(root, set.validator.Shares[place]) {
			continue // the sender goes by another fork or sharing, and either of us may be behind
		}
		counts = true
		if !set.senders.Has(place) {
			set.sameBasis = set.sameBasis.With(place)
		}
		e.collect(t, set, from.id, signature.Point)
	}
	if counts {
		t.Mark(&t.MemberTrace(from.id).Partial)
	}
}

// collect gives a partial to the task's collector, if we are one.
func (e *Engine) collect(t *task, set *partialSet, from cluster.OperatorID, partial tbls.Point) {
	if t.collector == nil {
		return
	}
	completed := t.collector.add(set, from, partial)
	if completed {
		e.useSignature(t, set)
	}
}

func (e *Engine) onCombined(answer Combined) {
	e.step.Counters.Combines++
	t, set := e.partialSetOf(answer.Duty)
	if set == nil || t.collector == nil || answer.Message != set.message {
		return
	}
	for _, x := range answer.Bad {
		culprit := set.validator.Operators[x-1]
		e.blame(culprit, answer.Duty)
		if set.sameBasis.Has(x - 1) {
			t.Catch(culprit, set.validator)
		}
	}
	completed := t.collector.onCombined(set, answer)
	if completed {
		e.useSignature(t, set)
	}
}

// useSignature passes on a validator's whole signature.
func (e *Engine) useSignature(t *task, set *partialSet) {
	switch {
	case t.value != nil && t.whole() == nil:
		// The members that hold the block body submit it. So will we, if it comes.
	case t.ID.Kind == duty.KindEnvelope:
		e.step.WakeAt(e.step.Now.Wall) // for publishEnvelope
	case t.ID.Kind.Submitted():
		e.gather(&e.slot.submits, t, Submit{set.signed(t.whole())})
		if _, hasBid := t.value.(*duty.BidOutline); hasBid {
			e.step.WakeAt(e.step.Now.Wall) // an envelope may wait for this block
		}
		if t.ID.Kind == duty.KindRegistration {
			e.keepRegistration(set)
		}
	case t.ID.Kind == duty.KindEarlySelection:
		e.onEarlySelection(set.duty, *set.signature)
	case t.ID.Kind == duty.KindBuilderAuth:
		e.keepAuth(set.signed(nil))
	default:
		e.step.WakeAt(e.step.Now.Wall) // another duty needs this signature
	}
}

// blame makes a suspect of the member that sent a bad partial for a duty.
func (e *Engine) blame(culprit cluster.OperatorID, d duty.Duty) {
	e.step.Counters.BadPartials++
	p := e.peerByID[culprit]
	if p == nil {
		e.step.Notice(slog.LevelError, "our share of validator %d is not the one in its certificate", d.Validator)
		return
	}
	if d.Slot >= p.suspectUntil {
		e.step.Notice(slog.LevelWarn, "operator %d sent a bad partial signature for validator %d", p.id, d.Validator)
	}
	p.suspectUntil = d.Slot + instance.SuspectSlots
}

// suspects reports whether an operator has lately sent a bad partial.
func (e *Engine) suspects(id cluster.OperatorID) bool {
	p := e.peerByID[id]
	return p != nil && e.slot.number < p.suspectUntil
}

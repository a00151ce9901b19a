package engine

import (
	"errors"
	"log/slog"

	"github.com/splitkey/splitkey/internal/core/agreement"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/signing"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file joins a task's signing to the signer and to the other tasks.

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

// votedFor returns the message that an undecided task has last voted for, or nil.
func (t *task) votedFor() duty.Message {
	if t.ID.Kind == duty.KindEnvelope && t.before != nil {
		if outline, hasBid := t.before.votedValue().(*duty.BidOutline); hasBid && outline.SelfBuilt() {
			return outline.Envelope()
		}
	} else if value := t.votedValue(); value != nil {
		return value.Message()
	}
	return nil
}

func (t *task) votedValue() duty.Value {
	if t.agreement == nil {
		return nil
	}
	return t.agreement.LastVote()
}

// signingTask is a task as its signing sees it.
type signingTask struct {
	e *Engine
	t *task
}

func (s signingTask) VotedFor() duty.Message { return s.t.votedFor() }
func (s signingTask) MayBegin() bool         { return s.e.may(toBeginUnanswered) }
func (s signingTask) HoldsFrames() bool      { return s.e.inbox.has(s.t.ID) }
func (s signingTask) Use(signed duty.Signed) { s.e.useSignature(s.t, signed) }

func (s signingTask) DeliverHeld(wanted func(wire.TaskFrame) bool) {
	s.e.inbox.release(s.t.ID, func(f taskFrame) bool { return wanted(f.frame) && s.e.deliver(s.t, f) })
}

func (s signingTask) Concurs(id cluster.OperatorID) bool {
	if vote, isVote := s.t.agreement.(*agreement.HeadVote); isVote {
		return vote.Concurs(id)
	}
	return s.t.Heard.Has(s.t.Committee.Position(id))
}

func (t *task) done(v duty.ValidatorIndex) bool { return t.signing.Done(v) }

// requestPartials asks the signer for each partial that it has not been asked for yet.
func (e *Engine) requestPartials(t *task) {
	if !e.may(toSign) {
		return
	}
	requests := t.signing.Requests()
	if len(requests) > 0 && !e.may(toAskSigner) {
		t.signing.PutOff(requests...)
	} else if len(requests) > 0 {
		e.gather(&e.slot.signs, t, Sign{requests})
	}
}

// taskAtWork returns a duty's task, unless the slot's work was dropped or stopped meanwhile.
func (e *Engine) taskAtWork(d duty.Duty) *task {
	if !e.working() || !e.may(toWork) || e.validatorOf(d) == nil {
		return nil
	}
	return e.slot.taskByID[e.instanceOf(d)]
}

func (e *Engine) onSigned(results []slashing.SignResult) {
	var releasing []*task
	for i := range results {
		e.noteStore(results[i].Err)
		t := e.taskAtWork(results[i].Duty)
		if t == nil {
			continue
		}
		switch t.signing.Take(&results[i], func() bool { return e.may(toSign) }) {
		case signing.Nothing:
		case signing.AskAgain:
			e.requestPartials(t)
		case signing.Release:
			releasing = append(releasing, t)
		}
	}
	for _, t := range releasing {
		t.signing.Release()
	}
}

func (e *Engine) onCombined(answer signing.Combined) {
	e.step.Counters.Combines++
	if t := e.taskAtWork(answer.Duty); t != nil {
		t.signing.HearCombined(answer)
	}
}

func (e *Engine) onGround(answer signing.Ground) {
	if t := e.taskAtWork(answer.Job.Duty); t != nil {
		t.signing.HearGround(answer, func() { e.advance(t) })
	}
}

// useSignature passes on a validator's whole signature.
func (e *Engine) useSignature(t *task, signed duty.Signed) {
	switch {
	case t.value != nil && t.whole() == nil:
		// The members that hold the block body submit it. So will we, if it comes.
	case t.ID.Kind == duty.KindEnvelope:
		e.step.WakeAt(e.step.Now.Wall) // for publishEnvelope
	case t.ID.Kind.Submitted():
		signed.Value = t.whole()
		e.gather(&e.slot.submits, t, Submit{signed})
		if _, hasBid := t.value.(*duty.BidOutline); hasBid {
			e.step.WakeAt(e.step.Now.Wall) // an envelope may wait for this block
		}
	case t.ID.Kind == duty.KindEarlySelection:
		e.onEarlySelection(signed.Duty, signed.Signature)
	case t.ID.Kind == duty.KindBuilderAuth:
		e.keepAuth(signed)
	default:
		e.step.WakeAt(e.step.Now.Wall) // another duty needs this signature
	}
}

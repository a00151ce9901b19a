package engine

import (
	"github.com/splitkey/splitkey/internal/core/agreement"
	"github.com/splitkey/splitkey/internal/core/blockbody"
	"github.com/splitkey/splitkey/internal/core/signing"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file gives each task the answers to the work that was done for it beside the engine.

// taskAtWork returns an instance's task, unless the slot's work was dropped or stopped meanwhile.
func (e *Engine) taskAtWork(id wire.Instance) *task {
	if !e.working() || !e.gate.may(toWork) {
		return nil
	}
	return e.slot.taskByID[id]
}

// taskDoing is taskAtWork for a duty.
func (e *Engine) taskDoing(d duty.Duty) *task {
	if e.roster.validatorOf(d) == nil {
		return nil
	}
	return e.taskAtWork(e.roster.instanceOf(d))
}

func (e *Engine) onFetched(answer Fetched) {
	if e.slot == nil {
		return
	}
	switch f := e.slot.fetcher.hear(answer); {
	case f == nil:
	case f.duty.Kind == duty.KindAttestation:
		e.slot.advanceAll() // the answer may be our only word of the head
	case f.duty.Kind.Observed():
		e.slot.advanceKind(f.duty.Kind) // all committees share the answer
	default:
		if t := e.taskDoing(f.duty); t != nil {
			t.advance()
		}
	}
}

func (e *Engine) onSumChecked(answer agreement.SumChecked) {
	if t := e.taskAtWork(answer.ID); t != nil {
		t.rules.(*sumRules).onChecked(answer)
	}
}

func (e *Engine) onParsedBody(parsed blockbody.ParsedBody) {
	if t := e.slot.taskByID[parsed.ID]; t != nil {
		t.rules.(*blockRules).onParsedBody(parsed)
	}
}

func (e *Engine) onSigned(results []slashing.SignResult) {
	var releasing []*signing.Machine
	for i := range results {
		e.noteStore(results[i].Err)
		t := e.taskDoing(results[i].Duty)
		if t == nil {
			continue
		}
		switch t.signing.Take(&results[i], func() bool { return e.gate.may(toSign) }) {
		case signing.Nothing:
		case signing.AskAgain:
			t.requestPartials()
		case signing.Release:
			releasing = append(releasing, t.signing)
		}
	}
	e.desk.Release(releasing)
}

func (e *Engine) onCombined(answer signing.Combined) {
	e.step.Counters.Combines++
	if t := e.taskDoing(answer.Duty); t != nil {
		t.signing.HearCombined(answer)
	}
}

func (e *Engine) onGround(answer signing.Ground) {
	if t := e.taskDoing(answer.Job.Duty); t != nil {
		t.signing.HearGround(answer, t.advance)
	}
}

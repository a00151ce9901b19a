package engine

import (
	"maps"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/instance"
)

// earlyReveal is what came of signing a proposer's RANDAO reveal in the slot before its proposal.
// The committee signs the reveal again in the slot itself, for the members that missed the early one.
type earlyReveal struct {
	signature *tbls.Signature // nil if it was not completed
	heard     []cluster.OperatorID
}

// keepEarlyReveal remembers a task's early reveals for the next slot, as the task is dropped.
func (e *Engine) keepEarlyReveal(t *task) {
	var heard []cluster.OperatorID
	for place, id := range t.Committee.Members {
		if t.Heard.Has(place) {
			heard = append(heard, id)
		}
	}
	maps.DeleteFunc(e.reveals, func(kept turn, _ earlyReveal) bool { return kept.slot != t.ID.Slot+1 })
	for _, d := range t.Duties {
		if !t.signing.Progress(d.Validator).Begun {
			continue
		}
		reveal := earlyReveal{heard: heard}
		if signed, whole := t.signing.Signature(d.Validator); whole {
			reveal.signature = &signed.Signature
		}
		e.reveals[turn{d.Slot + 1, d.Validator}] = reveal
	}
}

// heardEarly returns the members of a proposal's committee that took part in its early reveal.
func (e *Engine) heardEarly(t *task) (heard instance.Places) {
	for _, id := range e.reveals[turn{t.ID.Slot, t.Duties[0].Validator}].heard {
		if place := t.Committee.Position(id); place >= 0 {
			heard = heard.With(place)
		}
	}
	return heard
}

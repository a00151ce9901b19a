package engine

import (
	"slices"

	"github.com/splitkey/splitkey/internal/core/agreement"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/instance"
)

// This file calls up a spare collector for a vote. If only one collector works, it may be the member that is farthest
// from the others. The spare is the next member in turn, which gets the collectors' partials anyway.
// Each member decides for itself, and no duty depends on the spare.

// callSpare has the spare collect too, if a far committee has just decided without one of its collectors.
func (e *Engine) callSpare(t *task) {
	if !t.ID.Kind.WaitsForHead() || e.Chain.RulesAt(t.ID.Slot).HashBased || !t.IsFar() {
		return
	}
	collectors := Collectors(t.Committee, t.ID)
	t.spareCalled = slices.ContainsFunc(collectors, func(id cluster.OperatorID) bool { return !t.concurs(id) || e.suspects(id) })
	if t.spareCalled && instance.InTurn(t.Committee, t.ID, len(collectors)+1)[len(collectors)] == e.Self {
		e.collectAsSpare(t)
	}
}

func (e *Engine) collectAsSpare(t *task) {
	t.collector = &collector{Instance: &t.Instance, suspects: e.suspects, concurs: t.concurs, spare: true}
}

// concurs reports whether a member is likely to give its partial. One that has sent nothing may be dead.
// One whose first vote is not for the decided head lies, or lags.
func (t *task) concurs(id cluster.OperatorID) bool {
	switch {
	case id == t.Self:
		return true
	case t.ID.Kind.WaitsForHead():
		return t.agreement.(*agreement.HeadVote).Concurs(id)
	}
	return t.Heard.Has(t.Committee.Position(id))
}

// owesSignatures reports whether we are one of the task's collectors, and not just the spare.
func (t *task) owesSignatures() bool { return t.collector != nil && !t.collector.spare }

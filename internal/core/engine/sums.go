package engine

import (
	"errors"
	"time"

	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file keeps a member from having a false aggregate or contribution signed, which the network would drop.
//
// A member has its own node's sum at first hand, and follows f+1 members as for any value. So as a rule nothing is
// checked. Only if a leader proposes a sum with fewer votes does each member verify it, by the keys that its node names.
// A sum that the node cannot help to check in time passes: an unchecked sum is better than none.

// CheckSum asks for a leader's sum to be verified, within Limit.
type CheckSum struct {
	Sum   duty.Sum
	Limit time.Duration

	id    wire.Instance
	value duty.Value
}

// SumChecked answers a CheckSum.
type SumChecked struct {
	CheckSum
	Err error
}

func (CheckSum) isAction()  {}
func (SumChecked) isEvent() {}

// sums reports whether the agreement is on an aggregate or a contribution.
func (a *agreement) sums() bool {
	_, sums := a.id.Kind.SumsUp()
	return sums
}

// judgeSum is Verdict for a sum that fits our view.
func (a *agreement) judgeSum(value duty.Value) qbft.Verdict {
	if value == a.view.Own {
		return qbft.FirstHand
	}
	verdict, asked := a.sumVerdicts[value]
	if !asked {
		return qbft.Hearsay
	}
	if verdict == qbft.Invalid {
		a.misfit = duty.ErrFalseSum
	}
	return verdict
}

// checkProposedSum has the present leader's sum verified, unless we could vote for it without that.
func (a *agreement) checkProposedSum() {
	proposal := a.consensus.Proposal()
	if !a.sums() || proposal == nil || a.consensus.Phase().Proposed || a.consensus.Progress().Hopeless {
		return
	}
	value, _ := a.parse(proposal)
	sum, parsed := duty.SumOf(value)
	if _, asked := a.sumVerdicts[value]; asked || !parsed {
		return
	}
	if a.sumVerdicts == nil {
		a.sumVerdicts = map[duty.Value]qbft.Verdict{}
	}
	a.sumVerdicts[value] = qbft.Hearsay
	a.do(CheckSum{Sum: sum, Limit: a.timer.budget().shortestRound() / 2, id: a.id, value: value})
}

func (e *Engine) onSumChecked(answer SumChecked) {
	if !e.working() || !e.may(toWork) {
		return
	}
	t := e.slot.taskByID[answer.id]
	if t == nil || t.agreement == nil || t.agreement.sumVerdicts == nil {
		return
	}
	t.agreement.sumVerdicts[answer.value] = qbft.FirstHand
	if errors.Is(answer.Err, duty.ErrFalseSum) {
		t.agreement.sumVerdicts[answer.value] = qbft.Invalid
	} else if answer.Err != nil {
		e.counters.BeaconErrors++
	}
	t.agreement.relay(t.agreement.consensus.Rejudge())
	e.advance(t)
}

// chooseSum is Choose for a sum. One that f+1 members have needs no check.
func chooseSum(own []byte, candidates []qbft.Candidate) []byte {
	for _, c := range candidates {
		if c.Proven {
			return c.Value
		}
	}
	return own
}

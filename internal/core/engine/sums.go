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
// A member has its own node's sum at first hand, and follows f+1 first votes. So as a rule nothing is checked.
// Only if a leader proposes a sum with fewer does each member verify it, by the keys that its node names.
// A sum that the node cannot help to check in time passes: an unchecked sum is better than none.
// So a later vote shows nothing, and no member follows one. A false sum then needs f+1 honest members that cannot check.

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

// sumCheck is how far the check of a sum has got.
type sumCheck uint8

const (
	sumAsked sumCheck = iota + 1
	sumTrue
	sumFalse
	sumUnchecked // our node could not help in time
)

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
	switch a.sumChecks[value] {
	case sumTrue, sumUnchecked:
		return qbft.FirstHand
	case sumFalse:
		a.misfit = duty.ErrFalseSum
		return qbft.Invalid
	}
	return qbft.Checking
}

// checkProposedSum has the present leader's sum verified, unless we could vote for it without that.
func (a *agreement) checkProposedSum() {
	proposal := a.consensus.Proposal()
	if !a.sums() || proposal == nil || a.consensus.Phase().Proposed || a.consensus.Progress().Hopeless {
		return
	}
	value, _ := a.parse(proposal)
	sum, parsed := duty.SumOf(value)
	if _, asked := a.sumChecks[value]; asked || !parsed {
		return
	}
	if a.sumChecks == nil {
		a.sumChecks = map[duty.Value]sumCheck{}
	}
	a.sumChecks[value] = sumAsked
	a.do(CheckSum{Sum: sum, Limit: a.timer.budget().shortestRound() / 2, id: a.id, value: value})
}

func (e *Engine) onSumChecked(answer SumChecked) {
	if !e.working() || !e.may(toWork) {
		return
	}
	t := e.slot.taskByID[answer.id]
	if t == nil || t.agreement == nil || t.agreement.sumChecks == nil {
		return
	}
	switch {
	case answer.Err == nil:
		t.agreement.sumChecks[answer.value] = sumTrue
	case errors.Is(answer.Err, duty.ErrFalseSum):
		t.agreement.sumChecks[answer.value] = sumFalse
	default:
		t.agreement.sumChecks[answer.value] = sumUnchecked
		e.counters.BeaconErrors++
	}
	t.agreement.relay(t.agreement.consensus.Rejudge())
	e.advance(t)
}

// chooseSum is Choose for a sum. One that f+1 members have needs no check.
// But if we have passed a sum unchecked, the votes that prove it may be only ours and the liars'.
func (a *agreement) chooseSum(own []byte, candidates []qbft.Candidate) []byte {
	for _, c := range candidates {
		value, _ := a.parse(c.Value)
		if c.Proven && (own == nil || a.sumChecks[value] != sumUnchecked) {
			return c.Value
		}
	}
	return own
}

// nameSilent tells consensus of the members that have sent nothing in this slot, not even for the vote that a sum is of.
// A sum has only the slot's end, and clocks that differ shorten that. It may have no time for a dead leader's round.
func (a *agreement) nameSilent() {
	var silent []qbft.Member
	for place, meter := range a.meters {
		if meter != nil && meter.lastFrame.Before(a.chain.Start(a.id.Slot)) {
			silent = append(silent, qbft.Member(place))
		}
	}
	if len(silent) > a.voters.F() {
		return // we were the one that was absent
	}
	for _, member := range silent {
		a.consensus.NoteSilent(member)
	}
}

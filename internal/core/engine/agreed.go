package engine

import (
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/agreement"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// agreedRules are the steps that the families with consensus share: ask our node, join, vote, and take the decision.
type agreedRules struct {
	plainRules
	query  duty.Query // what to ask the beacon node. Its Kind is 0 until the query is known
	before *task      // the task whose signature went into the query, such as a proposal's RANDAO reveal
	answer *fetch     // nil until we have the query
	own    duty.Value // the beacon node's value, or nil

	consensus agreement.Rules // nil until we join
	value     duty.Value      // the decided one, or nil
}

func (a *agreedRules) hasQuery() bool { return a.query.Kind != 0 }

// setQuery takes the signature that the query needs, and the vote that it is about. Either may be zero.
func (a *agreedRules) setQuery(needed tbls.Signature, about duty.Root) {
	d := a.Duties[0]
	a.before = a.slot.taskBefore(d)
	a.query = a.Chain.NewQuery(d, a.slot.roster.proposerConfigOf(d), needed, about)
}

// fetch returns the beacon node's answer to the query, and may ask for it.
func (a *agreedRules) fetch(extraWait time.Duration, ask bool) *fetch {
	a.answer = a.slot.fetcher.fetchOf(fetchKey{a.query, extraWait}, a.Duties[0])
	if ask {
		if retryAt := a.slot.fetcher.request(a.answer); !retryAt.IsZero() {
			a.WakeAt(retryAt)
		}
	}
	if a.own = a.answer.view.Own; a.own != nil {
		a.Mark(&a.Trace.Fetched)
	}
	return a.answer
}

// mayJoin reports whether we may join consensus with a view. A task that is not eager joins only once a member has.
func (a *agreedRules) mayJoin(view duty.View, eager bool) bool {
	if !view.Complete() || !eager && !a.HoldsFrames() {
		return false
	}
	act := toBegin
	if a.own == nil {
		act = toBeginUnanswered
	}
	if !a.may(act) {
		return false
	}
	if view.Own == nil {
		return true // a proposal, which an open slot always allows once, or a kind that cannot be slashed
	}
	// If the guard would refuse all of the task's validators, our votes could only help others to an unsafe signature.
	return slices.ContainsFunc(a.Duties, func(d duty.Duty) bool { return a.refusal(d, view.Own) == nil })
}

// refusal returns why the guard would not let us sign a value for a duty.
func (a *agreedRules) refusal(d duty.Duty, value duty.Value) error {
	return a.slot.cfg.Guard.Allows(a.slot.roster.validatorOf(d), d.Slot, value.Message())
}

// join notes that we join consensus now, and returns on what terms.
func (a *agreedRules) join(view duty.View) agreement.Terms {
	a.Began = a.Now.Wall
	terms := agreement.Terms{Instance: &a.Instance, Cluster: a.slot.cfg.Cluster, Identity: a.slot.cfg.Identity, View: view}
	if a.before != nil {
		terms.Before = &a.before.Instance
	}
	return terms
}

// vote offers our own value once we have one, and takes the members' votes. The round timer runs only if it is timed.
func (a *agreedRules) vote(timed bool) {
	if a.own != nil {
		a.consensus.Offer(a.own)
	}
	a.takeDecision()
	a.releaseHeld()
	if a.Message == nil {
		a.consensus.Resume()
	}
	if a.Message == nil && timed {
		a.consensus.KeepTime()
	}
	a.takeDecision()
}

// takeDecision makes the decided value the task's, if consensus has decided.
func (a *agreedRules) takeDecision() {
	if a.Message != nil {
		return
	}
	if a.value = a.consensus.Decision(); a.value != nil {
		a.Message = a.value.Message()
	}
}

// takesVotes reports whether frames of consensus can be delivered.
func (a *agreedRules) takesVotes() bool { return a.consensus != nil && a.may(toWork) }

func (a *agreedRules) receive(f taskFrame) (taken bool) {
	switch frame := f.frame.(type) {
	case *wire.Consensus:
		if taken = a.takesVotes(); taken {
			a.consensus.Receive(f.from.id, frame.Message, f.sent)
			a.takeDecision()
		}
		return taken
	case *wire.Offer:
		return a.takesVotes()
	}
	return a.plainRules.receive(f)
}

func (a *agreedRules) keepStep() {
	if !a.consensus.Settled() && a.TimeLeft() > 0 {
		a.consensus.Resume()
		a.consensus.KeepTime()
	}
}

func (a *agreedRules) Use(signed duty.Signed) { a.submit(signed, a.value) }

func (a *agreedRules) VotedFor() duty.Message {
	if value := a.lastVote(); value != nil {
		return value.Message()
	}
	return nil
}

func (a *agreedRules) lastVote() duty.Value {
	if a.consensus == nil {
		return nil
	}
	return a.consensus.LastVote()
}

func (a *agreedRules) describe(trace *DutyTrace) {
	if a.consensus != nil {
		a.Trace.Round = uint8(a.consensus.Round())
	}
	failure := trace.Failure
	if failure == nil {
		return
	}
	if a.consensus != nil {
		failure.Misfit = a.consensus.Misfit()
	}
	if a.answer != nil {
		failure.Beacon = a.answer.err
	}
	if a.own != nil && !a.signing.Progress(trace.Duty.Validator).Begun {
		failure.Refusal = a.refusal(trace.Duty, a.own)
	}
}

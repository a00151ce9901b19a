package agreement

import (
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file gives a HeadVote's steps to its ballot, for as long as that can take them. Only then does the committee get
// an instance of QBFT here, with its timers. The other members cannot tell, and need not do the same.
//
// A ballot is one value, and who has sighted and marked it. The instance takes over its votes when a member votes otherwise,
// or the wait for the block is nearly over. A near committee waits up to 100 ms for 2f+1 sightings, which need no check and
// no passing on, since f+1 of them are honest and go to every member: see checks.go. A member sends each peer one frame with
// its votes in all the committees that they share: see mailer.go. That frame names the committees, because a member may have
// a proof in one and none in another.

// onBallot reports whether the ballot still has the vote. An undecided one ends once a mark is no longer timely,
// which is before any member votes for an older head.
func (v *HeadVote) onBallot() bool {
	if v.Consensus == nil && v.ballot.Decision() == nil && !v.Timely() {
		v.leaveBallot()
	}
	return v.Consensus == nil
}

func (v *HeadVote) leaveBallot() {
	v.Counters.Instances++
	v.prove()
	v.Voters = Voters(v.cluster, v.ID)
	v.Consensus = v.ballot.Continue(v.Voters, v.identity, v, v)
	v.startTimer(nil)
	v.leaderless.See(v.View)
	if v.own != nil {
		v.leaderless.Offer(v.own)
	} else {
		v.Relay(v.Consensus.Resume())
	}
}

// took ends a step of the ballot, and reports whether the ballot has taken it.
func (v *HeadVote) took(cast, fits bool) bool {
	if cast {
		v.Mailer.post(v)
	}
	if !fits {
		v.leaveBallot()
	}
	return fits
}

// See implements Rules.
func (v *HeadVote) See(view duty.View) {
	if v.Consensus != nil {
		v.leaderless.See(view)
	} else if view != v.View {
		v.View = view
		v.took(false, v.ballot.Rejudge())
	}
}

// Offer implements Rules.
func (v *HeadVote) Offer(own duty.Value) {
	if v.own != nil {
		return
	}
	if !v.onBallot() || !v.took(v.ballot.Offer(own.Bytes())) {
		v.leaderless.Offer(own)
	}
	v.own = own
	v.notePrompt(v.Self)
}

// Receive implements Rules.
func (v *HeadVote) Receive(from cluster.OperatorID, m qbft.Message, _ time.Time) {
	if !v.onBallot() || !v.took(v.ballot.Receive(v.memberOf(from), m)) {
		v.Deliver(from, m)
	}
	v.notePrompt(from)
}

// Resume implements Rules.
func (v *HeadVote) Resume() {
	if !v.onBallot() {
		v.leaderless.Resume()
		return
	}
	if v.ballot.Provable() && !v.awaitsSightings() {
		v.prove()
		v.took(v.ballot.Mark(), true)
	}
	if v.ballot.Decision() == nil {
		v.WakeAt(v.timelyUntil())
	}
}

// provenVote returns the ballot's vote for a member that takes no mark without its proof.
func (v *HeadVote) provenVote() qbft.Message {
	if !v.unsent.Bare {
		return v.unsent
	}
	v.prove()
	vote := v.ballot.Vote()
	vote.Marked, vote.Bare = !vote.Bare, false // it is still bare only beside more than f liars
	return vote
}

// AtRest reports whether the ballot still has the vote, and Resume would do nothing.
func (v *HeadVote) AtRest() bool { return v.Consensus == nil && !v.ballot.Provable() }

// KeepTime implements Rules.
func (v *HeadVote) KeepTime() {
	if v.Consensus != nil {
		v.leaderless.KeepTime()
	}
}

// Decision implements Rules.
func (v *HeadVote) Decision() duty.Value {
	if v.Consensus != nil {
		return v.leaderless.Decision()
	}
	return v.ValueOf(v.ballot.Decision())
}

// LastVote implements Rules.
func (v *HeadVote) LastVote() duty.Value {
	if v.Consensus != nil {
		return v.leaderless.LastVote()
	}
	return v.ValueOf(v.ballot.LastVote())
}

// Settled implements Rules.
func (v *HeadVote) Settled() bool {
	if v.Consensus != nil {
		return v.leaderless.Settled()
	}
	return v.ballot.Decision() != nil && !v.ballot.Provable() // a liar may have marked towards us alone
}

// Round implements Rules.
func (v *HeadVote) Round() qbft.Round {
	if v.Consensus != nil {
		return v.leaderless.Round()
	}
	return 1
}

// Concurs reports whether a member's first vote is for the decided head. Any other lies, lags, or may be dead.
func (v *HeadVote) Concurs(id cluster.OperatorID) bool {
	if v.Consensus != nil {
		return v.Consensus.Concurs(v.memberOf(id))
	}
	return v.ballot.Concurs(v.memberOf(id))
}

package engine

import (
	"errors"
	"time"

	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// badBlockSlots is how long a bad block is held against its leader: 18 days on Ethereum, since proposals are rare.
const badBlockSlots = 1 << 17

// proposalTimer is the round timer of a kind whose every round has a leader.
//
// Changing the round costs one message's way, since every member has built a value of its own meanwhile.
// So the timer allows each step of a round only what that step should take on our links and our beacon node.
// A timer that is too short costs a round and never a decision, and after f+1 rounds the timers grow.
type proposalTimer struct {
	round    qbft.Round
	underway bool

	// When we saw each step of the present round, or zero.
	began    time.Time // it got underway or, until then, we last asked for it
	proposed time.Time // the leader's proposal came
	backed   time.Time // f+1 members had voted for one value, so every member can vote

	// These are the same in all rounds.
	asked      time.Time // we joined, and asked our node for a value
	built      time.Time // our node answered
	reveal     *instance // the RANDAO reveal of this slot, or nil
	heardEarly placeSet  // the other members that sent their partial of the early RANDAO reveal
}

// keepProposalTime runs the proposalTimer.
func (a *agreement) keepProposalTime() {
	if expiry := a.proposalExpiry(); a.reached(expiry) {
		a.counters.Timeouts++
		a.noteBadBlock()
		a.relay(a.consensus.Timeout())
		a.proposalTimer.began = a.now.Wall
	}
	a.wakeAt(a.proposalExpiry())
}

// proposalExpiry brings the timer up to date with consensus, and returns when the timer expires.
func (a *agreement) proposalExpiry() time.Time {
	timer := &a.proposalTimer
	phase := a.consensus.Phase()
	progress := a.consensus.Progress()
	if timer.round != phase.Round || timer.underway != phase.Underway {
		timer.round = phase.Round
		timer.underway = phase.Underway
		timer.began = a.now.Wall
		timer.proposed = time.Time{}
		timer.backed = time.Time{}
	}
	a.noteOnce(&timer.proposed, progress.Proposed)
	a.noteOnce(&timer.backed, progress.Backed)

	switch {
	case !phase.Underway:
		return timer.began.Add(a.allowance(4)) // to ask again
	case phase.Round == qbft.MaxRound:
		return a.pace.due
	case progress.Hopeless, progress.Divided, a.leaderLiedLately():
		return a.now.Wall
	case progress.Proposed && !phase.Proposed && timer.backed.IsZero():
		return a.unvotedExpiry()
	case progress.Proposed || !timer.backed.IsZero():
		return a.votesExpiry(phase.Proposed)
	}
	return a.leaderExpiry()
}

// leaderLiedLately reports whether the leader can be passed over, for a lie in any duty or for a bad block.
// Such a leader could hold its round up with a slow bulk, or withhold a large one.
func (a *agreement) leaderLiedLately() bool {
	round := a.proposalTimer.round
	leader := a.committee.Members[a.voters.Leader(round)]
	liedIn, caught := a.liedIn[leader]
	badBlockIn, proposedBadBlock := a.badBlockIn[leader]
	distrusted := caught && a.id.Slot < liedIn+suspectSlots || proposedBadBlock && a.id.Slot < badBlockIn+badBlockSlots
	return distrusted && int(round) <= a.voters.F()
}

// noteBadBlock remembers a leader whose Gloas block is invalid, or has a bid that the chain would refuse.
// Its next block may have a flaw that we cannot see, such as a payload that does not execute.
//
// That is no proof of a lie, since our own policy or node may be the odd one. A mistake costs only a round change.
// A leader is not blamed for a block of an earlier round: it may lack the bulk that shows the flaw.
func (a *agreement) noteBadBlock() {
	progress := a.consensus.Progress()
	leader := a.committee.Members[a.voters.Leader(a.round())]
	underGloas := a.chain.RulesAt(a.id.Slot).SeparatePayload
	if !progress.Proposed || progress.Inherited || leader == a.self || !underGloas {
		return
	}
	proposal, _ := a.parse(a.consensus.Proposal())
	outline, hasBid := proposal.(*duty.BidOutline)
	if progress.Hopeless || hasBid && a.appraiser != nil && a.appraiser.findsFlaw(outline) {
		a.badBlockIn[leader] = a.id.Slot
	}
}

// noteOnce sets a moment to now, the first time that something has happened.
func (a *agreement) noteOnce(moment *time.Time, happened bool) {
	if happened && moment.IsZero() {
		*moment = a.now.Wall
	}
}

// leaderExpiry returns when we wait no longer for the leader's proposal.
func (a *agreement) leaderExpiry() time.Time {
	timer := &a.proposalTimer
	leader := int(a.voters.Leader(timer.round))
	heard := a.heard.with(a.committee.Position(a.self))
	if timer.reveal != nil {
		heard |= timer.reveal.heard
	}
	// With fewer early partials than a quorum, we were the one that was absent.
	silentEarly := timer.heardEarly.size()+1 >= a.voters.Quorum() && !timer.heardEarly.has(leader)
	switch {
	case heard.has(leader):
		return later(timer.began, a.othersBuilt()).Add(a.allowance(2))
	case silentEarly && int(timer.round) <= len(a.committee.Members):
		return timer.began
	}
	// A live leader signs the RANDAO reveal as the slot begins. So a dead one is passed over while the nodes build.
	return timer.began.Add(a.allowance(2))
}

// othersBuilt returns by when the other members' nodes should have built their values.
// They get a quarter more time than ours took, or half of the time that was left while ours has not answered.
func (a *agreement) othersBuilt() time.Time {
	timer := &a.proposalTimer
	if timer.built.IsZero() {
		return timer.asked.Add(a.pace.due.Sub(timer.asked) / 2)
	}
	return timer.built.Add(timer.built.Sub(timer.asked) / 4)
}

// unvotedExpiry is votesExpiry, for a valid proposal that neither we nor f+1 members have voted for.
// We do not wait for a block that we object to. If we have put our vote off, the round gets that much longer.
func (a *agreement) unvotedExpiry() time.Time {
	expiry := a.votesExpiry(false)
	proposal, _ := a.parse(a.consensus.Proposal())
	why, passing := a.objection(proposal)
	switch {
	case why != nil && !passing:
		return a.now.Wall
	case errors.Is(why, errOffersMissing):
		return later(expiry, a.offersDue().Add(a.allowance(3)))
	}
	return expiry
}

// votesExpiry returns when we wait no longer for a decision on the leader's proposal.
func (a *agreement) votesExpiry(voted bool) time.Time {
	timer := &a.proposalTimer
	from := later(timer.proposed, timer.backed)

	// A bulk that has begun to come may take its time: a cold link needs many round trips, and a lost packet more.
	// But a Byzantine leader can be slow on purpose. So the limit leaves each of the first f+1 leaders its share.
	shares := max(2, a.voters.F()+2-int(timer.round))
	limit := from.Add(a.pace.due.Sub(from) / time.Duration(shares))
	bulk := &a.bulk.incoming[a.voters.Leader(timer.round)]
	forBulk := bulk.lastPiece.Add(a.allowance(3)) // the leader's votes can be behind its pieces
	switch {
	case !timer.backed.IsZero():
	case voted:
		forBulk = limit // we have the bulk, and cannot see how the others fare. If they give up, we follow
	case !bulk.lastPiece.IsZero() && !bulk.pieces.Complete():
		forBulk = limit
	default:
		forBulk = later(forBulk, a.othersBuilt()) // our own value may show that we need not wait for the bulk
	}
	if forBulk.After(limit) {
		forBulk = limit
	}
	return later(from.Add(a.allowance(3)), forBulk)
}

// allowance returns the time for so many messages in a row, in the present round.
func (a *agreement) allowance(messages int) time.Duration {
	return proposalAllowance(a.pace, &a.voters, a.proposalTimer.round, a.quorumTrip(), messages)
}

// proposalAllowance returns the time for so many messages in a row. trip is a round trip, or 0 if none was measured.
func proposalAllowance(p pace, c *qbft.Committee, r qbft.Round, trip time.Duration, messages int) time.Duration {
	length := p.due.Sub(p.opens) // the comments are for 4 s
	if trip == 0 {
		trip = length / 16 // 250 ms
	}
	trip = min(max(trip, length/40), length/8) // 100 to 500 ms
	margin := length / 50                      // 80 ms
	growth := max(1, int(r)-c.F())
	return time.Duration(growth) * (time.Duration(messages)*trip/2 + margin)
}

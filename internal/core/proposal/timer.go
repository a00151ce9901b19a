package proposal

import (
	"cmp"
	"errors"
	"time"

	"github.com/splitkey/splitkey/internal/core/instance"
	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// proposalTimer is the round timer of a kind whose every round has a leader.
//
// Changing the round costs one message's way, since every member has built a value of its own meanwhile.
// So the timer allows each step of a round only what that step should take on our links and our beacon node.
// A timer that is too short costs a round and never a decision, and after f+1 rounds the timers grow.
// Whatever its steps are allowed, a round ends with its leader's turn: see turns.go.
type proposalTimer struct {
	round    qbft.Round
	underway bool
	// The last two rounds after the first that have got underway.
	latest, former roundStart

	// When we saw each step of the present round, or zero.
	began    time.Time // it got underway or, until then, we last asked for it
	proposed time.Time // the leader's proposal came
	voted    time.Time // we voted for it
	backed   time.Time // f+1 members had voted for one value. f of them may have told only us
	prepared time.Time // a quorum had, so every member can vote

	blameless  bool // the present round can fail although its leader is honest and its links are as good as ours
	spared     int  // how many earlier rounds were blameless
	slowBody   bool // the present round began before the last call, and its block body is large like ours
	lengthened bool // the present turn has been given time for far copies
	slowBodies int  // how many earlier rounds were so, and not blameless

	// These are the same in all rounds.
	asked        time.Time          // we joined, and asked our node for a value
	built        time.Time          // our node answered
	knowsTheDead bool               // see countTheDead
	idle         instance.Places    // the members whose turn has passed with no proposal
	reveal       *instance.Instance // the RANDAO reveal of this slot, or nil
	heardEarly   instance.Places    // the other members that sent their partial of the early RANDAO reveal
}

// roundStart is when a quorum had asked for a round.
type roundStart struct {
	round qbft.Round
	at    time.Time
}

// KeepTime implements agreement.Rules.
func (m *Machine) KeepTime() {
	m.followConsensus()
	if m.Reached(m.expiry()) {
		m.left = departure{m.Round(), cmp.Or(m.leaveReason(), timeIsUp)}
		m.Counters.Timeouts++
		m.noteBadBlock()
		m.Relay(m.Consensus.TimeoutTo(m.nextRound()))
		m.timer.began = m.Now.Wall
	}
	m.followConsensus()
	if m.reviewParents() {
		m.Rejudge()
	}
	m.heedGoAhead()
	m.followConsensus()
	m.WakeAt(m.expiry())
	for _, moment := range m.turningPoints() {
		if !m.Reached(moment) {
			m.WakeAt(moment)
		}
	}
}

// turningPoints returns the moments at which a rule may change its answer with no event, beside the timer's expiry.
// Any of them may be past.
func (m *Machine) turningPoints() (moments []time.Time) {
	if m.appraiser != nil && m.appraiser.putOffFor != 0 {
		due, _ := m.passDue()
		moments = append(moments, due)
	}
	if !m.body.OwnIsLarge() {
		return moments
	}
	call := m.lastCall()
	nextForecast := m.Now.Wall.Add(proposalMargin(m.Pace) / 2) // that of our copies worsens while no receipt comes
	return append(moments, call, call.Add(-m.allowance(1)), call.Add(-proposalHop(m.Pace, m.QuorumTrip())),
		m.trustlessUntil(), m.bodyStallsAt(), nextForecast)
}

// followConsensus brings the timer up to date with consensus.
func (m *Machine) followConsensus() {
	timer := &m.timer
	phase := m.Consensus.Phase()
	progress := m.Consensus.Progress()
	if timer.round != phase.Round && timer.blameless {
		timer.spared++
	} else if timer.round != phase.Round && timer.slowBody {
		timer.slowBodies++
	}
	if timer.round != phase.Round && timer.round > 0 && timer.proposed.IsZero() {
		timer.idle = timer.idle.With(int(m.Voters.Leader(timer.round)))
	}
	m.parents.votedInVain = m.parents.votedInVain || timer.round != phase.Round && !timer.voted.IsZero()
	if timer.round != phase.Round || timer.underway != phase.Underway {
		timer.round = phase.Round
		timer.underway = phase.Underway
		timer.began = m.Now.Wall
		timer.proposed = time.Time{}
		timer.voted = time.Time{}
		timer.backed = time.Time{}
		timer.prepared = time.Time{}
		timer.lengthened = false
	}
	if phase.Underway && phase.Round > max(1, timer.latest.round) {
		timer.former, timer.latest = timer.latest, roundStart{phase.Round, m.Now.Wall}
	}
	m.noteOnce(&timer.proposed, progress.Proposed)
	m.noteOnce(&timer.voted, phase.Proposed)
	m.noteOnce(&timer.backed, progress.Backed)
	m.noteOnce(&timer.prepared, progress.Prepared)
	timer.countTheDead(m.Instance, m.heardInSlot())
	timer.blameless = m.leaderIsBlameless()
	timer.lengthened = timer.lengthened || m.awaitsFarCopies() && m.Reached(m.lastCall().Add(-m.allowance(1)))
	timer.slowBody = m.bothLarge(m.proposedOutline()) && timer.began.Before(m.lastCall())
}

// countTheDead goes by the early reveal. With no such reveal, as under Izar, a live member has a quarter of the time to greet us.
// If fewer than a quorum have been heard, we may be the one that was absent.
func (timer *proposalTimer) countTheDead(in *instance.Instance, heard instance.Places) {
	quorum := in.Committee.Threshold()
	timer.knowsTheDead = timer.heardEarly.Size()+1 >= quorum ||
		heard.Size() >= quorum && in.Awaited(in.Pace.Opens.Add(in.Pace.Due.Sub(in.Pace.Opens)/4))
	in.Dead = 0
	if timer.knowsTheDead {
		everyone := instance.Places(1)<<len(in.Committee.Members) - 1
		in.Dead = everyone &^ (heard | timer.heardEarly)
	}
}

// expiry returns when the timer expires. It changes nothing.
func (m *Machine) expiry() time.Time {
	timer, phase, progress := &m.timer, m.Consensus.Phase(), m.Consensus.Progress()
	switch {
	case !phase.Underway:
		return timer.began.Add(m.allowance(4)) // to ask again
	case phase.Round == qbft.MaxRound:
		return m.Pace.Due
	case m.leaveReason() != stay:
		return m.Now.Wall
	case phase.Proposed && m.Dead.Size() >= m.Voters.F():
		return m.Pace.Due // any round needs all who are alive, and we leave with the first of them
	case progress.Proposed && !phase.Proposed && !progress.Backed:
		return instance.Earlier(m.unvotedExpiry(), m.turnEnd())
	case progress.Proposed || progress.Backed:
		return instance.Earlier(m.votesExpiry(), m.turnEnd())
	}
	return instance.Earlier(m.leaderExpiry(), m.turnEnd())
}

// proposedOutline returns what the present leader has proposed, or nil.
func (m *Machine) proposedOutline() duty.Outline {
	if encoded := m.Consensus.Proposal(); string(encoded) != m.parsedFrom { // the timer asks at each piece of a block
		proposal := m.ValueOf(encoded)
		m.parsedFrom = string(encoded)
		m.parsedOutline, _ = proposal.(duty.Outline)
	}
	return m.parsedOutline
}

// tooFewRemain reports whether the members that have left this round, and those that are dead, are more than f.
// Then no quorum is left, though too few have asked for the next round to take us along.
// Liars alone cannot bring that about: a dead member is one of the f.
func (m *Machine) tooFewRemain() bool {
	gone := m.Dead
	for place := range m.Committee.Members {
		if m.Consensus.HasLeft(qbft.Member(place)) {
			gone = gone.With(place)
		}
	}
	return m.timer.knowsTheDead && gone.Size() > m.Voters.F()
}

// heardInSlot returns the members that have given a sign of life in this slot, ourselves too.
func (m *Machine) heardInSlot() instance.Places {
	heard := m.Heard.With(m.OwnPlace())
	if reveal := m.timer.reveal; reveal != nil {
		heard |= reveal.Heard
	}
	return heard
}

// passesOver reports whether a round's leader can be passed over, for a lie in any duty or for a bad block.
// Such a leader could hold its round up with a slow block body, or withhold a large one.
func (m *Machine) passesOver(round qbft.Round) bool {
	return round >= 1 && int(round) <= m.Voters.F() && m.distrusts(m.Committee.Members[m.Voters.Leader(round)])
}

// noteBadBlock remembers a leader whose Gloas block is invalid, or has a bid that the chain would refuse.
// Its next block may have a flaw that we cannot see, such as a payload that does not execute.
//
// That is no proof of a lie, since our own policy or node may be the odd one. A mistake costs only a round change.
// A leader is not blamed for a block of an earlier round: it may lack the block body that shows the flaw.
func (m *Machine) noteBadBlock() {
	progress := m.Consensus.Progress()
	leader := m.Committee.Members[m.Voters.Leader(m.Round())]
	underGloas := m.Chain.RulesAt(m.ID.Slot).SeparatePayload
	if !progress.Proposed || progress.Inherited || leader == m.Self || !underGloas {
		return
	}
	outline, hasBid := m.ValueOf(m.Consensus.Proposal()).(*duty.BidOutline)
	flawed := hasBid && (cmp.Or(m.flawOfForm(outline), m.checkBody(outline)) != nil || m.appraiser != nil && m.appraiser.findsFlaw(outline))
	if progress.Hopeless || flawed {
		m.history.badBlockIn[leader] = m.ID.Slot
	}
}

// noteOnce sets a moment to now, the first time that something has happened.
func (m *Machine) noteOnce(moment *time.Time, happened bool) {
	if happened && moment.IsZero() {
		*moment = m.Now.Wall
	}
}

// leaderExpiry returns when we wait no longer for the leader's proposal.
func (m *Machine) leaderExpiry() time.Time {
	timer := &m.timer
	leader := int(m.Voters.Leader(timer.round))
	// With fewer early partials than a quorum, we were the one that was absent.
	silentEarly := timer.heardEarly.Size()+1 >= m.Voters.Quorum() && !timer.heardEarly.Has(leader)
	switch {
	case m.hasDroppedOut(leader):
		return timer.began
	case m.heardInSlot().Has(leader):
		return instance.Later(timer.began, m.othersBuilt()).Add(m.allowanceOver(m.TripTo(leader), 2))
	case silentEarly && int(timer.round) <= len(m.Committee.Members):
		return timer.began
	}
	// A live leader signs the RANDAO reveal as the slot begins. So a dead one is passed over while the nodes build.
	return timer.began.Add(m.allowanceOver(m.TripTo(leader), 2))
}

// hasDroppedOut reports whether a leader has not even asked for the round before, though it had a round trip's time for that.
func (m *Machine) hasDroppedOut(leader int) bool {
	timer := &m.timer
	if m.Consensus.Reached(qbft.Member(leader)) >= timer.former.round || m.Meters[leader] == nil {
		return false
	}
	trip := max(m.QuorumTrip(), m.Meters[leader].LongestTrip())
	return timer.began.Sub(timer.former.at) >= m.allowanceOver(trip, 2)
}

// othersBuilt returns by when the other members' nodes should have built their values.
// They get a quarter more time than ours took, or half of the time that was left while ours has not answered.
// A node that asks builders may take longer than ours, if ours has none.
func (m *Machine) othersBuilt() time.Time {
	timer := &m.timer
	if timer.built.IsZero() {
		return timer.asked.Add(m.Pace.Due.Sub(timer.asked) / 2)
	}
	return instance.Later(timer.built.Add(timer.built.Sub(timer.asked)/4), m.buildersAnswered())
}

// unvotedExpiry is votesExpiry, for a valid proposal that neither we nor f+1 members have voted for.
// If we have put our vote off, the round gets that much longer.
func (m *Machine) unvotedExpiry() time.Time {
	expiry := m.votesExpiry()
	outline := m.proposedOutline()
	why, passing := m.objection(outline)
	switch {
	case why != nil && !passing && m.leavesFor(why, outline.(*duty.BidOutline)):
		return m.Now.Wall
	case errors.Is(why, errOffersMissing):
		return instance.Later(expiry, m.offersDue().Add(m.allowance(3)))
	case errors.Is(why, errLoneBid):
		due, _ := m.passDue()
		return instance.Later(expiry, due.Add(m.allowance(3)))
	}
	return expiry
}

// leavesFor reports whether an objection has us leave the round at once.
//
// Liars can tell each member other offers, so that each block has an objector. With their f round changes, that member
// would end a round in which f+1 others vote. So we stay unless the others must object too, or the leader itself does.
func (m *Machine) leavesFor(why error, outline *duty.BidOutline) bool {
	if m.appraiser == nil {
		return true // every member sees a flaw of form
	}
	stuck := m.appraiser.known.stuck // from then on, the others may pass a bid that we do not
	if m.leads() {
		return outline.SelfBuilt() || !stuck
	}
	if errors.Is(why, duty.ErrUnchecked) && m.parents.mayLack(outline) {
		return m.Consensus.Progress().Resigned
	}
	var outbid outbidError
	mayBeLies := errors.Is(why, errLoneBid) || errors.As(why, &outbid) && outbid.members <= 2*m.Voters.F()
	return m.Consensus.Progress().Resigned || !mayBeLies && !stuck
}

// votesExpiry returns when we wait no longer for a decision on the leader's proposal.
//
// Only a quorum's votes show that nobody needs the block body any more. If fewer cut our wait short, f liars could vote towards
// us alone, and then join our round change: that makes f+1, whom everybody follows.
func (m *Machine) votesExpiry() time.Time {
	timer := &m.timer
	lastStep := instance.Later(instance.Later(timer.proposed, timer.voted), instance.Later(timer.backed, timer.prepared))
	forVotes := lastStep.Add(m.allowance(3))
	if !timer.prepared.IsZero() || timer.proposed.IsZero() {
		return forVotes
	}
	return instance.Later(forVotes, m.bodyExpiry())
}

// bodyExpiry returns when we wait no longer for the proposal's block body to reach us, or the members whose votes we lack.
func (m *Machine) bodyExpiry() time.Time {
	timer := &m.timer
	arrival := m.leadersBody()
	afterLastPiece := arrival.LastPiece.Add(m.allowance(3)) // the leader's votes can be behind its pieces
	voted := !timer.voted.IsZero()

	// A block body that has begun to come may take its time: a cold link needs many round trips, and a lost packet more.
	// But the next leader's may need as long.
	shares := max(2, m.faultyLeft()+1)
	limit := timer.proposed.Add(m.Pace.Due.Sub(timer.proposed) / time.Duration(shares))
	switch {
	case !voted && (arrival.LastPiece.IsZero() || arrival.Complete):
		// Our own value may show that we need not wait for the block body.
		return instance.Earlier(instance.Later(afterLastPiece, m.othersBuilt()), limit)
	case !m.bothLarge(m.proposedOutline()):
		return limit
	case voted:
		// We cannot see how the others fare. If they give up, we follow.
		_, latestCall := lastCalls(m.Pace)
		return instance.Later(limit, latestCall.Add(m.allowance(4)))
	case m.turnEnd().After(m.lastCall()):
		return m.lastCall().Add(m.allowance(2)) // for the go-ahead
	}
	// The next leader would have to begin a large block body afresh. So one that keeps coming gets its whole turn.
	return instance.Later(limit, afterLastPiece)
}

// allowance returns the time for so many messages in a row, in the present round.
func (m *Machine) allowance(messages int) time.Duration {
	return m.allowanceOver(m.QuorumTrip(), messages)
}

func (m *Machine) allowanceOver(trip time.Duration, messages int) time.Duration {
	timer := &m.timer
	round := timer.round - qbft.Round(timer.spared+timer.slowBodies) // longer timers would not have saved those
	return proposalAllowance(m.Pace, &m.Voters, round, trip, messages)
}

// proposalAllowance returns the time for so many messages in a row. trip is a round trip, or 0 if none was measured.
func proposalAllowance(p instance.Pace, c *qbft.Committee, r qbft.Round, trip time.Duration, messages int) time.Duration {
	growth := max(1, int(r)-c.F())
	return time.Duration(growth) * (time.Duration(messages)*proposalHop(p, trip) + proposalMargin(p))
}

// proposalHop returns the time for one message's way to a quorum.
func proposalHop(p instance.Pace, trip time.Duration) time.Duration {
	length := p.Due.Sub(p.Opens) // the comments are for 4 s
	if trip == 0 {
		trip = length / 16 // 250 ms
	}
	return max(trip, length/40) / 2 // 100 ms at least. No cap: liars cannot raise a quorum's trip above an honest member's
}

// proposalMargin is for the work between messages: 80 ms of 4 s.
func proposalMargin(p instance.Pace) time.Duration { return p.Due.Sub(p.Opens) / 50 }

// RoundEnd returns when an honest member's timer expires, for a round that gets underway at from.
// trip is that member's round trip to a quorum. With none, this is the shortest timer that any member can have.
func RoundEnd(p instance.Pace, c *qbft.Committee, r qbft.Round, from time.Time, trip time.Duration) time.Time {
	return from.Add(proposalAllowance(p, c, r, max(trip, 1), 2))
}

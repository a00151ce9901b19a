package proposal

import (
	"errors"
	"time"

	"github.com/splitkey/splitkey/internal/core/blockbody"
	"github.com/splitkey/splitkey/internal/core/instance"
	"github.com/splitkey/splitkey/internal/core/qbft"
)

// This file shares out a proposal's time among its leaders. model/turns.pml checks the rule.
//
// The end of the time belongs to the (f+1)th leader, since all before it may be faulty.
// The first f leaders share what comes before that, and nothing that a leader does makes its turn longer.
// A go-ahead counts only from the last call, when those turns are over. So while a later leader still has time,
// no block is signed that could be lost with its leader. shortfall.go skips the turns that would be vain.

// lastCalls returns the usual bounds of a member's last call: 2.5 and 3 s of 4.
func lastCalls(p instance.Pace) (earliest, latest time.Time) {
	length := p.Due.Sub(p.Opens)
	return p.Due.Add(-length * 3 / 8), p.Due.Add(-length / 4)
}

// lastCall returns from when a go-ahead counts. A large block whose copies are slow waits for that moment.
// So what follows must have room for more than the four hops of a round: lost packets can cost two round changes.
func (m *Machine) lastCall() time.Time {
	earliest, latest := lastCalls(m.Pace)
	needed := 14*proposalHop(m.Pace, m.QuorumTrip()) + proposalMargin(m.Pace)
	usual := instance.Later(earliest, instance.Earlier(latest, m.Pace.Due.Add(-needed)))
	return instance.Earlier(usual, m.roomForMuteLeaders(m.FarTrip()))
}

// earliestCall returns a moment before which no member with so short a round trip has its last call.
func (m *Machine) earliestCall(trip time.Duration) time.Time {
	earliest, _ := lastCalls(m.Pace)
	return instance.Earlier(earliest, m.roomForMuteLeaders(trip))
}

// roomForMuteLeaders returns until when an honest leader can be deposed for a slow block body, at no risk to the block.
// All f faulty leaders may come after it, and propose nothing. Each costs its wait and a round change.
// Then come the four hops of a round, and one more since the members' turns do not end together.
func (m *Machine) roomForMuteLeaders(trip time.Duration) time.Time {
	f := time.Duration(m.Committee.F())
	return m.Pace.Due.Add(-(3*f+5)*proposalHop(m.Pace, trip) - (f+1)*proposalMargin(m.Pace))
}

// lastTurn returns when the (f+1)th leader's round must be underway.
func (m *Machine) lastTurn() time.Time {
	if m.awaitsFarCopies() {
		return instance.Later(m.lastCall(), m.lastRoundChange()) // that leader will need no go-ahead
	}
	if m.body.OwnIsLarge() {
		return m.lastCall()
	}
	// A hop each for the proposal, the Prepares, the Commits and the partials, and a round trip for the block body.
	// Liars can claim to be near, so the measured hop does not bring that under a sixth of the time.
	needed := 6*proposalHop(m.Pace, m.QuorumTrip()) + proposalMargin(m.Pace)
	return m.Pace.Due.Add(-max(needed, m.Pace.Due.Sub(m.Pace.Opens)/6))
}

// awaitsFarCopies reports whether only round trips seem to delay the copies, ours and the present leader's.
// On a full uplink the forecast is too rough to give up the last call for it.
func (m *Machine) awaitsFarCopies() bool {
	return !m.body.UplinkIsFull() && m.needsNoTrust() && m.bodyIsComing()
}

// allAreCopying reports whether far copies are still on their way, so that no other leader would be quicker.
func (m *Machine) allAreCopying() bool {
	return m.awaitsFarCopies() && !m.bodiesHaveSpread() && m.body.Holders() < 2*m.Voters.F()
}

// bodyIsComing reports whether we lead, or the present leader's block body has come or is still coming.
func (m *Machine) bodyIsComing() bool {
	return m.leads() || m.leadersBody().Complete || !m.Reached(m.bodyStallsAt())
}

// bodyStallsAt returns when the present leader's block body counts as stalled, unless another piece comes.
func (m *Machine) bodyStallsAt() time.Time { return m.leadersBody().LastPiece.Add(m.allowance(2)) }

func (m *Machine) leadersBody() blockbody.Arrival {
	return m.body.From(int(m.Voters.Leader(m.Round())))
}

// faultyLeft returns how many of the leaders from the present one on can be faulty, if each before it was.
// A dead member is one of the f, and needs no turn.
func (m *Machine) faultyLeft() int {
	timer := &m.timer
	return min(m.Voters.F()+1-(int(timer.round)-timer.spared), m.Voters.F()-m.Dead.Size())
}

// leaderIsBlameless reports whether the present round can fail by what the members' nodes have built.
// Such a round shows no leader to be faulty, so as many faulty ones may follow it as could before.
func (m *Machine) leaderIsBlameless() bool {
	outline := m.proposedOutline()
	if outline == nil {
		return false
	}
	why, _ := m.objection(outline)
	if errors.Is(why, errLoneBid) && !m.leads() {
		why = nil // only the leader's passing fails the round
	}
	return why != nil || m.leaderPassed() || m.parents.doubts(outline) ||
		outline.BodySize() > blockbody.Large && !m.bothLarge(outline) && !m.body.Trails(outline)
}

// turnEnd returns when the present round ends at the latest, however far it has got. For the last leader, that is due.
func (m *Machine) turnEnd() time.Time {
	timer := &m.timer
	from := instance.Later(timer.began, timer.built)
	if timer.built.IsZero() {
		from = instance.Later(timer.began, m.othersBuilt())
	}
	hop := proposalHop(m.Pace, m.QuorumTrip())
	// An honest leader's round must fit as far as the Prepares, or the turns would all be spent in vain.
	least := hop*9/4 + proposalMargin(m.Pace)
	if !timer.voted.IsZero() {
		least = max(least, m.QuorumWay()*9/4+proposalMargin(m.Pace)) // the offers and the votes both come our way
	}

	if m.Reached(m.lastCall()) && m.needsNoTrust() && !timer.proposed.IsZero() {
		oursAreNoFurther := m.bodyIsComing() && m.body.Holders() < m.Voters.F() || m.allAreCopying()
		switch unvoted := timer.voted.IsZero(); {
		case m.leads(), unvoted && oursAreNoFurther:
			return instance.Later(from, m.lastRoundChange()).Add(least)
		case unvoted:
			return from.Add(least) // the leader has had since the build for its copies
		}
	}
	turns := time.Duration(m.faultyLeft())
	if timer.blameless {
		turns++
	}
	// An earlier leader may only have been late. So no leader gets to wait for the last call: the next one takes over.
	if m.body.OwnIsLarge() && m.earliestCall(m.FarTrip()).Sub(from) > least+hop && !m.mayHaveComeEarly() {
		turns = max(turns, 1)
	}
	if turns <= 0 {
		return m.Pace.Due
	}
	share := m.lastTurn().Sub(from)/turns - hop // which the round change takes
	if !timer.proposed.IsZero() && (m.body.OwnIsMiddling() || m.allAreCopying()) {
		// Equal shares can each be too short for this block body. So a leader may borrow two round trips from the later ones,
		// who keep their shortest turns.
		share = min(share+4*hop, m.lastTurn().Sub(from)-(turns-1)*(least+hop)-hop)
	}
	end := from.Add(max(share, least))
	call := m.lastCall()
	overstayed := timer.lengthened && m.Reached(call.Add(-hop)) // so the next leader would miss the last call
	if m.body.OwnIsLarge() && from.Before(call) && (end.After(call) || overstayed) {
		end = call.Add(least) // the go-ahead counts in this turn, so the votes on it must fit
	}
	if m.mayFinish() {
		end = instance.Later(end, instance.Later(timer.voted, timer.backed).Add(2*hop+proposalMargin(m.Pace)))
	}
	if m.Pace.Due.Sub(end) < 3*hop {
		return m.Pace.Due // no later round could land a block
	}
	return end
}

// mayFinish reports whether the present round gets the two hops in which the last members follow our vote, or f+1 votes.
// We hold its large block body, and need not keep the last call for a later leader.
func (m *Machine) mayFinish() bool {
	outline := m.proposedOutline()
	held := m.bothLarge(outline) && m.body.Whole(outline.Bytes()) != nil
	return held && (m.Reached(m.lastCall()) || m.needsNoTrust())
}

// lastRoundChange returns until when a round can be left for one that lands a block, with a hop to spare.
func (m *Machine) lastRoundChange() time.Time {
	return m.Pace.Due.Add(-7*proposalHop(m.Pace, m.QuorumTrip()) - proposalMargin(m.Pace))
}

// needsNoTrust reports whether we hold the block bodies of 2f members, or our own will be with 2f, in time for another round.
// Then a block can land with no leader trusted, so we heed no go-ahead.
func (m *Machine) needsNoTrust() bool {
	until := m.trustlessUntil()
	return m.body.OwnIsLarge() && (m.bodiesHaveSpread() || m.body.ReachesBy(2*m.Voters.F(), until)) && !m.Reached(until)
}

// trustlessUntil returns until when there is time for that round.
// A round whose block body has spread takes two hops less: nobody waits for that block body, or follows.
func (m *Machine) trustlessUntil() time.Time {
	if m.bodiesHaveSpread() && m.body.From(int(m.Voters.Leader(m.Round()+1))).Complete {
		return m.lastRoundChange().Add(2 * proposalHop(m.Pace, m.QuorumTrip()))
	}
	return m.lastRoundChange()
}

func (m *Machine) bodiesHaveSpread() bool { return m.body.LargeOnesHeld() >= 2*m.Voters.F() }

// uplinkIsThin reports whether our uplink has shown that it cannot make 2f copies in time for another round.
func (m *Machine) uplinkIsThin() bool {
	needed := m.body.TimeOnUplink(2 * m.Voters.F())
	return needed > 0 && m.Now.Wall.Add(needed).After(m.lastRoundChange())
}

// heedGoAhead lets the present leader's go-ahead count, from the last call on, or once the wait for that is vain.
func (m *Machine) heedGoAhead() {
	var heeded qbft.Digest
	given := m.goAheads[m.Voters.Leader(m.Round())]
	early := int(m.Round()) > m.Voters.F() && m.waitIsVain()
	if given != (qbft.Digest{}) && (early || m.Reached(m.lastCall())) && !m.needsNoTrust() {
		heeded = given
	}
	if heeded != m.heeded {
		m.heeded = heeded
		m.Relay(m.Consensus.Rejudge())
	}
}

// leads reports whether the present round is ours.
func (m *Machine) leads() bool { return int(m.Voters.Leader(m.Round())) == m.OwnPlace() }

package agreement

import (
	"time"

	"github.com/splitkey/splitkey/internal/core/instance"
	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// roundTimer is QBFT's timeout, for a kind whose first round has no leader. The budget has its lengths.
// It limits the leader's time, and every member runs it.
// When the timer expires, the leader has had its chance, and consensus asks for the next round and its leader.
// The timer starts afresh for each new phase: when a round gets underway, and when its leader has proposed.
type roundTimer struct {
	*instance.Instance
	before    *instance.Instance // of the task whose signature this one needed, or nil
	voters    *qbft.Committee
	consensus *qbft.Instance // only read

	phase      qbft.Phase // the phase that the timer runs for
	entered    uint32     // a bit for each round that the timer has run for
	phaseStart time.Time
	roundStart time.Time // when the timer was last started for any reason but a proposal
	contested  time.Time // when a quorum had cast first votes that differ, or zero
}

// start starts the timer afresh, for a phase.
func (r *roundTimer) start(phase qbft.Phase) {
	onlyProposed := phase.Proposed && r.phase == qbft.Phase{Round: phase.Round, Underway: true}
	if !onlyProposed {
		r.roundStart = r.Now.Wall
	}
	r.entered |= 1 << phase.Round
	r.phase = phase
	r.phaseStart = r.Now.Wall
}

// turnIn counts the leaders up to a round's that may be faulty, for all we know.
// One that was passed over, and whose first vote has come since, may only have been late. It does not count.
func (r *roundTimer) turnIn(round qbft.Round) (turn int) {
	for earlier := qbft.Round(2); earlier < round; earlier++ {
		if r.entered&(1<<earlier) != 0 || r.consensus.Absent(r.voters.Leader(earlier)) {
			turn++
		}
	}
	return turn + 1
}

// budget returns the instance's budget, by the round trips that have been measured so far.
func (r *roundTimer) budget() budget {
	return budgetOf(r.Chain, r.Pace, r.voters, r.QuorumTrip())
}

// expiry returns when the timer expires.
func (r *roundTimer) expiry() time.Time {
	b := r.budget()
	if r.consensus.Seconded() {
		return r.usualExpiry(b).Add(b.hop)
	}
	return r.usualExpiry(b)
}

// usualExpiry returns when the timer expires in a round whose Commits follow straight on its Prepares.
func (r *roundTimer) usualExpiry(b budget) time.Time {
	round := r.phase.Round
	if round == 1 {
		return r.firstRoundExpiry(b)
	}
	end := b.proposalEnd(r.turnIn(round), r.phaseStart)
	switch {
	case round == qbft.MaxRound:
		return r.Pace.Due
	case !r.phase.Underway:
		return end // to ask for the round again
	case r.phase.Proposed:
		return b.votesEnd(r.turnIn(round), r.roundStart, r.phaseStart)
	case r.consensus.Progress().Hopeless:
		return r.phaseStart
	case r.consensus.Progress().Proposed:
		// We wait for f+1 votes, or for a check. That takes longer than the proposal alone, and keeps to the same share.
		return instance.Later(end, b.votesEnd(r.turnIn(round), r.roundStart, r.roundStart))
	case r.leaderSeemsDead():
		return r.phaseStart.Add(end.Sub(r.phaseStart) / 2)
	}
	return end
}

// firstRoundExpiry returns when the timer of the round with no leader expires.
// Consensus leaves that round with no timer, once no value can win it.
func (r *roundTimer) firstRoundExpiry(b budget) time.Time {
	switch {
	case r.consensus.Contested():
		if r.contested.IsZero() {
			r.contested = r.Now.Wall
		}
		if b.trip == 0 {
			// The links may be slower than the budget's hop, and the last votes just behind the quorum's.
			// Members that left at once would pass over different leaders, and lose a round before they meet.
			return instance.Later(b.splitEnd(r.phaseStart), r.contested.Add(b.grace))
		}
		return b.splitEnd(r.phaseStart)
	case r.alive().Size() < r.voters.Quorum():
		// The healthy members make a quorum, and we have not heard one.
		// So the links are slow, and a later round would fare no better.
		return b.firstRoundEnd(r.phaseStart).Add(b.shortestRound())
	}
	return b.firstRoundEnd(r.phaseStart)
}

// alive returns the members that have given a sign of life in this task, ourselves too.
func (r *roundTimer) alive() instance.Places { return r.Heard.With(r.OwnPlace()) }

// leaderSeemsDead reports whether the leader has given no sign of life in this duty, or has left out its first vote.
func (r *roundTimer) leaderSeemsDead() bool {
	leader := r.voters.Leader(r.phase.Round)
	alive := r.alive()
	if r.before != nil {
		alive |= r.before.Heard // a member that sent its selection is alive too
	}
	return !alive.Has(int(leader)) || r.consensus.Absent(leader)
}

// RoundEnd returns when an honest member's timer expires, for a round of a leaderless kind that gets underway at from.
// trip is that member's round trip to a quorum, or zero. The first round is taken to be contested.
func RoundEnd(chain *duty.Chain, p instance.Pace, c *qbft.Committee, r qbft.Round, from time.Time, trip time.Duration) time.Time {
	b := budgetOf(chain, p, c, trip)
	if !c.Led(r) {
		return b.splitEnd(from)
	}
	return b.proposalEnd(int(r)-1, from)
}

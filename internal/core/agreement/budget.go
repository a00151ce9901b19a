package agreement

import (
	"time"

	"github.com/splitkey/splitkey/internal/core/instance"
	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// budget shares out an instance's time among its rounds. It counts in hops: a hop is one message's way to a quorum.
//
// The worst case is a split at the wait's end, then f leaders that each use up their time, and then an honest leader:
//
//	the first votes                                          1 hop
//	each faulty leader: the round change, and its round      1 + 2.25 hops
//	the honest leader: the round change, and its finish      1 + 4 hops
//
// The timers allow for the longest hop with which that fits, or for the measured hop if the links are slower.
// A shorter measured hop would not do: Byzantine members can claim to be near, and then withhold their votes.
type budget struct {
	instance.Pace
	voters *qbft.Committee
	trip   time.Duration // the round trip to a quorum, or zero if that has not been measured
	hop    time.Duration // what the timers allow for
	grace  time.Duration // for work that is no hop: a beacon node's answer, an fsync, a pairing
}

func budgetOf(chain *duty.Chain, p instance.Pace, voters *qbft.Committee, trip time.Duration) budget {
	b := budget{Pace: p, voters: voters, trip: trip, grace: chain.Span(duty.Grace)}
	f := time.Duration(voters.F())
	forHops := p.Due.Sub(p.Ready) - (f+2)*b.grace
	quarterHops := 4 + 13*f + 20 // the table above
	b.hop = max(4*forHops/quarterHops, trip/2)
	return b
}

// shortestRound is the usual length of a round when the duty has opened as late as it may.
func (b budget) shortestRound() time.Duration {
	return b.Due.Sub(b.Ready) / time.Duration(b.voters.F()+2)
}

// usualRound is how long we wait for a leader from some moment on, if the worst case leaves time for that.
// It is a quarter of the duty's time at most.
func (b budget) usualRound(from time.Time) time.Duration {
	portion := b.Due.Sub(from) / time.Duration(b.voters.F()+2)
	return min(max(portion, b.shortestRound()), b.Due.Sub(b.Opens)/4)
}

// finish is the time from an honest leader's round getting underway to the signature:
// a hop each for the proposal, the Prepares, the Commits and the partials.
func (b budget) finish() time.Duration { return 4*b.hop + b.grace }

// firstRoundEnd returns when we stop waiting for a first round that we began at from, and that is not contested.
// That round cannot have failed before the last healthy member has voted.
func (b budget) firstRoundEnd(from time.Time) time.Time {
	return instance.Later(from, b.Ready).Add(b.shortestRound() * 2 / 3)
}

// splitEnd returns when we stop waiting for the last first votes, once a quorum has voted and the votes differ.
// A member that has committed waits no longer, or its report would be late. Its Commit counts even so.
// Every healthy member has voted when the wait for the block ends, so its vote is here a hop later.
// On near links a measured round trip will do, which is twice the time that a quorum's votes take.
func (b budget) splitEnd(from time.Time) time.Time {
	wait := b.hop
	if b.trip > 0 {
		wait = min(wait, b.trip)
	}
	return instance.Later(from, b.Ready).Add(wait + b.grace)
}

// share returns how long a round that got underway at from can last, and leave as much for each later faulty leader.
// turn counts the leaders so far that may be faulty, from 1: see roundTimer.turnIn.
func (b budget) share(turn int, from time.Time) time.Duration {
	faultyLeft := b.voters.F() + 1 - turn
	if faultyLeft <= 0 {
		return b.Due.Sub(from)
	}
	roundChange := b.hop
	return (b.Due.Sub(from)-b.finish())/time.Duration(faultyLeft) - roundChange
}

// proposalEnd returns when we stop waiting for the proposal of a round that got underway at from.
// The proposal takes one hop. Half a hop more is for a leader whose round got underway later than ours.
func (b budget) proposalEnd(turn int, from time.Time) time.Time {
	votes := b.hop
	spared := min(b.usualRound(from), b.share(turn, from)-votes)
	return from.Add(max(spared, b.hop*3/2+b.grace))
}

// votesEnd returns when we stop waiting for a quorum's votes on a proposal.
// The others have the proposal a hop after us at the latest, and their votes take another.
// But the round keeps to its share. Otherwise each Byzantine leader could double its round,
// by proposing at the last moment to some members only.
func (b budget) votesEnd(turn int, underway, proposed time.Time) time.Time {
	wanted := proposed.Add(max(2*b.hop+b.grace, b.usualRound(proposed)))
	least := b.hop*9/4 + b.grace
	return instance.Earlier(wanted, underway.Add(max(least, b.share(turn, underway))))
}

// reportWait returns how long a leader that has a quorum of reports can wait for more, without losing its round.
// The proposal and the votes on it then need a hop each. The measured trip would not do: it counts the near liars.
// The last rounds have no share, so there the wait must leave time for the finish.
// There is always time for the reports that healthy members send as a split first round ends.
// A leader that may have to fall back needs a hop more, in which the members behind the fallback follow the others.
func (b budget) reportWait(turn int, from time.Time, fallsBack bool) time.Duration {
	spare := b.votesEnd(turn, from, from).Sub(from) - 2*b.hop - b.grace
	spare = min(spare, b.Due.Sub(from)-b.finish())
	if fallsBack {
		spare -= b.hop
	}
	firstReportsDue := b.Ready.Add(2*b.hop + b.grace)
	return min(max(spare, firstReportsDue.Sub(from)), b.shortestRound()/3)
}

package engine

import (
	"time"

	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// budget shares out an instance's time among its rounds, by the measured round trip.
// It is for instances whose first round has no leader.
//
// After a split there must be time for f faulty leaders, and then for an honest leader's round and the partials.
// On near links that leaves the rounds as long as the pace allows. On far links it is the round trip that counts.
type budget struct {
	pace
	voters *qbft.Committee
	trip   time.Duration // the round trip to a quorum, or zero if that has not been measured
	grace  time.Duration // for work that is no trip: a beacon node's answer, an fsync, a pairing
}

func budgetOf(chain *duty.Chain, p pace, voters *qbft.Committee, trip time.Duration) budget {
	if !voters.Leaderless {
		trip = 0 // a block takes longer than a vote
	}
	return budget{pace: p, voters: voters, trip: trip, grace: chain.Span(duty.Grace)}
}

// hop is the time for one message to reach a quorum.
func (b budget) hop() time.Duration { return b.trip / 2 }

// leastRound is the time that an honest leader's round may need, from getting underway to a quorum of Prepares.
// That is two hops if all members entered the round together. The rest is for those that did not.
// On near links a busy machine counts for more than the trips, so a round is never under half of the pace's shortest.
func (b budget) leastRound() time.Duration {
	return max(2*b.hop()+b.grace, b.shortestRound(b.voters)/2)
}

// finish is the time from an honest leader's round getting underway to the signature:
// a hop each for the proposal, the Prepares, the Commits and the partials, and one for members that are out of step.
func (b budget) finish() time.Duration { return 5*b.hop() + 2*b.grace }

// faultyLeft returns how many faulty leaders can still come in a row, from a round with a leader on.
func (b budget) faultyLeft(r qbft.Round) int {
	led := int(r)
	if b.voters.Leaderless {
		led--
	}
	return max(0, b.voters.F()+1-led)
}

// splitEnd returns when we stop waiting for the last first votes, once a quorum has voted and has not agreed.
// Every healthy member votes as the wait for the block ends, so its vote is here one hop later.
// A member that is farther than the quorum gets a second hop, if the later rounds can spare that.
func (b budget) splitEnd(from time.Time) time.Time {
	end := b.roundEnd(b.voters, 1, from)
	if b.trip == 0 {
		return end
	}
	soonest := later(from, b.ready).Add(b.hop() + b.grace)
	withSecondHop := earlier(soonest.Add(b.hop()), b.spareUntil(1))
	return earlier(end, later(soonest, withSecondHop))
}

// leaderEnd returns when we stop waiting for the leader of a round that got underway at from.
func (b budget) leaderEnd(r qbft.Round, from time.Time) time.Time {
	length := b.roundEnd(b.voters, r, from).Sub(from)
	if faulty := b.faultyLeft(r); faulty > 0 && b.trip > 0 {
		share := (b.due.Sub(from) - b.finish()) / time.Duration(faulty)
		length = min(length, share-b.hop()) // the round change takes a hop
	}
	return from.Add(min(max(length, b.leastRound()), b.longestRound()))
}

// spareUntil returns the last moment at which we can leave a round, and still have time for the rounds after it.
func (b budget) spareUntil(r qbft.Round) time.Time {
	rounds := time.Duration(b.faultyLeft(r))
	if rounds == 0 {
		return b.due
	}
	needed := rounds*b.hop() + (rounds-1)*b.leastRound() + b.finish()
	return b.due.Add(-max(needed, rounds*b.shortestRound(b.voters)))
}

// reportWait returns how long a leader that has a quorum of reports can wait for more, without losing its round.
func (b budget) reportWait(r qbft.Round, from time.Time) time.Duration {
	spare := b.leaderEnd(r, from).Sub(from) - b.trip
	return min(spare, b.shortestRound(b.voters)/3)
}

func earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}

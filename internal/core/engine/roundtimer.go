package engine

import (
	"time"

	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/wire"
)

// roundTimer is QBFT's timeout. It limits the leader's time, and every member runs it.
// When the timer expires, the leader has had its chance, and consensus asks for the next round and its leader.
// The timer starts afresh for each new phase: when a round gets underway, and when its leader has proposed.
type roundTimer struct {
	*instance
	before *instance // of the task whose signature this one needed, or nil
	voters *qbft.Committee

	phase      qbft.Phase // the phase that the timer runs for
	phaseStart time.Time
	roundStart time.Time // when the timer was last started for any reason but a proposal
}

// start starts the timer afresh, for a phase.
func (r *roundTimer) start(phase qbft.Phase) {
	onlyProposed := phase.Proposed && r.phase == qbft.Phase{Round: phase.Round, Underway: true}
	if !onlyProposed {
		r.roundStart = r.now.Wall
	}
	r.phase = phase
	r.phaseStart = r.now.Wall
}

// expiry returns when the timer expires.
// A round is halved if its leader has given no sign of life in this duty.
// That shortens only our own wait, and never changes who leads.
func (r *roundTimer) expiry() time.Time {
	round := r.phase.Round
	end := r.pace.roundEnd(r.voters, round, r.phaseStart)
	if r.phase.Proposed {
		return r.votesEnd(end)
	}
	alive := r.heard.with(r.committee.Position(r.self))
	if !r.voters.Led(round) && alive.size() < r.voters.Quorum() {
		// The healthy members make a quorum, and we have not heard one.
		// So the links are slow, and a later round would fare no better.
		return end.Add(r.pace.shortestRound(r.voters))
	}
	if r.before != nil {
		alive |= r.before.heard // a member that sent its RANDAO reveal or its selection is alive too
	}
	healthyLeaderHasSpoken := round > 1 || r.before != nil && !r.voters.Leaderless
	if r.phase.Underway && healthyLeaderHasSpoken && !alive.has(int(r.voters.Leader(round))) {
		return r.phaseStart.Add(end.Sub(r.phaseStart) / 2)
	}
	return end
}

// votesEnd returns when the wait for votes ends, after a leader has proposed.
// The votes get a fresh timer only out of the time that the first f+1 leaders can spare.
// Otherwise each Byzantine leader could double its round, by proposing at the last moment to some members only.
func (r *roundTimer) votesEnd(wanted time.Time) time.Time {
	leadersLeft := r.voters.F() + 1 - int(r.phase.Round)
	if r.voters.Leaderless {
		leadersLeft++
	}
	spareUntil := r.pace.due.Add(-time.Duration(leadersLeft) * r.pace.shortestRound(r.voters))
	plainEnd := r.pace.roundEnd(r.voters, r.phase.Round, r.roundStart)
	switch {
	case wanted.Before(spareUntil):
		return wanted
	case plainEnd.Before(spareUntil):
		return spareUntil
	}
	return plainEnd
}

// pace is the time that an instance has.
type pace struct {
	opens time.Time
	ready time.Time // by when every healthy member should have its value
	due   time.Time
}

func paceOf(cfg Config, id wire.Instance) pace {
	opens, due := cfg.Chain.Window(id.Kind, id.Slot)
	wait := cfg.AttestationWait
	switch length := due.Sub(opens); {
	case opens.After(cfg.Chain.Start(id.Slot)):
		wait = length / 8 // for a selection
	case length < cfg.Chain.DeadlineIn(id.Slot):
		wait = length / 2 // for a block to be built
	}
	return pace{opens, opens.Add(wait), due}
}

func (p pace) shortestRound(c *qbft.Committee) time.Duration {
	return p.due.Sub(p.ready) / time.Duration(c.F()+2)
}

// roundEnd returns when the round timer expires for a round that gets underway at from.
// The timer leaves room for f faulty leaders, an honest one and the partials,
// even if the duty opened as late as it may.
func (p pace) roundEnd(c *qbft.Committee, r qbft.Round, from time.Time) time.Time {
	shortest := p.shortestRound(c)
	if !c.Led(r) {
		// A round with no leader cannot have failed before the last healthy member has voted.
		// A split vote ends the round sooner.
		if from.Before(p.ready) {
			from = p.ready
		}
		return from.Add(shortest * 2 / 3)
	}
	portion := p.due.Sub(from) / time.Duration(c.F()+2)
	longest := p.due.Sub(p.opens) / 4
	return from.Add(min(max(portion, shortest), longest))
}

// RoundEnd returns when an honest member's round timer expires, for a round that gets underway at from.
func RoundEnd(cfg Config, id wire.Instance, c *qbft.Committee, r qbft.Round, from time.Time) time.Time {
	if !c.Leaderless {
		const shortestTrip = 1 // a member that has measured longer round trips waits longer
		return from.Add(proposalAllowance(paceOf(cfg, id), c, r, shortestTrip, 2))
	}
	return paceOf(cfg, id).roundEnd(c, r, from)
}

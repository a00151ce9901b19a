package engine

import (
	"math/bits"
	"time"

	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/wire"
)

// runRoundTimer runs QBFT's timeout. It is the leader's round timer in that it limits the leader's time; every member runs it.
// When the timer expires, the leader has had its chance, and consensus asks for the next round and its leader.
// The timer starts afresh for each new phase: when a round gets underway, and when its leader has proposed.
// RoundEnd gives the length of a round.
func (e *Engine) runRoundTimer(t *task) {
	if t.timed == t.consensus.Phase() {
		if !e.due(e.roundTimeout(t)) {
			return
		}
		e.counters.Timeouts++
		e.relay(t, t.consensus.Timeout())
	}
	phase := t.consensus.Phase()
	if !phase.Proposed || t.timed != (qbft.Phase{Round: phase.Round, Underway: true}) {
		t.roundFrom = e.now.Wall
	}
	t.timed, t.timedFrom = phase, e.now.Wall
	e.due(e.roundTimeout(t)) // only to be woken then
}

// roundTimeout returns when the round timer expires for the present phase.
// A round is halved if its leader has given no sign of life in this duty.
// That shortens only our own wait, and never changes who leads.
func (e *Engine) roundTimeout(t *task) time.Time {
	end := RoundEnd(e.Config, t.id, &t.voters, t.timed.Round, t.timedFrom)
	if t.timed.Proposed {
		return e.votesEnd(t, end)
	}
	heard := t.heard | 1<<t.committee.Position(e.Self)
	if !t.voters.Led(t.timed.Round) && bits.OnesCount16(heard) < t.voters.Quorum() {
		// The healthy members make a quorum, and we have not heard one. So the links are slow, and a later round would fare no better.
		return end.Add(paceOf(e.Config, t.id).shortestRound(&t.voters))
	}
	if t.before != nil {
		heard |= t.before.heard // a member that sent its RANDAO reveal or its selection is alive too
	}
	expected := t.timed.Round > 1 || t.before != nil && !t.voters.Leaderless // a healthy leader has spoken by now
	if t.timed.Underway && expected && heard&(1<<t.voters.Leader(t.timed.Round)) == 0 {
		return t.timedFrom.Add(end.Sub(t.timedFrom) / 2)
	}
	return end
}

// votesEnd returns when the wait for votes ends, after a leader has proposed.
// The votes get a fresh timer only out of the time that the first f+1 leaders can spare.
// Otherwise each Byzantine leader could double its round, by proposing at the last moment to some members only.
func (e *Engine) votesEnd(t *task, wanted time.Time) time.Time {
	leadersLeft := t.voters.F() + 1 - int(t.timed.Round)
	if t.voters.Leaderless {
		leadersLeft++
	}
	p := paceOf(e.Config, t.id)
	spare := p.due.Add(-time.Duration(leadersLeft) * p.shortestRound(&t.voters))
	plain := RoundEnd(e.Config, t.id, &t.voters, t.timed.Round, t.roundFrom)
	switch {
	case wanted.Before(spare):
		return wanted
	case plain.Before(spare):
		return spare
	}
	return plain
}

func (e *Engine) timeLeft(t *task) time.Duration { return paceOf(e.Config, t.id).due.Sub(e.now.Wall) }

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
	case length < cfg.Chain.Deadline:
		wait = length / 2 // for a block to be built
	}
	return pace{opens, opens.Add(wait), due}
}

func (p pace) shortestRound(c *qbft.Committee) time.Duration {
	return p.due.Sub(p.ready) / time.Duration(c.F()+2)
}

// RoundEnd returns when the round timer expires for a round that gets underway at from.
// The timer leaves room for f faulty leaders, an honest one and the partials, even if the duty opened as late as it may.
func RoundEnd(cfg Config, id wire.Instance, c *qbft.Committee, r qbft.Round, from time.Time) time.Time {
	p := paceOf(cfg, id)
	shortest := p.shortestRound(c)
	if !c.Led(r) {
		// A round with no leader cannot have failed before the last healthy member has voted. A split vote ends the round sooner.
		if from.Before(p.ready) {
			from = p.ready
		}
		return from.Add(shortest * 2 / 3)
	}
	portion := p.due.Sub(from) / time.Duration(c.F()+2)
	return from.Add(min(max(portion, shortest), p.due.Sub(p.opens)/4))
}

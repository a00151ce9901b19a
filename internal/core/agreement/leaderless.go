package agreement

import (
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/instance"
	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// leaderless is the part of consensus that is shared by the families in whose first round each member votes for its own value.
type leaderless struct {
	Agreement
	timer  roundTimer
	choice choice
}

func (l *leaderless) join(terms Terms, judge qbft.Judge) {
	l.Join(terms, judge)
	l.startTimer(terms.Before)
}

func (l *leaderless) startTimer(before *instance.Instance) {
	l.timer = roundTimer{Instance: l.Instance, before: before, voters: &l.Voters, consensus: l.Consensus}
}

// See implements Rules.
//
// Only our own node changes the view, and only a few times. The standing data can lapse, the node can answer,
// a late block can orphan that answer's target, and a target's payload can come.
func (l *leaderless) See(view duty.View) {
	changed := view != l.View
	l.View = view
	if view.Own != nil && !l.offered {
		l.Consensus.SetDefault(view.Own.Bytes())
	}
	if changed {
		l.Rejudge()
	}
}

// Receive implements Rules.
func (l *leaderless) Receive(from cluster.OperatorID, m qbft.Message, _ time.Time) {
	l.Deliver(from, m)
}

// KeepTime implements Rules.
func (l *leaderless) KeepTime() {
	if phase := l.Consensus.Phase(); phase != l.timer.phase {
		l.timer.start(phase)
	}
	if l.Reached(l.timer.expiry()) {
		l.Counters.Timeouts++
		l.nameSlow()
		l.Relay(l.Consensus.Timeout())
		l.timer.start(l.Consensus.Phase())
	}
	l.WakeAt(l.timer.expiry())
}

// nameSlow names the members whose clocks are so far behind ours that their first votes cannot be here yet.
// Liars that vote early could otherwise have us pass over an honest leader. One that feigns such a clock only keeps its turn.
func (l *leaderless) nameSlow() {
	for place, m := range l.Meters {
		if l.ClockLag(m) > l.Chain.Span(duty.Grace) && !l.Reached(l.Pace.Ready.Add(m.NearestWay())) {
			l.Consensus.NoteSlow(qbft.Member(place))
		}
	}
}

// choice is a leader's wait for the reports that could prove a newer head.
type choice struct {
	round   qbft.Round // the last round in which we have put the choice off
	until   time.Time
	pending bool
}

// putChoiceOff reports whether the leader can still wait for more reports.
func (l *leaderless) putChoiceOff(candidates []qbft.Candidate) bool {
	if round := l.Round(); l.choice.round != round {
		l.choice.round = round
		fallsBack := !slices.ContainsFunc(candidates, func(c qbft.Candidate) bool { return c.Proven }) &&
			slices.ContainsFunc(candidates, func(c qbft.Candidate) bool { return c.Needed || c.Advised })
		l.choice.until = l.Now.Wall.Add(l.timer.budget().reportWait(l.timer.turnIn(round), l.Now.Wall, fallsBack))
	}
	l.choice.pending = !l.Reached(l.choice.until)
	if l.choice.pending {
		l.WakeAt(l.choice.until)
	}
	return l.choice.pending
}

// Resume implements Rules.
func (l *leaderless) Resume() {
	if !l.choice.pending {
		return
	}
	if l.Reached(l.choice.until) {
		l.choice.pending = false
		l.Relay(l.Consensus.Resume())
	} else {
		l.WakeAt(l.choice.until)
	}
}

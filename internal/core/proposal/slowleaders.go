package proposal

import (
	"time"

	"github.com/splitkey/splitkey/internal/core/instance"
	"github.com/splitkey/splitkey/internal/core/qbft"
)

// This file passes over a leader whose link is slow, while the nodes still build.
//
// If a quorum needs that member, a near leader's round waits for its link once: its Prepare and its Commit leave together.
// Its own round waits twice, and so would each round change on the way to a near leader. It cannot see that its link is
// the slow one. But f+1 members that are near each other can, and they take it along.

// slowTrip returns a round trip that no two healthy members have, and that matters in the proposal's time.
func (m *Machine) slowTrip() time.Duration {
	return max(500*time.Millisecond, m.Pace.Due.Sub(m.Pace.Opens)/6)
}

// alive returns the members that have given a sign of life for this proposal. A dead one's last round trip may be short.
func (m *Machine) alive() instance.Places { return m.heardInSlot() | m.timer.heardEarly }

// isSlow reports whether a member's round trip is that long, while f others who are alive are within half of that.
// The near members' round trips to it differ. So that none leaves alone, two thirds are enough once one of them has left.
func (m *Machine) isSlow(place int) bool {
	near, least := 0, m.slowTrip()
	for other := range m.Committee.Members {
		if trip := m.MeasuredTrip(other); trip > 0 && trip <= m.slowTrip()/2 && m.alive().Has(other) {
			if near++; m.Consensus.Reached(qbft.Member(other)) > m.Round() {
				least = m.slowTrip() * 2 / 3
			}
		}
	}
	return near >= max(m.Voters.F(), 1) && m.MeasuredTrip(place) >= least && !m.Dead.Has(place)
}

// knowsTheNear reports whether each near member has had the time for a sign of life. Under Izar none comes before the slot.
func (m *Machine) knowsTheNear() bool {
	return m.timer.knowsTheDead || m.Awaited(m.Pace.Opens.Add(m.slowTrip()/2))
}

// hasSlowLeader reports whether the present round is the first turn of such a member.
func (m *Machine) hasSlowLeader() bool {
	return int(m.Round()) <= len(m.Committee.Members) && m.isSlow(int(m.Voters.Leader(m.Round()))) && m.knowsTheNear()
}

// nextRound returns the round that we ask for. Beside a slow member, one round change takes us past the silent leaders too.
func (m *Machine) nextRound() qbft.Round {
	var passed instance.Places
	for place := range m.Committee.Members {
		if m.isSlow(place) {
			passed = passed.With(place)
		}
	}
	if passed != 0 && m.knowsTheNear() {
		passed |= ^m.alive()
	}
	round := m.Round() + 1
	for int(round) <= len(m.Committee.Members) && passed.Has(int(m.Voters.Leader(round))) {
		round++
	}
	return round
}

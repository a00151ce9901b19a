package proposal

import (
	"time"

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

// isSlow reports whether a member's round trip is that long, while f others who are alive are within half of that.
func (m *Machine) isSlow(place int) bool {
	if m.MeasuredTrip(place) < m.slowTrip() || m.Dead.Has(place) {
		return false
	}
	near := 0
	for other := range m.Committee.Members {
		if trip := m.MeasuredTrip(other); trip > 0 && trip <= m.slowTrip()/2 && !m.Dead.Has(other) {
			near++
		}
	}
	return near >= max(m.Voters.F(), 1)
}

// hasSlowLeader reports whether a round is the first turn of such a member.
func (m *Machine) hasSlowLeader(round qbft.Round) bool {
	return int(round) <= len(m.Committee.Members) && m.isSlow(int(m.Voters.Leader(round)))
}

// nextRound returns the round that we ask for. Beside a slow member, one round change takes us past the dead leaders too.
func (m *Machine) nextRound() qbft.Round {
	hasSlow := false
	for place := range m.Committee.Members {
		hasSlow = hasSlow || m.isSlow(place)
	}
	round := m.Round() + 1
	for hasSlow && (m.hasSlowLeader(round) || int(round) <= len(m.Committee.Members) && m.Dead.Has(int(m.Voters.Leader(round)))) {
		round++
	}
	return round
}

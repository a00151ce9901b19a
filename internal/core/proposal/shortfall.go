package proposal

import (
	"time"

	"github.com/splitkey/splitkey/internal/core/instance"
	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/wire"
)

// This file spares a committee on thin uplinks the wait for copies that cannot come. model/shortfall.pml checks the rule.
//
// A member whose uplink cannot bring its block body to f others by the last call declares a shortfall.
// If each of the first f+1 leaders does, their turns would run out, and the last of them would be trusted at the last call.
// So the members go to that leader at once. One honest leader among them that declares nothing keeps them all waiting.

// declareShortfall tells the members, once, that our copies will not be whole by the last call.
func (m *Machine) declareShortfall() {
	f := m.Voters.F()
	needed := m.body.TimeToReach(f)
	earliestCall, _ := lastCalls(m.Pace) // liars that claim to be far can bring the last call forward
	tooLate := instance.Later(earliestCall, m.lastCall()).Add(time.Nanosecond - needed)
	if needed > 0 && !m.fellShort() && m.Awaited(tooLate) {
		m.short = m.short.With(m.OwnPlace())
		m.Broadcast(m.Committee.Members, &wire.Shortfall{Instance: m.ID})
		m.Wake() // for the round timer
	}
}

func (m *Machine) fellShort() bool { return m.short.Has(m.OwnPlace()) }

// firstLeaders returns the leaders of so many rounds.
func (m *Machine) firstLeaders(rounds int) (leaders instance.Places) {
	for round := range qbft.Round(rounds) {
		leaders = leaders.With(int(m.Voters.Leader(round + 1)))
	}
	return leaders
}

// waitIsVain reports whether each of the first f+1 leaders has declared a shortfall, or has been silent since before the slot.
// It also wants a quorum's shortfalls, ours among them. A member that declares none waits for the last call,
// and follows only the votes of f+1 others.
func (m *Machine) waitIsVain() bool {
	hopeful := m.firstLeaders(m.Voters.F()+1) & m.alive() &^ m.short
	return m.fellShort() && hopeful == 0 && m.short.Size() >= m.Voters.Quorum()
}

// turnIsVain reports whether we leave the present round at once, on the way to the (f+1)th leader.
func (m *Machine) turnIsVain() bool {
	return int(m.Round()) <= m.Voters.F() && m.waitIsVain() && !m.Reached(m.lastCall()) && !m.Consensus.Progress().Backed
}

// mayHaveComeEarly reports whether the present round is the (f+1)th, and shortfalls may have brought it about.
// Liars can declare theirs to some members only. That must not cost this leader the last call.
func (m *Machine) mayHaveComeEarly() bool {
	f := m.Voters.F()
	return int(m.Round()) == f+1 && m.short.Size() > f && m.short.Has(int(m.Voters.Leader(m.Round())))
}

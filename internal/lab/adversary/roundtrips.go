package adversary

import (
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/wire"
)

// The honest members' timers go by their round trips. The adversary overhears those, so that it can stall to the last.
// It tells no delays of its own.

// link is one direction between two operators.
type link struct{ from, to cluster.OperatorID }

func (a *adversary) noteDelays(to cluster.OperatorID, m *wire.Consensus) {
	committee := a.Cluster.Committee(m.Instance.Committee)
	if committee == nil || len(m.Delays) != len(committee.Members) {
		return
	}
	for place, from := range committee.Members {
		a.delays[link{from, to}] = m.Delays[place]
	}
}

// quorumTrip returns the longest round trip between two honest members of a plot, or zero if none is known.
func (a *adversary) quorumTrip(p *plot) (longest time.Duration) {
	for _, x := range p.honest {
		for _, y := range p.honest {
			one := p.committee.Members[x]
			other := p.committee.Members[y]
			trip, _ := wire.RoundTrip(a.delays[link{one, other}], a.delays[link{other, one}])
			longest = max(longest, trip)
		}
	}
	return longest
}

package coordinator

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
)

// replaceAbove is the fraction of failed attestations above which the scorecard advises a replacement.
// A restart costs far less.
const replaceAbove = 0.1

// Scorecard ranks the pool's operators by what their fellow members report.
type Scorecard struct {
	Replace   string  `json:"replace,omitempty"` // the name of the worst operator, if it is bad enough to replace
	Operators []Score `json:"operators"`         // worst first
}

// Score is how an operator has done recently. Each figure is backed by f+1 members of a committee, and so by at least
// one honest member.
type Score struct {
	ID        cluster.OperatorID `json:"id"`
	Name      string             `json:"name"`
	Seats     int                `json:"seats"`
	Witnessed int                `json:"seats_witnessed"` // the seats for which f+1 other members reported on it
	// the fraction of attestations in which it was absent or late
	Failed    float64 `json:"failed"`
	Byzantine bool    `json:"byzantine"`
	Silent    bool    `json:"silent"` // it did not answer the pool
}

// memberPair names the member that reports, and the member that is reported on.
type memberPair struct{ by, of cluster.OperatorID }

// Scorecard asks every member about the other members of its committees.
func (p *Pool) Scorecard(ctx context.Context) (Scorecard, error) {
	if err := p.look(ctx); err != nil {
		return Scorecard{}, err
	}
	var committees [][]cluster.OperatorID
	pairs := map[memberPair]bool{}
	for _, c := range p.Validators() {
		members := c.Members.IDs()
		committees = append(committees, members)
		for _, by := range members {
			for _, of := range members {
				if by != of {
					pairs[memberPair{by, of}] = true
				}
			}
		}
	}
	conns := p.connectToAnswering(ctx)
	defer conns.closeAll()
	said := make(map[memberPair]*keyapi.PeerStats, len(pairs))
	all := slices.Collect(maps.Keys(pairs))
	askAll(conns, keyapi.ListPeerStats, all, func(pair memberPair, ask asker[cluster.OperatorID, keyapi.PeerStats]) {
		heard := new(keyapi.PeerStats)
		said[pair] = heard
		// an operator that does not answer accuses nobody
		ask(pair.by, pair.of, func(stats keyapi.PeerStats, _ error) { *heard = stats })
	})

	scorecard := Scorecard{Operators: scoreOperators(committees, said)}
	for i := range scorecard.Operators {
		s := &scorecard.Operators[i]
		s.Name = p.record(s.ID).Name
		s.Silent = !conns.reachable(s.ID)
		if i == 0 && (s.Byzantine || s.Failed > replaceAbove) {
			scorecard.Replace = s.Name
		}
	}
	return scorecard, ctx.Err()
}

// scoreOperators scores each seat by the (f+1)th worst report of the other members. So f Byzantine members can neither
// make the score worse than every honest report, nor better than all of them. An operator's score is the mean over its
// seats.
func scoreOperators(committees [][]cluster.OperatorID, said map[memberPair]*keyapi.PeerStats) []Score {
	byID := map[cluster.OperatorID]Score{}
	for _, members := range committees {
		f := cluster.Tolerated(len(members))
		for _, of := range members {
			var shares []float64
			accusers := 0
			for _, by := range members {
				if stats := said[memberPair{by, of}]; stats != nil {
					if stats.Duties > 0 {
						shares = append(shares,
							min(1, (float64(stats.Absent)+float64(stats.Late))/float64(stats.Duties)))
					}
					if stats.Faults > 0 {
						accusers++
					}
				}
			}
			s := byID[of]
			s.ID, s.Seats, s.Byzantine = of, s.Seats+1, s.Byzantine || accusers > f
			if slices.Sort(shares); len(shares) > f {
				s.Witnessed, s.Failed = s.Witnessed+1, s.Failed+shares[len(shares)-1-f]
			}
			byID[of] = s
		}
	}
	scores := make([]Score, 0, len(byID))
	for _, s := range byID {
		s.Failed /= float64(max(1, s.Witnessed))
		scores = append(scores, s)
	}
	slices.SortFunc(scores, func(a, b Score) int {
		return cmp.Or(cmp.Compare(b.badness(), a.badness()), cmp.Compare(a.ID, b.ID))
	})
	return scores
}

func (s Score) badness() float64 {
	if s.Byzantine {
		return 2 + s.Failed
	}
	return s.Failed
}

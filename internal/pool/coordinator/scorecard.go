package coordinator

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
)

// replaceAbove is the share of its attestations that an operator may fail in. A restart costs far less.
const replaceAbove = 0.1

// Scorecard ranks the pool's operators by their fellow members' word.
type Scorecard struct {
	Replace   string  `json:"replace,omitempty"` // the worst, if it is bad enough
	Operators []Score `json:"operators"`         // worst first
}

// Score is how an operator has done of late. Each figure is one that f+1 members of a committee bear out, so an honest one does.
type Score struct {
	ID        cluster.OperatorID `json:"id"`
	Name      string             `json:"name"`
	Seats     int                `json:"seats"`
	Witnessed int                `json:"seats_witnessed"` // those in which f+1 members had something to say of it
	Failed    float64            `json:"failed"`          // the share of attestations in which it was absent or late
	Lied      bool               `json:"lied"`
	Silent    bool               `json:"silent"` // it did not answer the pool
}

// hearsay is what one operator says of another.
type hearsay struct{ by, of cluster.OperatorID }

// Scorecard asks every member about those that it sits with.
func (p *Pool) Scorecard(ctx context.Context) Scorecard {
	var committees [][]cluster.OperatorID
	pairs := map[hearsay]bool{}
	for _, c := range p.Validators() {
		members := c.Members.IDs()
		committees = append(committees, members)
		for _, by := range members {
			for _, of := range members {
				if by != of {
					pairs[hearsay{by, of}] = true
				}
			}
		}
	}
	t := p.newTalk(ctx)
	defer t.end()
	said := make(map[hearsay]*keyapi.PeerStats, len(pairs))
	canvass(t, keyapi.ListPeerStats, slices.Collect(maps.Keys(pairs)), func(h hearsay, ask asker[cluster.OperatorID, keyapi.PeerStats]) {
		heard := new(keyapi.PeerStats)
		said[h] = heard
		ask(h.by, h.of, func(testimony keyapi.PeerStats, _ error) { *heard = testimony }) // silence accuses nobody
	})

	record := Scorecard{Operators: weigh(committees, said)}
	for i := range record.Operators {
		s := &record.Operators[i]
		s.Name, s.Silent = p.registry.Operators[s.ID].Name, !t.reachable(s.ID)
		if i == 0 && (s.Lied || s.Failed > replaceAbove) {
			record.Replace = s.Name
		}
	}
	return record
}

// weigh takes, for each seat, the (f+1)th worst word of the other members. The f liars that a committee can hold can
// neither raise that above an honest member's word, nor lower it below all of theirs. An operator's score is the mean of its seats'.
func weigh(committees [][]cluster.OperatorID, said map[hearsay]*keyapi.PeerStats) []Score {
	byID := map[cluster.OperatorID]Score{}
	for _, members := range committees {
		f := cluster.Tolerated(len(members))
		for _, of := range members {
			var shares []float64
			accusers := 0
			for _, by := range members {
				if t := said[hearsay{by, of}]; t != nil {
					if t.Duties > 0 {
						shares = append(shares, min(1, (float64(t.Absent)+float64(t.Late))/float64(t.Duties)))
					}
					if t.Lies > 0 {
						accusers++
					}
				}
			}
			s := byID[of]
			s.ID, s.Seats, s.Lied = of, s.Seats+1, s.Lied || accusers > f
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
	slices.SortFunc(scores, func(a, b Score) int { return cmp.Or(cmp.Compare(b.badness(), a.badness()), cmp.Compare(a.ID, b.ID)) })
	return scores
}

func (s Score) badness() float64 {
	if s.Lied {
		return 2 + s.Failed
	}
	return s.Failed
}

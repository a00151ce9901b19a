package survey

import (
	"cmp"
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/pool/calls"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// replaceAbove is the fraction of failed attestations above which the scorecard advises a replacement.
// A restart costs far less.
const replaceAbove = 0.1

// memberPair names the member that reports, and the member that is reported on.
type memberPair struct{ by, of cluster.OperatorID }

// Scorecard asks every member about the other members of its committees.
func Scorecard(conns *calls.Conns, committees [][]cluster.OperatorID) report.Scorecard {
	pairs := map[memberPair]bool{}
	for _, members := range committees {
		for _, by := range members {
			for _, of := range members {
				if by != of {
					pairs[memberPair{by, of}] = true
				}
			}
		}
	}
	said := make(map[memberPair]*keyapi.PeerStats, len(pairs))
	all := slices.Collect(maps.Keys(pairs))
	calls.Ask(conns, keyapi.ListPeerStats, all, func(pair memberPair, ask calls.Asker[cluster.OperatorID, keyapi.PeerStats]) {
		heard := new(keyapi.PeerStats)
		said[pair] = heard
		// an operator that does not answer accuses nobody
		ask(pair.by, pair.of, func(stats keyapi.PeerStats, _ error) { *heard = stats })
	})

	scorecard := report.Scorecard{Operators: scoreOperators(committees, said)}
	for i := range scorecard.Operators {
		s := &scorecard.Operators[i]
		s.Name = conns.Operators[s.ID].Name
		s.Silent = conns.Failure(s.ID) != nil
		if i == 0 && (s.Byzantine || s.Failed > replaceAbove) {
			scorecard.Replace = s.Name
		}
	}
	return scorecard
}

// scoreOperators scores each seat by the (f+1)th worst report of the other members. So f Byzantine members can neither
// make the score worse than every honest report, nor better than all of them. An operator's score is the mean over its
// seats.
func scoreOperators(committees [][]cluster.OperatorID, said map[memberPair]*keyapi.PeerStats) []report.Score {
	byID := map[cluster.OperatorID]report.Score{}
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
	scores := make([]report.Score, 0, len(byID))
	for _, s := range byID {
		s.Failed /= float64(max(1, s.Witnessed))
		scores = append(scores, s)
	}
	slices.SortFunc(scores, func(a, b report.Score) int {
		return cmp.Or(cmp.Compare(badness(b), badness(a)), cmp.Compare(a.ID, b.ID))
	})
	return scores
}

func badness(s report.Score) float64 {
	if s.Byzantine {
		return 2 + s.Failed
	}
	return s.Failed
}

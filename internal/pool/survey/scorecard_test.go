package survey

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// Operators 1 to f report what they like, and operator 1 is also absent and Byzantine. The honest ones see each other
// fail once in 100.
func TestByzantineMembersCanNeitherFrameNorShield(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := cluster.OperatorID(rapid.IntRange(1, 4).Draw(t, "f"))
		var members []cluster.OperatorID
		said := map[memberPair]*keyapi.PeerStats{}
		for by := cluster.OperatorID(1); by <= 3*f+1; by++ {
			members = append(members, by)
			for of := cluster.OperatorID(1); of <= 3*f+1; of++ {
				word := keyapi.PeerStats{Duties: 100, Late: 1}
				if by <= f {
					word = rapid.Make[keyapi.PeerStats]().Draw(t, "false report")
				} else if of == 1 {
					word = keyapi.PeerStats{Duties: 100, Absent: 50, Faults: 1}
				}
				if by != of {
					said[memberPair{by, of}] = &word
				}
			}
		}
		scores := scoreOperators([][]cluster.OperatorID{members, members}, said)
		if worst := scores[0]; worst != (report.Score{ID: 1, Seats: 2, Witnessed: 2, Failed: 0.5, Byzantine: true}) {
			t.Fatalf("the worst is %+v", worst)
		}
		for _, s := range scores {
			if s.ID > f && (s.Byzantine || s.Failed != 0.01) {
				t.Fatalf("an honest operator scores %+v", s)
			}
		}
	})
}

func TestAByzantineMemberThatIsTheOnlyWitnessCountsForNothing(t *testing.T) {
	said := map[memberPair]*keyapi.PeerStats{{1, 2}: {Duties: 9, Absent: 9, Faults: 9}, {3, 2}: {}, {4, 2}: {}}
	for _, s := range scoreOperators([][]cluster.OperatorID{{1, 2, 3, 4}}, said) {
		if badness(s) != 0 || s.Witnessed != 0 {
			t.Errorf("%+v", s)
		}
	}
}

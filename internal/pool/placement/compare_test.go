package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// TestCompare prints the figures of the journal's entry on labels and rebalancing.
func TestCompare(t *testing.T) {
	for _, shares := range [][]int{{0, 1, 2}, {0, 0, 0, 0, 0, 0, 1, 1, 1, 2}} {
		for seed := range 3 {
			ops := market(seeded(seed), 630, 600, 12)
			blind := slices.Clone(ops)
			for i := range ops {
				ops[i].Soft = map[string]string{"region": fmt.Sprint(shares[i%len(shares)])}
			}
			for name, used := range map[string][]Operator{"ignored": blind, "soft": ops} {
				began := time.Now()
				committees, err := ChooseCommittees(used[:600], mixed(40_000), seeded(seed))
				if err != nil {
					t.Fatal(err)
				}
				took := time.Since(began)
				seats := check(t, ops, mixed(40_000), committees)
				counted := slices.Clone(used)
				for i := range counted {
					counted[i].Seats = seats[i]
				}
				began = time.Now()
				moves := len(Rebalance(counted, committees, everybody, seeded(seed)))
				rebalanced := time.Since(began)
				afresh, _ := ChooseCommittees(used, mixed(40_000), seeded(seed))
				differ := 0
				for c := range afresh {
					if !slices.Equal(afresh[c], committees[c]) {
						differ++
					}
				}
				t.Log(len(shares), seed, name, took, slices.Min(seats[:600]), slices.Max(seats), Assess(ops, committees).One,
					"; moves", moves, rebalanced, "afresh", differ)
			}
		}
	}
}

package placement

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

// drawnMarket has a provider for each operator, an uneven region and client, and often a label that all share.
func drawnMarket(rng *rand.Rand) []Operator {
	ops := market(rng, 16+rng.IntN(17), 1000)
	abroad, rare, allOnLinux := rng.Float64()/2, rng.Float64()/2, rng.IntN(2) == 0
	for o := range ops {
		ops[o].Labels, ops[o].Soft, ops[o].Client = map[string]string{"provider": fmt.Sprint(o)}, map[string]string{"region": "eu"}, "prysm"
		if rng.Float64() < abroad {
			ops[o].Soft["region"] = []string{"us", "asia"}[rng.IntN(2)]
		}
		if rng.Float64() < rare {
			ops[o].Client = []string{"teku", "nimbus"}[rng.IntN(2)]
		}
		if allOnLinux {
			ops[o].Soft["os"] = "linux"
		}
	}
	return ops
}

// Each plan is held against two that heed less, so that what the operators themselves force is no finding.
func TestDrawnPlansKeepAllPromisesAtOnce(t *testing.T) {
	for seed := range 400 {
		rng := seeded(seed)
		p := &pool{T: t, rng: rng, ops: drawnMarket(rng)}
		sizes := [][]int{slices.Repeat([]int{4}, 40), mixed(40)}[rng.IntN(2)]
		ops := p.candidates(false)
		committees, uncoloured, err := ChooseInColours(ops, sizes, rng)
		if err != nil {
			t.Fatal(seed, err)
		}
		seats := check(t, ops, sizes, committees)

		noClients := slices.Clone(ops)
		for o := range noClients {
			noClients[o].Client = ""
		}
		blind, _, _ := ChooseInColours(noClients, sizes, rng)
		if most := 2*sum(sizes)/len(ops) + 1; slices.Max(seats) > most && slices.Max(check(t, ops, sizes, blind)) < most {
			t.Errorf("seed %d: for the clients' sake the loads are %v", seed, seats)
		}

		plain, _ := ChooseCommittees(ops, sizes, rng)
		anyway := exposedLabels(ops, plain)
		for label := range maps.Keys(exposedLabels(ops, committees)) {
			if !anyway[label] {
				t.Errorf("seed %d: for the colours' sake a threshold shares %s", seed, label)
			}
		}

		if p.committees = committees; uncoloured == nil && len(p.waves()) != 4 {
			t.Errorf("seed %d: the colours give way in silence", seed)
		}
	}
}

// exposedLabels uses none of the package's code.
func exposedLabels(ops []Operator, committees []ids) map[string]bool {
	exposed := map[string]bool{}
	for _, members := range committees {
		sharing := map[string]int{}
		for _, id := range members {
			for key, value := range ops[id-1].Soft {
				if sharing[key+"="+value]++; 3*sharing[key+"="+value] > 2*len(members) {
					exposed[key+"="+value] = true
				}
			}
		}
	}
	return exposed
}

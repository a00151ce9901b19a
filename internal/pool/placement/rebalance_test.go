package placement

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/core/cluster"
)

// inThreeRegions has n operators at 12 providers, which are hard, and in 3 regions, which are soft.
func inThreeRegions(n, capacity int) []Operator {
	ops := market(seeded(n), n, capacity, 12)
	for i := range ops {
		ops[i].Soft = map[string]string{"region": fmt.Sprint(i % 3)}
	}
	return ops
}

// checkRegions fails unless each committee is spread over three regions as thinly as can be.
func checkRegions(t *testing.T, ops []Operator, committees []ids) {
	t.Helper()
	for _, members := range committees {
		inRegion := map[string]int{}
		for _, id := range members {
			region := ops[id-1].Soft["region"]
			inRegion[region]++
			if inRegion[region] > (len(members)+2)/3 {
				t.Fatalf("too many of %v are in region %s", members, region)
			}
		}
	}
}

func everybody(cluster.OperatorID) bool { return true }

// rebalanced applies a rebalance to a copy of the committees, and fails if a second one finds more to do.
func rebalanced(
	t *testing.T, ops []Operator, committees []ids, mayGain func(cluster.OperatorID) bool,
) (after []ids, changed map[int]ids) {
	t.Helper()
	seated := func(committees []ids) []Operator {
		counted := slices.Clone(ops)
		for _, id := range slices.Concat(committees...) {
			counted[id-1].Seats++
		}
		return counted
	}
	changed = Rebalance(seated(committees), committees, mayGain, seeded(1))
	after = slices.Clone(committees)
	for c, members := range changed {
		after[c] = members
	}
	if again := Rebalance(seated(after), after, mayGain, seeded(2)); len(again) > 0 {
		t.Errorf("a second rebalance changes %d committees", len(again))
	}
	return after, changed
}

func TestAPoolInThreeRegionsIsPlannedAndRebalancedWithFewMoves(t *testing.T) {
	ops := inThreeRegions(126, 400)
	sizes := mixed(4000)
	committees, err := ChooseCommittees(ops[:120], sizes, seeded(1))
	if err != nil {
		t.Fatal(err)
	}
	check(t, ops, sizes, committees)
	checkRegions(t, ops, committees)

	after, changed := rebalanced(t, ops, committees, everybody)
	seats := check(t, ops, sizes, after)
	checkRegions(t, ops, after)
	if slices.Max(seats)-slices.Min(seats) > 1 {
		t.Errorf("the operators have from %d to %d seats", slices.Min(seats), slices.Max(seats))
	}
	if len(changed) != sum(seats[120:]) {
		t.Errorf("%d committees changed, to give the new operators %d seats", len(changed), sum(seats[120:]))
	}
}

func TestASoftLabelNeverFailsARequest(t *testing.T) {
	ops := operators(10, "a b c d e f g")
	for i := range ops {
		ops[i].Soft = map[string]string{"region": "eu", "client": fmt.Sprint(i / 5)}
	}
	ops[5].Capacity = 2
	committees, err := ChooseCommittees(ops, []int{4, 4, 4, 7}, seeded(1))
	if err != nil {
		t.Fatal(err)
	}
	check(t, ops, []int{4, 4, 4, 7}, committees)

	// Operators 4 and 5 have fewer seats, but would be the fourth with client 0.
	ops[5].Seats = 1
	ops[6].Capacity = 0
	members, err := Refit(ops, ids{1, 2, 3}, 4, nil, seeded(1))
	if err != nil || !slices.Equal(members, ids{1, 2, 3, 6}) {
		t.Errorf("got %v, %v", members, err)
	}
}

func TestARebalanceMendsLabelsAndCapacitiesAndSeatsNoBarredOperator(t *testing.T) {
	for seed := range 200 {
		rng := seeded(seed)
		ops := inThreeRegions(20+seed%20, 60)
		ops[1].Capacity = 1
		var committees []ids
		for range 30 {
			var members ids
			for _, o := range rng.Perm(10)[:4] {
				members = append(members, ops[o].ID)
			}
			committees = append(committees, slices.Sorted(slices.Values(members)))
		}
		const barred = 15
		after, _ := rebalanced(t, ops, committees, func(id cluster.OperatorID) bool { return id != barred })
		if seats := check(t, ops, slices.Repeat([]int{4}, 30), after); seats[barred-1] > 0 {
			t.Fatalf("seed %d: the barred operator has %d seats", seed, seats[barred-1])
		}
	}
}

func TestANamedCommitteeKeepsToTheHardLabelsAndCapacities(t *testing.T) {
	ops := operators(1, "a b c d a e")
	for _, c := range []struct {
		present, members ids
		want             string
	}{
		{nil, ids{1, 2, 3, 5}, "2 of the 4 members have the hard label provider=a"},
		{nil, ids{1, 2, 3, 3}, "named twice"},
		{nil, ids{1, 2, 3}, "3"},
		{nil, ids{1, 2, 3, 4}, "<nil>"},
		{nil, ids{1, 2, 3, 6}, "can take no new seat"},
		{ids{1, 2, 3, 4}, ids{1, 2, 3, 6}, "<nil>"},
	} {
		if got := fmt.Sprint(Take(ops, c.present, c.members)); !strings.Contains(got, c.want) {
			t.Errorf("%v: got %s, want %s", c.members, got, c.want)
		}
	}
}

func TestOnlyCausesOnMoreThanFMembersAreShown(t *testing.T) {
	causes := map[cluster.OperatorID][]string{1: {"a", "b", "b"}, 2: {"a", "c"}, 3: {"a"}, 5: {"c"}}
	got := SharedCauses(causes, []ids{{1, 2, 3, 4}, {1, 2, 4, 5}, {1, 2, 4, 5, 6, 7, 8}})
	want := []SharedCause{{"a", ids{1, 2, 3}, 2, 1}, {"c", ids{2, 5}, 1, 0}}
	if fmt.Sprintf("%#v", got) != fmt.Sprintf("%#v", want) {
		t.Errorf("got %#v", got)
	}
}

func BenchmarkRebalanceAfter30Join600(b *testing.B) {
	ops := inThreeRegions(630, 400)
	committees, err := ChooseCommittees(ops[:600], mixed(40_000), seeded(1))
	if err != nil {
		b.Fatal(err)
	}
	for _, id := range slices.Concat(committees...) {
		ops[id-1].Seats++
	}
	for b.Loop() {
		b.ReportMetric(float64(len(Rebalance(ops, committees, everybody, seeded(1)))), "moves")
	}
}

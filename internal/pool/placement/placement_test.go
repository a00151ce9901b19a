package placement

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/core/cluster"
)

type ids = []cluster.OperatorID

func seeded(seed int) *rand.Rand { return rand.New(rand.NewPCG(uint64(seed), 0)) }

// operators has one for each word, whose first letter is its provider and whose second, if any, its region.
func operators(capacity int, words string) (ops []Operator) {
	for i, word := range strings.Fields(words) {
		labels := map[string]string{"provider": word[:1]}
		if len(word) > 1 {
			labels["region"] = word[1:]
		}
		ops = append(ops, Operator{ID: cluster.OperatorID(i + 1), Capacity: capacity, Labels: labels})
	}
	return ops
}

// market has n operators, whose labels are drawn from so many values each.
func market(rng *rand.Rand, n, capacity int, values ...int) (ops []Operator) {
	for i := range n {
		labels := map[string]string{}
		for key, count := range values {
			labels[fmt.Sprint("label", key)] = fmt.Sprint(rng.IntN(count))
		}
		ops = append(ops, Operator{ID: cluster.OperatorID(i + 1), Capacity: capacity, Labels: labels})
	}
	return ops
}

func mixed(validators int) []int {
	return slices.Repeat([]int{4, 4, 4, 4, 7}, validators/5)
}

// check holds committees against the rules, with none of the package's code, and returns each operator's seats.
func check(t testing.TB, ops []Operator, sizes []int, committees []ids) []int {
	t.Helper()
	seats := make([]int, len(ops))
	for c, size := range sizes {
		if len(committees[c]) != size || len(slices.Compact(slices.Clone(committees[c]))) != size || !slices.IsSorted(committees[c]) {
			t.Fatalf("%v is no committee of %d", committees[c], size)
		}
		sharing := map[string]int{}
		for _, id := range committees[c] {
			o := ops[id-1]
			if seats[id-1]++; o.Seats+seats[id-1] > o.Capacity {
				t.Fatalf("operator %d is over its capacity", id)
			}
			for key, value := range o.Labels {
				if sharing[key+value]++; 3*sharing[key+value] >= size {
					t.Fatalf("too many of %v have %s=%s", committees[c], key, value)
				}
			}
		}
	}
	return seats
}

func TestAPoolIsSeatedEvenlyAndInVariedCompany(t *testing.T) {
	ops, sizes := market(seeded(1), 600, 400, 12, 8), mixed(40_000)
	committees, err := ChooseCommittees(ops, sizes, seeded(1))
	if err != nil {
		t.Fatal(err)
	}
	if seats := check(t, ops, sizes, committees); slices.Max(seats)-slices.Min(seats) > 2 {
		t.Errorf("operators have from %d to %d seats", slices.Min(seats), slices.Max(seats))
	}
	for i := range ops {
		ops[i].Labels = nil
	}
	if worst := Assess(ops, committees).Two; worst.Stopped > 15 {
		t.Errorf("two operators sit together too often: %v", worst)
	}
}

// planted returns operators with just the capacity for committees that were drawn at random.
func planted(rng *rand.Rand, n int, sizes []int, values ...int) []Operator {
	ops := market(rng, n, 0, values...)
	r := newRoster(ops)
	for _, size := range sizes {
		// The early operators are drawn more often, so that capacities differ widely.
		order := rng.Perm(n)
		slices.Sort(order[:rng.IntN(min(n, 40))])
		for _, o := range r.complete(nil, size, order, rng) {
			ops[o].Capacity++
		}
	}
	return ops
}

func TestWithOneLabelTheLastSeatIsFilled(t *testing.T) {
	for seed := range 200 {
		sizes := mixed(50)
		ops := planted(seeded(seed), 25, sizes, 8)
		committees, err := ChooseCommittees(ops, sizes, seeded(seed))
		if err != nil {
			t.Fatal(seed, err)
		}
		check(t, ops, sizes, committees)
	}
}

func TestNoAnswerBreaksTheRules(t *testing.T) {
	seated := 0
	for seed := range 300 {
		rng, sizes := seeded(seed), mixed(20)
		ops := market(rng, 20, 0, 8, 7, 9)
		for i := range ops {
			ops[i].Capacity, ops[i].Seats = rng.IntN(20), rng.IntN(4)
		}
		if committees, err := ChooseCommittees(ops, sizes, rng); err == nil {
			check(t, ops, sizes, committees)
			seated++
		}
	}
	if seated < 100 {
		t.Errorf("only %d were seated", seated)
	}
}

func TestTheImpossibleIsExplained(t *testing.T) {
	scarce := operators(10, "a a b b c c d")
	scarce[6].Capacity = 2
	for want, c := range map[string]struct {
		ops   []Operator
		sizes []int
	}{
		"size of a committee":                {operators(9, "a b c d e"), []int{5}},
		"the 3 operators with room":          {operators(9, "a b c"), []int{4}},
		"12 seats are needed":                {operators(2, "a b c d e"), []int{4, 4, 4}},
		"provider is not a":                  {operators(9, "a A b c"), []int{4}},
		"only 11 can be used":                {scarce, []int{4, 4, 4}},
		"of which at most 1 share a label":   {operators(9, "aw ax ay bz cz dz"), []int{4}},
		"both the labels and the capacities": {operators(1, "aw bx cy dz aw ax ay bz cz dz"), []int{4, 4}},
	} {
		if _, err := ChooseCommittees(c.ops, c.sizes, seeded(1)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestRefit(t *testing.T) {
	for name, c := range map[string]struct {
		words           string
		keep, preferred ids
		size            int
		want            ids
	}{
		"replace":              {"a b c a d", ids{1, 2, 3}, nil, 4, ids{1, 2, 3, 5}},
		"by the preferred":     {"a b c d e f g", ids{1, 2, 3}, ids{6}, 4, ids{1, 2, 3, 6}},
		"unless it may not":    {"a b c a d", ids{1, 2, 3}, ids{4}, 4, ids{1, 2, 3, 5}},
		"kept despite a label": {"a a b a c", ids{1, 2, 3}, nil, 4, ids{1, 2, 3, 5}},
		"grow":                 {"a b c d a b c", ids{1, 2, 3, 4}, nil, 7, ids{1, 2, 3, 4, 5, 6, 7}},
		"shrink":               {"a a b b c c d e", ids{1, 2, 3, 4, 5, 6, 7}, ids{2, 4, 6}, 4, ids{2, 4, 6, 7}},
		"nobody fits":          {"a b c a", ids{1, 2, 3}, nil, 4, nil},
		"unknown member":       {"a b c d", ids{1, 2, 9}, nil, 4, nil},
	} {
		for seed := range 10 {
			ops := operators(1, c.words)
			got, err := Refit(ops, c.keep, c.size, c.preferred, seeded(seed))
			if !slices.Equal(got, c.want) || (err == nil) != (c.want != nil) {
				t.Fatalf("%s: got %v, %v", name, got, err)
			}
			for _, o := range ops {
				if joined := slices.Contains(got, o.ID) && !slices.Contains(c.keep, o.ID); joined != (o.Seats == 1) {
					t.Fatalf("%s: operator %d has %d seats", name, o.ID, o.Seats)
				}
			}
		}
	}
	full := operators(1, "a b c d")
	full[3].Seats = 1
	if got, err := Refit(full, ids{1, 2, 3}, 4, ids{4}, seeded(1)); err == nil {
		t.Errorf("%v has a member with no room", got)
	}
}

func TestRefitSaysWhatIsLacking(t *testing.T) {
	for words, want := range map[string]string{"a b c": "lacks 1 of its members", "a b c a": "starting from [alice 2 3], no 4 operators"} {
		ops := operators(1, words)
		ops[0].Name = "alice"
		if _, err := Refit(ops, ids{1, 2, 3}, 4, nil, seeded(1)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestAssess(t *testing.T) {
	ops := operators(9, "a a b c d ex")
	ops[0].Seats = 5
	report := Assess(ops, []ids{{1, 2, 3, 4}, {1, 3, 4, 5}, {2, 3, 5, 6}, {1, 2, 5, 6}})
	if want := (Failure{[]string{"provider=a"}, 4, 2, 0}); !reflect.DeepEqual(report.One, want) {
		t.Errorf("one: %v", report.One)
	}
	if want := (Failure{[]string{"provider=a", "provider=b"}, 4, 4, 1}); !reflect.DeepEqual(report.Two, want) {
		t.Errorf("two: %v", report.Two)
	}
	for _, line := range []string{"1         8      9         provider=a\n", "5 operators give no region"} {
		if !strings.Contains(report.String(), line) || ops[0].Seats != 5 {
			t.Errorf("no %q in\n%v", line, report)
		}
	}
}

func TestAnEmptyOperatorGetsAPartOfOneRequest(t *testing.T) {
	for operators, want := range map[int]int{8: 765, 160: 52} {
		ops, sizes := market(seeded(1), operators, 5000), slices.Repeat([]int{4}, 1020)
		for i := range ops[1:] {
			ops[1+i].Seats = 2000
		}
		committees, err := ChooseCommittees(ops, sizes, seeded(1))
		if err != nil {
			t.Fatal(err)
		}
		if seats := check(t, ops, sizes, committees); seats[0] != want || slices.Max(seats[1:])-slices.Min(seats[1:]) > 1 {
			t.Errorf("of %d operators, the empty one must get %d seats, and the others even shares: %v", operators, want, seats)
		}
	}
}

func TestAnEmptyOperatorGetsAPartOfManySmallRequests(t *testing.T) {
	for operators, want := range map[int]int{8: 765, 160: 51} {
		ops, rng := market(seeded(1), operators, 5000), seeded(1)
		for i := range ops[1:] {
			ops[1+i].Seats = 2000
		}
		for range 1020 {
			committees, err := ChooseCommittees(ops, []int{4}, rng)
			if err != nil {
				t.Fatal(err)
			}
			for i := range ops {
				if slices.Contains(committees[0], ops[i].ID) {
					ops[i].Seats++
				}
			}
		}
		if got := ops[0].Seats; got < want*9/10-15 || got > want*11/10+15 {
			t.Errorf("of %d operators, the empty one must get about %d seats, and has %d", operators, want, got)
		}
	}
}

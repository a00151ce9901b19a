package placement

import (
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"
)

// withoutMoves takes operators with room at random or by least load, and never moves a seat.
func withoutMoves(random bool) func([]Operator, []int, *rand.Rand) ([]ids, error) {
	return func(ops []Operator, sizes []int, rng *rand.Rand) (committees []ids, err error) {
		r := newRoster(slices.Clone(ops))
		queue := r.byRank(rng)
		for _, size := range sizes {
			if random {
				rng.Shuffle(len(queue), func(i, j int) { queue[i], queue[j] = queue[j], queue[i] })
			}
			queue = slices.DeleteFunc(queue, func(o int) bool { return r.ops[o].room() == 0 })
			members := r.complete(nil, size, queue, rng)
			if members == nil {
				return committees, errors.New("stuck")
			}
			for _, o := range members {
				if r.ops[o].Seats++; !random {
					r.requeue(queue, o, rng)
				}
			}
			committees = append(committees, r.ids(members))
		}
		return committees, nil
	}
}

func TestCompare(t *testing.T) {
	if os.Getenv("COMPARE") == "" {
		t.Skip("set COMPARE to measure the three methods")
	}
	sizes := mixed(40_000)
	for name, draw := range map[string]func(*rand.Rand) []Operator{
		"roomy": func(rng *rand.Rand) []Operator { return market(rng, 600, 400, 12, 8) },
		"half at one provider": func(rng *rand.Rand) []Operator {
			ops := market(rng, 600, 1000, 12, 8)
			for _, o := range ops[:300] {
				o.Labels["label0"] = "big"
			}
			return ops
		},
		"exact": func(rng *rand.Rand) []Operator { return planted(rng, 600, sizes, 12, 8) },
	} {
		for seed := range 3 {
			ops := draw(seeded(seed))
			for i, method := range []func([]Operator, []int, *rand.Rand) ([]ids, error){withoutMoves(true), withoutMoves(false), Seat} {
				start := time.Now()
				committees, err := method(ops, sizes, seeded(seed))
				took := time.Since(start)
				seats := check(t, ops, sizes[:len(committees)], committees)
				start = time.Now()
				report := Assess(ops, committees)
				t.Log(name, []string{"random", "least", "moves"}[i], len(committees), slices.Min(seats), slices.Max(seats), took.Round(time.Millisecond), "assess", time.Since(start).Round(time.Millisecond), report.Two.Stopped, err)
			}
		}
	}
}

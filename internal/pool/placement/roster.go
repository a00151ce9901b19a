package placement

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/splitkey/splitkey/internal/core/cluster"
)

// With three labels, finding even one committee is NP-hard, so the search gives up at some point.
const (
	searchSteps = 20_000
	searches    = 100
)

// label is what some operators have in common, such as provider=acme.
type label struct{ key, value string }

func (l label) String() string { return l.key + "=" + l.value }

// roster numbers the operators, by their place in ops, and their labels.
type roster struct {
	ops    []Operator
	labels []label
	has    [][]int // each operator's labels
}

func newRoster(ops []Operator) *roster {
	r := &roster{ops: ops, has: make([][]int, len(ops))}
	numbers := map[label]int{}
	for i, o := range ops {
		for _, key := range slices.Sorted(maps.Keys(o.Labels)) {
			l := label{strings.ToLower(key), strings.ToLower(o.Labels[key])}
			if _, known := numbers[l]; !known {
				numbers[l] = len(r.labels)
				r.labels = append(r.labels, l)
			}
			r.has[i] = append(r.has[i], numbers[l])
		}
	}
	return r
}

// keys returns the names of the labels in use.
func (r *roster) keys() (keys []string) {
	for _, l := range r.labels {
		keys = append(keys, l.key)
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// value returns an operator's label of that name, if it has one.
func (r *roster) value(o int, key string) (string, bool) {
	for _, l := range r.has[o] {
		if r.labels[l].key == key {
			return r.labels[l].value, true
		}
	}
	return "", false
}

func (r *roster) ids(members []int) []cluster.OperatorID {
	ids := make([]cluster.OperatorID, len(members))
	for k, o := range members {
		ids[k] = r.ops[o].ID
	}
	slices.Sort(ids)
	return ids
}

// admits reports whether an operator may join these members in a committee of that size.
func (r *roster) admits(members []int, size, o int) bool {
	for _, l := range r.has[o] {
		sharing := 1
		for _, m := range members {
			if slices.Contains(r.has[m], l) {
				sharing++
			}
		}
		if sharing > cluster.Tolerated(size) {
			return false
		}
	}
	return !slices.Contains(members, o)
}

// complete fills a committee from the earliest candidates that will do, or failing that from any. It returns nil if it finds none.
func (r *roster) complete(members []int, size int, candidates []int, rng *rand.Rand) []int {
	for range searches {
		steps := searchSteps
		if found := r.search(slices.Grow(slices.Clone(members), size), size, candidates, &steps); found != nil || steps > 0 {
			return found
		}
		candidates = slices.Clone(candidates)
		rng.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	}
	return nil
}

// search backtracks, and takes one of the steps for each candidate that it looks at.
func (r *roster) search(members []int, size int, candidates []int, steps *int) []int {
	if len(members) == size {
		return members
	}
	var failed []int // whoever has the same labels would fail too
	for i, o := range candidates {
		*steps--
		if *steps <= 0 {
			break
		}
		if !r.admits(members, size, o) || slices.ContainsFunc(failed, func(f int) bool { return slices.Equal(r.has[f], r.has[o]) }) {
			continue
		}
		if found := r.search(append(members, o), size, candidates[i+1:], steps); found != nil {
			return found
		}
		failed = append(failed, o)
	}
	return nil
}

// checkFeasible detects most requests that cannot be met, by counting alone, and says why.
func (r *roster) checkFeasible(sizes []int) error {
	for _, size := range slices.Compact(slices.Sorted(slices.Values(sizes))) {
		if err := cluster.CheckSize(size); err != nil {
			return fmt.Errorf("a committee asked for: %w", err)
		}
		if err := r.haveSeats([]int{size}); err != nil {
			return fmt.Errorf("a committee of %d: %w", size, err)
		}
	}
	if err := r.haveSeats(sizes); err != nil {
		return fmt.Errorf("%d validators: %w", len(sizes), err)
	}
	return nil
}

// haveSeats counts the free seats, and for each label those that can be used if no value may have more than f of a committee.
func (r *roster) haveSeats(sizes []int) error {
	needed, mostForALabel, free := 0, 0, 0
	for _, size := range sizes {
		needed, mostForALabel = needed+size, mostForALabel+cluster.Tolerated(size)
	}
	usableSeats := func(o int) int { return min(r.ops[o].freeSeats(), len(sizes)) }
	for o := range r.ops {
		free += usableSeats(o)
	}
	if free < needed {
		return fmt.Errorf("%d seats are needed, and the %d operators with room can take only %d: add operators or capacity", needed, len(r.ops), free)
	}
	for _, key := range r.keys() {
		offered := map[string]int{}
		for o := range r.ops {
			if value, ok := r.value(o, key); ok {
				offered[value] += usableSeats(o)
			}
		}
		usable, plenty := free, []string{}
		for _, value := range slices.Sorted(maps.Keys(offered)) {
			if offered[value] > mostForALabel {
				usable, plenty = usable-offered[value]+mostForALabel, append(plenty, value)
			}
		}
		if usable < needed {
			return fmt.Errorf("%d seats are needed, and since no %s may hold a third of a committee only %d can be used: add operators whose %[2]s is not %[4]s",
				needed, key, usable, strings.Join(plenty, " or "))
		}
	}
	return nil
}

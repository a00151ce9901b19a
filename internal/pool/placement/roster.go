package placement

import (
	"cmp"
	"fmt"
	"maps"
	"math"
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
	// slack has the key of each soft label, with how many members beyond f may share one value.
	slack map[string]int
	// colours has each operator's colour as a bit, or 0 if that is free. It is nil while colours do not count.
	colours []int8
}

// Numbered returns a list whose labels need not be numbered again for each committee. They must not change any more.
func Numbered(ops []Operator) []Operator {
	if len(ops) > 0 {
		ops[0].numbered = newRoster(ops)
	}
	return ops
}

func newRoster(ops []Operator) *roster {
	if len(ops) > 0 {
		if known := ops[0].numbered; known != nil && &known.ops[0] == &ops[0] && len(known.ops) == len(ops) {
			return &roster{ops: ops, labels: known.labels, has: known.has, slack: maps.Clone(known.slack)}
		}
	}
	r := &roster{ops: ops, has: make([][]int, len(ops)), slack: map[string]int{}}
	numbers := map[label]int{}
	for i, o := range ops {
		labels := o.allLabels()
		if o.Client != "" {
			labels, r.slack[ClientKey] = append(labels, label{ClientKey, o.Client}), 0
		}
		for _, l := range labels {
			if _, known := numbers[l]; !known {
				numbers[l] = len(r.labels)
				r.labels = append(r.labels, l)
			}
			r.has[i] = append(r.has[i], numbers[l])
		}
		for key := range o.Soft {
			r.slack[strings.ToLower(key)] = 0
		}
	}
	return r
}

// allLabels returns the hard and the soft labels in lower case, sorted.
func (o Operator) allLabels() []label {
	all := make([]label, 0, len(o.Labels)+len(o.Soft))
	for _, labels := range []map[string]string{o.Labels, o.Soft} {
		for key, value := range labels {
			all = append(all, label{strings.ToLower(key), strings.ToLower(value)})
		}
	}
	slices.SortFunc(all, func(a, b label) int {
		return cmp.Or(cmp.Compare(a.key, b.key), cmp.Compare(a.value, b.value))
	})
	return slices.Compact(all)
}

// mostSharing returns how many members of a committee may have one value of a label.
func (r *roster) mostSharing(key string, size int) int { return cluster.Tolerated(size) + r.slack[key] }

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
		others := r.sharing(members, l)
		if others >= cluster.Tolerated(size) && others >= r.mostSharing(r.labels[l].key, size) {
			return false
		}
	}
	return !slices.Contains(members, o) && r.colour(o)&r.fullColours(members, size) == 0
}

// sharing counts the members that have a label.
func (r *roster) sharing(members []int, l int) (count int) {
	for _, m := range members {
		if slices.Contains(r.has[m], l) {
			count++
		}
	}
	return count
}

// complete fills a committee from the earliest candidates that will do, or failing that from any. It returns nil if it finds none.
func (r *roster) complete(members []int, size int, candidates []int, rng *rand.Rand) []int {
	for range searches {
		steps := searchSteps
		found := r.search(slices.Grow(slices.Clone(members), size), size, candidates, &steps)
		if found != nil || steps > 0 {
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
	full, fullColours := r.fullLabels(members, size), r.fullColours(members, size)
	isFull := func(l int) bool { return slices.Contains(full, l) }
	for i, o := range candidates {
		*steps--
		if *steps <= 0 {
			break
		}
		if r.colour(o)&fullColours != 0 || slices.ContainsFunc(r.has[o], isFull) || slices.Contains(members, o) ||
			slices.ContainsFunc(failed, func(f int) bool { return r.colour(f) == r.colour(o) && slices.Equal(r.has[f], r.has[o]) }) {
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

// haveSeats counts the free seats, and for each hard label those that can be used.
func (r *roster) haveSeats(sizes []int) error {
	needed := sum(sizes)
	free, _ := r.usableSeats("", sizes)
	if free < needed {
		return fmt.Errorf("%d seats are needed, and the %d operators with room can take only %d: "+
			"add operators or capacity", needed, len(r.ops), free)
	}
	for _, key := range r.keys() {
		usable, plenty := r.usableSeats(key, sizes)
		if usable < needed && !r.isSoft(key) {
			return fmt.Errorf("%d seats are needed, "+
				"and since no %s may hold a third of a committee only %d can be used: "+
				"add operators whose %[2]s is not %[4]s, %s",
				needed, key, usable, strings.Join(plenty, " or "), orSoften)
		}
	}
	return nil
}

// usableSeats counts the free seats that these committees can use within one label's limit.
// It also returns the label's values that offer more seats than that.
func (r *roster) usableSeats(key string, sizes []int) (usable int, plenty []string) {
	mostForAValue := 0
	for _, size := range sizes {
		mostForAValue += r.mostSharing(key, size)
	}
	offered, mostLoad := map[string]int{}, math.MaxInt
	if key == ClientKey {
		mostLoad = r.mostLoadForAClient(sum(sizes))
	}
	for o := range r.ops {
		seats := min(r.ops[o].freeSeats(), len(sizes), max(0, mostLoad-r.ops[o].Seats))
		usable += seats
		if value, ok := r.value(o, key); ok {
			offered[value] += seats
		}
	}
	for _, value := range slices.Sorted(maps.Keys(offered)) {
		if offered[value] > mostForAValue {
			usable -= offered[value] - mostForAValue
			plenty = append(plenty, value)
		}
	}
	return usable, plenty
}

func sum(numbers []int) (total int) {
	for _, n := range numbers {
		total += n
	}
	return total
}

// places returns each operator's place in ops.
func (r *roster) places() map[cluster.OperatorID]int {
	places := make(map[cluster.OperatorID]int, len(r.ops))
	for o := range r.ops {
		places[r.ops[o].ID] = o
	}
	return places
}

// fullLabels returns those that no further member of a committee may have.
func (r *roster) fullLabels(members []int, size int) (full []int) {
	for _, m := range members {
		for _, l := range r.has[m] {
			if r.sharing(members, l) >= r.mostSharing(r.labels[l].key, size) {
				full = append(full, l)
			}
		}
	}
	return full
}

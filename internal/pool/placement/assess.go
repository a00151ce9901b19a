package placement

import (
	"cmp"
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/splitkey/splitkey/internal/core/cluster"
)

// Assessment is how well some committees are spread.
type Assessment struct {
	Validators int
	Load       []Operator     // by name, with the committees' seats counted
	Unlabelled map[string]int // for each label, how many operators do not give it
	Shared     []SharedCause  // the labels that more than f members of a committee have
	One, Two   Failure        // the worst of one cause, and of two at once
}

// Failure is what happens if all operators with some labels, or some single operators, fail together.
type Failure struct {
	Causes  []string
	Touched int // validators that lose a member
	Stopped int // validators that lose more than f members, and cannot sign. If those members were Byzantine, the validators could be slashed.
	Exposed int // validators that lose a threshold of members, which together hold the key
}

// add counts, or with a weight of -1 discounts, a committee that loses the members whose bits are set.
func (f *Failure) add(weight, size int, members uint) {
	lost := bits.OnesCount(members)
	f.Touched += weight
	if lost > cluster.Tolerated(size) {
		f.Stopped += weight
	}
	if lost > 2*cluster.Tolerated(size) {
		f.Exposed += weight
	}
}

func (f Failure) plus(g Failure) Failure {
	return Failure{Touched: f.Touched + g.Touched, Stopped: f.Stopped + g.Stopped, Exposed: f.Exposed + g.Exposed}
}

func (f Failure) worseThan(g Failure) bool {
	return cmp.Or(f.Exposed-g.Exposed, f.Stopped-g.Stopped, f.Touched-g.Touched) > 0
}

// Assess reports on committees whose seats are not yet counted in ops. Members that are not in ops are passed over.
func Assess(ops []Operator, committees [][]cluster.OperatorID) Assessment {
	r := newRoster(slices.SortedFunc(slices.Values(ops), func(a, b Operator) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.ID, b.ID))
	}))
	report := Assessment{Validators: len(committees), Load: r.ops, Unlabelled: map[string]int{}}
	var causes []string // the labels, then the operators
	for _, l := range r.labels {
		causes = append(causes, l.String())
	}
	places, keys := map[cluster.OperatorID]int{}, r.keys()
	for i, o := range r.ops {
		places[o.ID], causes = i, append(causes, fmt.Sprint("operator ", o))
		for _, key := range keys {
			if _, ok := r.value(i, key); !ok {
				report.Unlabelled[key]++
			}
		}
	}

	harm := damage{alone: make([]Failure, len(causes)), overlap: map[[2]int]Failure{}}
	for _, members := range committees {
		hit := map[int]uint{}
		for k, id := range members {
			if o, known := places[id]; known {
				r.ops[o].Seats++
				hit[len(r.labels)+o] |= 1 << k
				for _, l := range r.has[o] {
					hit[l] |= 1 << k
				}
			}
		}
		harm.add(len(members), hit)
	}
	report.Shared = SharedCauses(Causes(ops), committees)
	report.One, report.Two = harm.worst(causes)
	return report
}

// damage is what each cause does, by its number. Two causes do the sum of what each does, except in the committees that both touch.
type damage struct {
	alone   []Failure
	overlap map[[2]int]Failure // what to add to that sum
}

// add counts a committee, given as bits the members that each cause would take from it.
func (d damage) add(size int, hit map[int]uint) {
	present := slices.Sorted(maps.Keys(hit))
	for i, a := range present {
		d.alone[a].add(1, size, hit[a])
		for _, b := range present[i+1:] {
			both := d.overlap[[2]int{a, b}]
			both.add(1, size, hit[a]|hit[b])
			both.add(-1, size, hit[a])
			both.add(-1, size, hit[b])
			d.overlap[[2]int{a, b}] = both
		}
	}
}

// worst returns the worst that one cause does, and that two do.
func (d damage) worst(causes []string) (one, two Failure) {
	for a := range causes {
		if d.alone[a].worseThan(one) {
			one = d.alone[a]
			one.Causes = []string{causes[a]}
		}
		for b := a + 1; b < len(causes); b++ {
			if both := d.alone[a].plus(d.alone[b]).plus(d.overlap[[2]int{a, b}]); both.worseThan(two) {
				two = both
				two.Causes = []string{causes[a], causes[b]}
			}
		}
	}
	return one, two
}

func (f Failure) String() string {
	return fmt.Sprintf("%s: %d validators lose a member, %d stop, and %d have a threshold of their shares there",
		strings.Join(f.Causes, " and "), f.Touched, f.Stopped, f.Exposed)
}

// String is a table of the load, and then the worst failures.
func (r Assessment) String() string {
	var b strings.Builder
	table := tabwriter.NewWriter(&b, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "operator\tseats\tcapacity\tlabels")
	for _, o := range r.Load {
		var labels []string
		for _, l := range o.allLabels() {
			labels = append(labels, l.String())
		}
		fmt.Fprintf(table, "%v\t%d\t%d\t%s\n", o, o.Seats, o.Capacity, strings.Join(labels, " "))
	}
	_ = table.Flush() // a Builder never fails
	if r.Validators > 0 {
		fmt.Fprintf(&b, "\nOf %d validators on %d operators:\n", r.Validators, len(r.Load))
		fmt.Fprintf(&b, "  the worst single failure is %v\n  the worst double failure is %v\n", r.One, r.Two)
	}
	for _, shared := range r.Shared {
		fmt.Fprintf(&b, "  %v\n", shared)
	}
	for _, key := range slices.Sorted(maps.Keys(r.Unlabelled)) {
		fmt.Fprintf(&b, "  %d operators give no %s, and are taken to share it with nobody\n", r.Unlabelled[key], key)
	}
	return b.String()
}

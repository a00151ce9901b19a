package placement

import (
	"cmp"
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/core/cluster"
)

// Assessment is how well some committees are spread.
type Assessment struct {
	Validators int            `json:"validators"`
	Load       []Operator     `json:"load"`           // by name, with the committees' seats counted
	Unlabelled map[string]int `json:"unlabelled"`     // for each label, how many operators do not give it
	Shared     []SharedCause  `json:"shared"`         // the labels that more than f members of a committee have
	One        Failure        `json:"worst_of_one"`   // cause
	Two        Failure        `json:"worst_of_two"`   // causes at once
	Clients    []Failure      `json:"client_outages"` // the worst first; none unless the operators were asked
	Colours    *Colouring     `json:"colours,omitempty"`
}

// Failure is what happens if all operators with some labels, or some single operators, fail together.
type Failure struct {
	Causes  []string `json:"causes"`
	Touched int      `json:"touched"` // validators that lose a member
	Stopped int      `json:"stopped"` // validators that lose more than f members, and cannot sign. If those members were Byzantine, the validators could be slashed.
	Exposed int      `json:"exposed"` // validators that lose a threshold of members, which together hold the key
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

// usualLabels is how many labels an operator has at most, as a rule.
const usualLabels = 4

// Assess reports on committees whose seats are not yet counted in ops. Members that are not in ops are passed over.
func Assess(ops []Operator, committees [][]cluster.OperatorID) Assessment {
	r := newRoster(slices.SortedFunc(slices.Values(ops), func(a, b Operator) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.ID, b.ID))
	}))
	report := Assessment{Validators: len(committees), Load: r.ops, Unlabelled: map[string]int{}, Clients: []Failure{}}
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

	harm := damage{alone: make([]Failure, len(causes)), touched: make([][]int32, len(causes))}
	seats := 0
	for _, members := range committees {
		seats += len(members)
	}
	harm.committees, harm.hits = make([]hitList, 0, len(committees)), make([]hit, 0, seats*(1+min(len(keys), usualLabels)))
	for _, members := range committees {
		harm.begin(len(members))
		for k, id := range members {
			if o, known := places[id]; known {
				r.ops[o].Seats++
				harm.add(len(r.labels)+o, k)
				for _, l := range r.has[o] {
					harm.add(l, k)
				}
			}
		}
	}
	report.Shared = SharedCauses(Causes(ops), committees)
	report.One, report.Two = harm.worst(causes)
	for cause, l := range r.labels {
		if l.key == ClientKey {
			report.Clients = append(report.Clients, harm.alone[cause])
		}
	}
	slices.SortFunc(report.Clients, func(a, b Failure) int {
		return cmp.Or(b.Stopped-a.Stopped, b.Touched-a.Touched, cmp.Compare(a.Causes[0], b.Causes[0]))
	})
	return report
}

// damage is what each cause does, by its number. Two causes do the sum of what each does, except in the committees that both touch.
type damage struct {
	alone      []Failure
	touched    [][]int32 // the committees of each cause
	committees []hitList
	hits       []hit
}

// hitList says where a committee's hits lie.
type hitList struct{ size, from, to int32 }

// hit has as bits the members that a cause would take from a committee.
type hit struct {
	cause   int32
	members uint32
}

// begin goes on to the next committee.
func (d *damage) begin(size int) {
	d.committees = append(d.committees, hitList{int32(size), int32(len(d.hits)), int32(len(d.hits))})
}

// add notes that the member at a place of that committee has a cause.
func (d *damage) add(cause, place int) {
	last := len(d.committees) - 1
	for i := d.committees[last].from; i < d.committees[last].to; i++ {
		if int(d.hits[i].cause) == cause {
			d.hits[i].members |= 1 << place
			return
		}
	}
	d.hits, d.touched[cause] = append(d.hits, hit{int32(cause), 1 << place}), append(d.touched[cause], int32(last))
	d.committees[last].to++
}

// eachOf calls do for each committee that a cause touches, with the members that it takes.
func (d *damage) eachOf(cause int, do func(size int, members uint, all []hit)) {
	for _, number := range d.touched[cause] {
		c := d.committees[number]
		all := d.hits[c.from:c.to]
		do(int(c.size), uint(all[slices.IndexFunc(all, func(h hit) bool { return int(h.cause) == cause })].members), all)
	}
}

func isClient(cause string) bool { return strings.HasPrefix(cause, ClientKey+"=") }

// worst returns the worst that one cause does, and that two do. It leaves out the clients, which hold no share.
func (d *damage) worst(causes []string) (one, two Failure) {
	fanout.Cores(len(causes), func(a int) {
		alone := Failure{Causes: causes[a : a+1 : a+1]}
		d.eachOf(a, func(size int, members uint, _ []hit) { alone.add(1, size, members) })
		d.alone[a] = alone
	})
	pairs := make([]Failure, len(causes))
	fanout.Cores(len(causes), func(a int) {
		if !isClient(causes[a]) {
			pairs[a] = d.worstWith(a, causes)
		}
	})
	for a := range causes {
		if d.alone[a].worseThan(one) && !isClient(causes[a]) {
			one = d.alone[a]
		}
		if pairs[a].worseThan(two) {
			two = pairs[a]
		}
	}
	return one, two
}

// worstWith returns the worst that a cause does together with a later one.
func (d *damage) worstWith(a int, causes []string) (worst Failure) {
	overlap := make([]Failure, len(causes)) // what to add to the sum
	d.eachOf(a, func(size int, members uint, all []hit) {
		for _, b := range all {
			if int(b.cause) > a {
				overlap[b.cause].add(1, size, members|uint(b.members))
				overlap[b.cause].add(-1, size, members)
				overlap[b.cause].add(-1, size, uint(b.members))
			}
		}
	})
	for b := a + 1; b < len(causes); b++ {
		if both := d.alone[a].plus(d.alone[b]).plus(overlap[b]); both.worseThan(worst) && !isClient(causes[b]) {
			worst = both
			worst.Causes = []string{causes[a], causes[b]}
		}
	}
	return worst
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
		if o.Colour != "" {
			labels = append(labels, "("+string(o.Colour)+")")
		}
		fmt.Fprintf(table, "%v\t%d\t%d\t%s\n", o, o.Seats, o.Capacity, strings.Join(labels, " "))
	}
	_ = table.Flush() // a Builder never fails
	if r.Validators > 0 {
		fmt.Fprintf(&b, "\nOf %d validators on %d operators:\n", r.Validators, len(r.Load))
		fmt.Fprintf(&b, "  the worst single failure is %v\n  the worst double failure is %v\n", r.One, r.Two)
	}
	for _, outage := range r.Clients {
		fmt.Fprintf(&b, "  an outage of %s would stop %d, and in %d a threshold follows that client\n",
			strings.TrimPrefix(outage.Causes[0], ClientKey+"="), outage.Stopped, outage.Exposed)
	}
	if r.Validators > 0 && r.Colours != nil {
		fmt.Fprintf(&b, "  %v\n", r.Colours)
	}
	for _, shared := range r.Shared {
		fmt.Fprintf(&b, "  %v\n", shared)
	}
	for _, key := range slices.Sorted(maps.Keys(r.Unlabelled)) {
		lack := "give no " + key + ", and are taken to share it with nobody"
		if key == ClientKey {
			lack = "have nodes of several clients, or have named none, and are taken to outlast any one's outage"
		}
		fmt.Fprintf(&b, "  %d operators %s\n", r.Unlabelled[key], lack)
	}
	return b.String()
}

package placement

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sort"

	"github.com/splitkey/splitkey/internal/core/cluster"
)

// No committee has more than f members of one colour, so all operators of a colour can stop together.
//
// Colours are stored nowhere. They follow from the order of admission and from the committees, so every copy of a pool
// finds the same, and an operator with no seat can take the colour that is needed: journal/decisions/colours.md.

// Colour is one of four, or the zero value for none.
type Colour string

var palette = []Colour{"red", "green", "blue", "yellow"}

// FewestForColours is how many operators a pool needs. With fewer, those of a small colour would sit in most committees.
const FewestForColours = 16

// ColourAt returns the colour of the operator that was admitted at some place, unless its seats speak for another.
func ColourAt(place int) Colour { return palette[place%len(palette)] }

// Colouring says how well some committees keep to the colours.
type Colouring struct {
	TooFew bool `json:"too_few_operators"`
	// Kept says that new seats keep to the colours, because most committees do.
	Kept bool `json:"kept"`
	// Clashes counts the committees with more than f members of one colour.
	Clashes int `json:"clashes"`
}

func (c Colouring) String() string {
	switch {
	case c.TooFew:
		return fmt.Sprintf("with fewer than %d operators the pool has no colours, since some would sit in most committees", FewestForColours)
	case !c.Kept:
		return fmt.Sprintf("the committees do not keep to four colours: `splitkey pool rebalance --colours` would change at least %d", c.Clashes)
	case c.Clashes > 0:
		return fmt.Sprintf("%d of the committees have more than f members of one colour, so an upgrade takes more than four waves. "+
			"They were named or are older, or no operator of the right colour had room and labels that fit. "+
			"`splitkey pool rebalance` mends those that it can", c.Clashes)
	}
	return "no committee has more than f members of one colour, so the operators can upgrade in four waves"
}

// Paint changes the colours that ColourAt has given to those that the committees keep to best.
// It takes them away if the pool is too small, or if most committees do not keep to them and it is not to insist.
func Paint(ops []Operator, committees [][]cluster.OperatorID, insist bool) Colouring {
	colouring := newSeating(ops, committees).paint(ops)
	if colouring.TooFew || !colouring.Kept && !insist {
		for o := range ops {
			ops[o].Colour = ""
		}
	}
	return colouring
}

// The search for colours is part of each plan, so it soon gives up. It starts near its goal, if there is one.
const (
	idleMovesEach = 30 // for each operator
	idleWork      = 20_000_000
)

func (s *seating) paint(ops []Operator) Colouring {
	var capacities []int
	group, serving := make([]int, len(ops)), 0
	for o := range ops {
		group[o] = max(0, slices.Index(palette, ops[o].Colour))
		if ops[o].Capacity > 0 {
			capacities = append(capacities, ops[o].Capacity)
		}
		if ops[o].Capacity > 0 || len(s.seats[o]) > 0 {
			serving++
		}
	}
	if serving < FewestForColours {
		return Colouring{TooFew: true}
	}
	clashes := s.unsound(group)
	if clashes > 0 {
		p := s.blank(len(palette))
		for o := range ops {
			p.put(o, group[o])
		}
		p.improve(idleMovesEach*len(ops), idleWork)
		group, clashes = p.group, s.unsound(p.group)
	}
	for o := range ops {
		ops[o].Colour = palette[group[o]]
	}
	if slices.Sort(capacities); len(capacities) > 0 {
		// One very large operator must not stand for a whole colour, or it would sit in every committee.
		evenColours(ops, capacities[len(capacities)/2], func(o int) bool { return len(s.seats[o]) == 0 })
	}
	return Colouring{Kept: 2*clashes <= s.count(), Clashes: clashes}
}

// evenColours moves operators that are free to the colour with the least capacity. None counts for more than some seats.
func evenColours(ops []Operator, most int, isFree func(o int) bool) {
	weight := func(o int) int { return min(ops[o].Capacity, most) }
	totals := make([]int, len(palette))
	for o := range ops {
		totals[slices.Index(palette, ops[o].Colour)] += weight(o)
	}
	for {
		poorest := slices.Index(totals, slices.Min(totals))
		mover, best := 0, 0
		for o := range ops { // the gain is the fall in the sum of the totals' squares
			gain := weight(o) * (totals[slices.Index(palette, ops[o].Colour)] - totals[poorest] - weight(o))
			if gain > 0 && gain >= best && isFree(o) {
				mover, best = o, gain
			}
		}
		if best == 0 {
			return
		}
		totals[slices.Index(palette, ops[mover].Colour)] -= weight(mover)
		totals[poorest] += weight(mover)
		ops[mover].Colour = palette[poorest]
	}
}

func hasColours(ops []Operator) bool { return len(ops) > 0 && ops[0].Colour != "" }

// heedColours has the roster keep to the operators' colours. One that isFree may join whatever its colour.
func (r *roster) heedColours(isFree func(Operator) bool) {
	r.colours = make([]int8, len(r.ops))
	for o, operator := range r.ops {
		if !isFree(operator) {
			r.colours[o] = 1 << slices.Index(palette, operator.Colour)
		}
	}
}

func nobody(Operator) bool { return false }

func isSeatless(o Operator) bool { return o.Seats == 0 }

// colour returns an operator's colour as a bit, or 0 if that does not count.
func (r *roster) colour(o int) int8 {
	if r.colours == nil {
		return 0
	}
	return r.colours[o]
}

// fullColours returns, as bits, those that no further member of a committee may have.
func (r *roster) fullColours(members []int, size int) (full int8) {
	if r.colours == nil {
		return 0
	}
	for _, m := range members {
		sharing := 0
		for _, other := range members {
			if r.colours[other] == r.colours[m] {
				sharing++
			}
		}
		if sharing >= cluster.Tolerated(size) {
			full |= r.colours[m]
		}
	}
	return full
}

// ChooseInColours is ChooseCommittees within the operators' colours, if they have any. Where those leave no room, it does
// without them, and says why.
func ChooseInColours(ops []Operator, sizes []int, rng *rand.Rand) (_ [][]cluster.OperatorID, uncoloured, _ error) {
	if !hasColours(ops) || len(sizes) == 0 {
		plain, err := ChooseCommittees(ops, sizes, rng)
		return plain, nil, err
	}
	if uncoloured = checkColoursHaveRoom(ops, sizes); uncoloured != nil {
		ops = slices.Clone(ops)
		evenColours(ops, evenLoad(ops, sum(sizes)), func(o int) bool { return isSeatless(ops[o]) })
		uncoloured = checkColoursHaveRoom(ops, sizes)
	}
	var coloured [][]cluster.OperatorID
	if uncoloured == nil {
		if coloured, uncoloured = chooseCommittees(ops, sizes, true, rng); uncoloured != nil {
			uncoloured = errors.New("the hard labels and the capacities leave no room for them")
		}
	}
	exposing := exposingCauses(ops, coloured)
	if uncoloured == nil && len(exposing) == 0 {
		return coloured, nil, nil
	}
	plain, err := ChooseCommittees(ops, sizes, rng)
	if uncoloured != nil {
		return plain, uncoloured, err
	}
	anyway := exposingCauses(ops, plain)
	for _, cause := range slices.Sorted(maps.Keys(exposing)) {
		// Two choices that both expose a label differ a little by chance.
		if err == nil && exposing[cause] > anyway[cause]+anyway[cause]/10 {
			return plain, fmt.Errorf("with them, a threshold of some committees would share %s", cause), nil
		}
	}
	return coloured, nil, nil
}

// evenLoad returns how many seats the busiest operators would have, if some more were spread with no regard to labels.
func evenLoad(ops []Operator, more int) int {
	return sort.Search(math.MaxInt32, func(load int) bool {
		room := 0
		for _, o := range ops {
			room += max(0, min(o.Capacity, load)-o.Seats)
		}
		return room >= more
	})
}

// exposingCauses counts, for each label, the committees in which a threshold has it. That is worse than a slow upgrade.
func exposingCauses(ops []Operator, committees [][]cluster.OperatorID) map[string]int {
	causes := map[string]int{}
	for _, shared := range SharedCauses(Causes(ops), committees) {
		if shared.Threshold > 0 {
			causes[shared.Cause] = shared.Threshold
		}
	}
	return causes
}

// checkColoursHaveRoom detects by counting alone that the colours cannot be kept, or only by a few operators in all committees.
func checkColoursHaveRoom(ops []Operator, sizes []int) error {
	mostForAColour := 0
	for _, size := range sizes {
		mostForAColour += cluster.Tolerated(size)
	}
	operators, seats := make([]int, len(palette)), make([]int, len(palette))
	for _, o := range ops {
		if colour := slices.Index(palette, o.Colour); o.freeSeats() > 0 {
			operators[colour]++
			seats[colour] = min(seats[colour]+min(o.freeSeats(), len(sizes)), mostForAColour)
		}
	}
	if poorest := slices.Index(seats, slices.Min(seats)); sum(seats) < sum(sizes) {
		return fmt.Errorf("the %s operators can take only %d more seats: add operators or capacity", palette[poorest], seats[poorest])
	}
	if fewest := slices.Index(operators, slices.Min(operators)); 2*len(palette)*operators[fewest] < sum(operators) {
		return fmt.Errorf("of the %d operators with room only %d are %s, and would sit in too many committees: add operators or capacity",
			sum(operators), operators[fewest], palette[fewest])
	}
	return nil
}

// inColours returns what a choice of one committee gives within the colours. If it must, it gives members that had no
// seat another colour, or does without colours.
func (r *roster) inColours(size int, choose func() []int) []int {
	if !hasColours(r.ops) {
		return choose()
	}
	r.heedColours(nobody)
	members := choose()
	if members == nil {
		r.heedColours(isSeatless)
		members = choose()
	}
	heeded := r.colours
	if members == nil || r.flaws(members) > 0 {
		r.colours = nil
		if plain := choose(); members == nil || plain != nil && r.flaws(plain) < r.flaws(members) {
			return plain
		}
	}
	r.colours = heeded
	for _, o := range members {
		if r.colours[o] == 0 {
			full := r.fullColours(members, size)
			colour := slices.IndexFunc(palette, func(c Colour) bool { return full&(1<<slices.Index(palette, c)) == 0 })
			r.colours[o], r.ops[o].Colour = 1<<colour, palette[colour]
		}
	}
	return members
}

// flaws counts what is worse in a committee than a clash of colours: a failing member, or a label on a threshold.
func (r *roster) flaws(members []int) (count int) {
	for _, m := range members {
		if r.ops[m].Failing {
			count++
		}
		for _, l := range r.has[m] {
			if r.labels[l].key != ClientKey && r.sharing(members, l) > 2*cluster.Tolerated(len(members)) {
				count++
			}
		}
	}
	return count
}

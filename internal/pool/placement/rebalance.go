package placement

import (
	"cmp"
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
)

// Rebalance returns new members, sorted, for those of the committees that should change, by their places in the list.
//
// It first fixes the committees in which too many members share a label or a colour. Then it takes seats from operators that are
// over their capacity, and evens out the rest. Where it can, it changes only one member of a committee. Once its
// changes are made, it finds no more.
//
// The seats in ops count these committees, and any that must stay as they are. An operator for which mayGain is false
// can only lose seats. Rebalance does not change its arguments.
func Rebalance(
	ops []Operator, committees [][]cluster.OperatorID, mayGain func(cluster.OperatorID) bool, rng *rand.Rand,
) map[int][]cluster.OperatorID {
	b := newBalancer(ops, committees, mayGain, rng)
	b.mend()
	b.evenOut(1)
	for moved := true; moved; {
		moved = b.evenOut(math.MaxInt) || b.mend() || b.unburden()
	}
	changed := map[int][]cluster.OperatorID{}
	for c, members := range b.committees {
		if b.swaps[c] > 0 && !slices.Equal(b.ids(members), slices.Sorted(slices.Values(committees[c]))) {
			changed[c] = b.ids(members)
		}
	}
	return changed
}

type balancer struct {
	*roster
	rng        *rand.Rand
	gainers    []int   // the operators that may gain a seat
	committees [][]int // the members of each
	seats      [][]int // each operator's committees
	swaps      []int   // how often each committee has changed
	// triedInVain has, for the present pass, each giver and taker for which no committee fitted.
	triedInVain map[[2]int]bool
}

func newBalancer(
	ops []Operator, committees [][]cluster.OperatorID, mayGain func(cluster.OperatorID) bool, rng *rand.Rand,
) *balancer {
	b := &balancer{
		roster:     newRoster(slices.Clone(ops)),
		rng:        rng,
		committees: make([][]int, len(committees)),
		seats:      make([][]int, len(ops)),
		swaps:      make([]int, len(committees)),
	}
	places := b.places()
	var sizes []int
	for _, c := range rng.Perm(len(committees)) {
		sizes = append(sizes, len(committees[c]))
		for _, id := range committees[c] {
			b.committees[c] = append(b.committees[c], places[id])
			b.seats[places[id]] = append(b.seats[places[id]], c)
		}
	}

	// The soft labels get the slack that they would need if all of these committees were seated afresh.
	emptied := newRoster(slices.Clone(ops))
	for o := range ops {
		emptied.ops[o].Seats -= len(b.seats[o])
		if mayGain(ops[o].ID) {
			b.gainers = append(b.gainers, o)
		} else {
			emptied.ops[o].Capacity = min(ops[o].Capacity, ops[o].Seats)
		}
	}
	emptied.loosenToFit(sizes)
	if b.slack = emptied.slack; hasColours(ops) {
		b.heedColours(nobody)
	}
	return b
}

// without returns a committee's members but one.
func (b *balancer) without(c, leaver int) []int {
	return slices.DeleteFunc(slices.Clone(b.committees[c]), func(o int) bool { return o == leaver })
}

func (b *balancer) swap(c, from, to int) {
	b.committees[c][slices.Index(b.committees[c], from)] = to
	at := slices.Index(b.seats[from], c)
	b.seats[from] = slices.Delete(b.seats[from], at, at+1)
	b.seats[to] = append(b.seats[to], c)
	b.ops[from].Seats--
	b.ops[to].Seats++
	b.swaps[c]++
}

// withRoom returns the operators that can take a seat, the least loaded first.
func (b *balancer) withRoom() []int {
	list := slices.DeleteFunc(slices.Clone(b.gainers), func(o int) bool { return b.ops[o].freeSeats() == 0 })
	b.rng.Shuffle(len(list), func(i, j int) { list[i], list[j] = list[j], list[i] })
	slices.SortStableFunc(list, func(x, y int) int { return b.ops[x].Seats - b.ops[y].Seats })
	return list
}

// burden is highest for the operator that should lose the next seat. Operators over their capacity come first.
func (b *balancer) burden(o int) int {
	if b.ops[o].Seats > b.ops[o].Capacity {
		return math.MaxInt32
	}
	return b.ops[o].Seats
}

func (b *balancer) heaviestFirst(list []int) []int {
	slices.SortStableFunc(list, func(x, y int) int { return cmp.Compare(b.burden(y), b.burden(x)) })
	return list
}

// mend replaces each member that shares a label or a colour with too many others, if any operator fits in its place.
func (b *balancer) mend() (moved bool) {
	limits := map[int][]*roster{}
	for c, members := range b.committees {
		size := len(members)
		if limits[size] == nil {
			limits[size] = b.limits(size)
		}
		for slices.ContainsFunc(limits[size], func(limit *roster) bool { return b.mendOnce(c, limit) }) {
			moved = true
		}
	}
	return moved
}

// limits returns ever looser ones for a committee. A hard label is fixed at the cost of all else. Next comes a soft label
// that a threshold shares, then a colour, and last any other soft label.
func (b *balancer) limits(size int) []*roster {
	hardOnly := *b.roster
	hardOnly.slack, hardOnly.colours = maps.Clone(b.slack), nil
	if hardOnly.ignoreSoft(size); b.colours == nil {
		return []*roster{b.roster, &hardOnly}
	}
	underThreshold := *b.roster
	underThreshold.slack = map[string]int{}
	for key, slack := range b.slack {
		underThreshold.slack[key] = max(slack, cluster.Tolerated(size))
	}
	underThreshold.slack[ClientKey] = size // a client holds no share
	uncoloured := underThreshold
	uncoloured.colours = nil
	return []*roster{b.roster, &underThreshold, &uncoloured, &hardOnly}
}

// mendOnce replaces one member that a roster's limits would not admit.
func (b *balancer) mendOnce(c int, limits *roster) bool {
	return slices.ContainsFunc(b.heaviestFirst(slices.Clone(b.committees[c])), func(leaver int) bool {
		return !limits.admits(b.without(c, leaver), len(b.committees[c]), leaver) && b.replace(c, leaver, limits)
	})
}

// replace gives a member's seat to the least loaded operator that has room, and that a roster's limits admit.
func (b *balancer) replace(c, leaver int, limits *roster) bool {
	others, size := b.without(c, leaver), len(b.committees[c])
	taker, equals, fullColours := -1, 0, limits.fullColours(others, size)
	for _, o := range b.gainers {
		if limits.colour(o)&fullColours != 0 || taker >= 0 && b.ops[o].Seats > b.ops[taker].Seats ||
			b.ops[o].freeSeats() == 0 || !limits.admits(others, size, o) {
			continue
		}
		if taker >= 0 && b.ops[o].Seats < b.ops[taker].Seats {
			equals = 0
		}
		if equals++; b.rng.IntN(equals) == 0 {
			taker = o
		}
	}
	if taker >= 0 {
		b.swap(c, leaver, taker)
	}
	return taker >= 0
}

// evenOut gives seats to the least loaded operators, in committees that have had fewer than mostSwaps changes.
func (b *balancer) evenOut(mostSwaps int) (moved bool) {
	b.triedInVain = map[[2]int]bool{}
	takers := b.withRoom()
	givers := b.rng.Perm(len(b.ops))
	for len(takers) > 0 {
		taker := takers[0]
		if b.ops[taker].freeSeats() == 0 || !b.giveSeat(taker, b.heaviestFirst(givers), mostSwaps) {
			takers = takers[1:]
			continue
		}
		moved = true
		slices.SortStableFunc(takers, func(x, y int) int { return b.ops[x].Seats - b.ops[y].Seats })
	}
	return moved
}

// unburden takes seats from the operators that are over their capacity, where their own colour has no room.
func (b *balancer) unburden() (moved bool) {
	if b.colours == nil {
		return false
	}
	uncoloured := *b.roster
	uncoloured.colours = nil
	for _, limits := range []*roster{b.roster, &uncoloured} {
		for giver := range b.ops {
			for _, c := range slices.Clone(b.seats[giver]) {
				moved = b.ops[giver].Seats > b.ops[giver].Capacity && b.replace(c, giver, limits) || moved
			}
		}
	}
	return moved
}

// giveSeat moves one seat to the taker, from the first giver of its colour that has at least two seats more.
func (b *balancer) giveSeat(taker int, givers []int, mostSwaps int) bool {
	var others []int
	for _, giver := range givers {
		if b.burden(giver) < b.ops[taker].Seats+2 {
			break
		}
		if b.colour(giver) != b.colour(taker) || b.triedInVain[[2]int{giver, taker}] {
			continue
		}
		for _, c := range b.seats[giver] {
			others = append(others[:0], b.committees[c]...)
			others = slices.DeleteFunc(others, func(o int) bool { return o == giver })
			if b.swaps[c] < mostSwaps && b.admits(others, len(b.committees[c]), taker) {
				b.swap(c, giver, taker)
				return true
			}
		}
		b.triedInVain[[2]int{giver, taker}] = true
	}
	return false
}

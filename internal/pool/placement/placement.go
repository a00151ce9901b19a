// Package placement chooses the operators of each committee. It keeps within their capacity, spreads the seats
// evenly, and lets no more than f members of a committee share a hard label, so that no provider can stop it.
// It spreads a soft label as thinly as the operators and their capacities allow. Where there is room, it keeps the
// committees to four colours, which are the waves of an upgrade.
//
// It has no clock or file, and the same arguments give the same result.
package placement

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/splitkey/splitkey/internal/core/cluster"
)

// Operator is a candidate for seats. Labels are compared without regard to case. Operators that lack a label do not
// count as sharing it.
type Operator struct {
	ID       cluster.OperatorID `json:"id"`
	Name     string             `json:"name"` // for reports
	Capacity int                `json:"capacity"`
	Seats    int                `json:"seats"`  // taken already
	Labels   map[string]string  `json:"labels"` // the hard ones
	Soft     map[string]string  `json:"soft"`   // the other labels
	Colour   Colour             `json:"colour,omitempty"`
	Client   string             `json:"beacon_client,omitempty"` // the one whose outage would stop it, if it has said
	Failing  bool               `json:"-"`                       // it is the first to lose its seat when a committee shrinks

	// While ChooseCommittees runs: how many seats it has given this operator, and how many are its part of the request.
	gained, quota int
	hasQuota      bool

	numbered *roster // in the first of a list: see Numbered
}

func (o Operator) String() string { return cmp.Or(o.Name, fmt.Sprint(o.ID)) }

func (o *Operator) freeSeats() int { return max(o.Capacity-o.Seats, 0) }

// rank is lowest for the operator that should have the next seat.
// Operators that have had their quota come after all others, and those with no free seat come last.
func (o *Operator) rank() int {
	if o.freeSeats() == 0 {
		return math.MaxInt32 + o.Seats - o.Capacity
	}
	if o.hasQuota && o.gained >= o.quota {
		return math.MaxInt32/2 + o.gained
	}
	return o.Seats
}

// farBehind is how many seats under the median an operator is when small requests would choose it time after time.
const farBehind = 16

// setQuotas says how many seats of one request an operator gets while others will do: twice an even share, and in a small
// pool no more than halfway from an even share to all. Otherwise an empty operator would sit in every new committee, and
// its one failure put them all on the brink. Rebalancing evens out the rest.
func setQuotas(ops []Operator, sizes []int, rng *rand.Rand) {
	if len(ops) == 0 {
		return
	}
	seats := make([]int, len(ops))
	for i, o := range ops {
		seats[i] = o.Seats
	}
	slices.Sort(seats)
	share := float64(sum(sizes)) / float64(len(ops))
	exact := min(2*share, (share+float64(len(sizes)))/2)
	even := int(math.Ceil(share))
	for i := range ops {
		o := &ops[i]
		o.quota, o.hasQuota = min(2*even, (even+len(sizes)+1)/2), true
		// A small request's quota is mostly rounding, so by chance it is rounded down. Many then add up to one large one.
		if o.quota <= farBehind && o.Seats+farBehind < seats[len(seats)/2] {
			o.quota = int(exact + rng.Float64())
		}
	}
}

// ChooseCommittees returns a committee, sorted, for each of the sizes. It does not change ops, or heed their colours.
func ChooseCommittees(ops []Operator, sizes []int, rng *rand.Rand) ([][]cluster.OperatorID, error) {
	return chooseCommittees(ops, sizes, false, rng)
}

func chooseCommittees(ops []Operator, sizes []int, inColours bool, rng *rand.Rand) ([][]cluster.OperatorID, error) {
	withRoom := slices.DeleteFunc(slices.Clone(ops), func(o Operator) bool { return o.freeSeats() == 0 })
	setQuotas(withRoom, sizes, rng)
	r := newRoster(slices.Clone(withRoom))
	if err := r.checkFeasible(sizes); err != nil {
		return nil, err
	}
	if inColours {
		r.heedColours(nobody)
	}
	r.loosenToFit(sizes)
	// Counting cannot see the colours or the other labels, so only a try shows whom the clients would crowd.
	blind := sync.OnceValues(func() ([][]cluster.OperatorID, error) {
		return chooseCommittees(withoutClients(ops), sizes, inColours, rng)
	})
	for mostLoad := r.mostLoadForAClient(sum(sizes)); ; copy(r.ops, withRoom) {
		committees, err := r.seat(sizes, rng)
		if err != nil {
			if !r.loosenAll(sizes) {
				return nil, err
			}
			continue
		}
		if !r.limits(ClientKey, sizes) {
			return committees, nil
		}
		crowded := loadedOver(mostLoad, withRoom, committees)
		if len(crowded) == 0 {
			return committees, nil
		}
		plain, err := blind()
		anyway := loadedOver(mostLoad, withRoom, plain)
		if err != nil || !slices.ContainsFunc(crowded, func(id cluster.OperatorID) bool { return !slices.Contains(anyway, id) }) {
			return committees, nil
		}
		if r.slack[ClientKey]++; !r.limits(ClientKey, sizes) {
			return plain, nil
		}
	}
}

// seat makes one try at all of the committees.
func (r *roster) seat(sizes []int, rng *rand.Rand) ([][]cluster.OperatorID, error) {
	queue := r.byRank(rng)
	committees := make([][]int, len(sizes))
	for c, size := range sizes {
		if committees[c] = r.complete(nil, size, queue, rng); committees[c] == nil {
			return nil, errNoCommittee(size)
		}
		for _, member := range committees[c] {
			r.ops[member].Seats++
			r.ops[member].gained++
			r.requeue(queue, member, rng)
		}
	}
	if err := r.relieve(committees); err != nil {
		return nil, err
	}
	seated := make([][]cluster.OperatorID, len(committees))
	for c, members := range committees {
		seated[c] = r.ids(members)
	}
	return seated, nil
}

// Refit returns a committee of the given size, sorted, and counts its new members' seats in ops. If keep fits, all
// of it stays, whatever its labels. Otherwise as many stay as the labels allow. The preferred come first among those
// who stay and among those who join. To keep an operator out, leave it out of ops or give it no capacity.
// Those who join keep to the colours if they can.
func Refit(
	ops []Operator, keep []cluster.OperatorID, size int, preferred []cluster.OperatorID, rng *rand.Rand,
) ([]cluster.OperatorID, error) {
	if err := cluster.CheckSize(size); err != nil {
		return nil, fmt.Errorf("the committee asked for: %w", err)
	}
	r := newRoster(ops)
	var staying, joining []int
	for _, o := range r.byRank(rng) {
		if slices.Contains(keep, ops[o].ID) {
			staying = append(staying, o)
		} else if ops[o].freeSeats() > 0 {
			joining = append(joining, o)
		}
	}
	if len(staying) != len(keep) {
		return nil, fmt.Errorf("of the members %v, only %v are known", keep, r.ids(staying))
	}
	preferredFirst := func(list []int) []int {
		var first, rest []int
		for _, o := range list {
			if slices.Contains(preferred, ops[o].ID) {
				first = append(first, o)
			} else {
				rest = append(rest, o)
			}
		}
		return append(first, rest...)
	}
	candidates := preferredFirst(joining)
	var sound []int
	if len(staying) > size {
		staying, candidates = nil, append(preferredFirst(staying), candidates...)
		sound = slices.DeleteFunc(slices.Clone(candidates), func(o int) bool { return ops[o].Failing })
		candidates = slices.Concat(sound, slices.DeleteFunc(candidates, func(o int) bool { return !ops[o].Failing }))
	}
	if lacking := size - len(staying) - len(candidates); lacking > 0 {
		return nil, fmt.Errorf("a committee of %d lacks %d of its members, "+
			"since no other operator that may join has a free seat: add operators or capacity", size, lacking)
	}
	members := r.inColours(size, func() (members []int) {
		if sound != nil {
			members = r.completeThinly(nil, size, sound, rng)
		}
		if members == nil {
			members = r.completeThinly(staying, size, candidates, rng)
		}
		return members
	})
	if members == nil {
		kept := slices.DeleteFunc(slices.Clone(ops), func(o Operator) bool { return !slices.Contains(keep, o.ID) })
		return nil, fmt.Errorf("starting from %v, %w", kept, errNoCommittee(size))
	}
	for _, o := range members {
		if !slices.Contains(keep, ops[o].ID) {
			ops[o].Seats++
		}
	}
	return r.ids(members), nil
}

const orSoften = "or choose other hard labels with `splitkey pool labels --hard`"

func errNoCommittee(size int) error {
	return fmt.Errorf("no %d operators with free seats were found of which at most %d share a label that is hard: "+
		"add operators that differ from the others in every hard label, %s", size, cluster.Tolerated(size), orSoften)
}

// byRank lists the operators, with equals in random order.
func (r *roster) byRank(rng *rand.Rand) []int {
	queue := rng.Perm(len(r.ops))
	sorted := make([]int, len(queue))
	for place, o := range queue {
		sorted[place] = r.ops[o].rank()*len(queue) + place // plain numbers sort several times as fast
	}
	slices.Sort(sorted)
	for i, key := range sorted {
		sorted[i] = queue[key%len(queue)]
	}
	return sorted
}

// requeue moves an operator whose rank has risen to a random place among its new equals, or the same few would always sit together.
func (r *roster) requeue(queue []int, o int, rng *rand.Rand) {
	at := slices.Index(queue, o)
	behind := queue[at+1:]
	place := func(rank int) int {
		i, _ := slices.BinarySearchFunc(behind, rank, func(o, rank int) int {
			return cmp.Compare(r.ops[o].rank(), rank)
		})
		return i
	}
	first, last := place(r.ops[o].rank()), place(r.ops[o].rank()+1)
	passed := copy(queue[at:], behind[:first+rng.IntN(last-first+1)])
	queue[at+passed] = o
}

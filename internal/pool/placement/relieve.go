package placement

import (
	"fmt"
	"slices"
)

// move gives a seat in a committee to another operator, who may have to give up one of its own in turn.
type move struct {
	committee, from, to int
	after               *move
}

// relieve takes away the seats that operators were given beyond their capacity. That happens when too few operators have
// the last free seats. Each such seat goes along the shortest chain of moves that ends at an operator with a free seat.
func (r *roster) relieve(committees [][]int) error {
	seats := make([][]int, len(r.ops))
	for c, members := range committees {
		for _, o := range members {
			seats[o] = append(seats[o], c)
		}
	}
	for o := range r.ops {
		for r.ops[o].Seats > r.ops[o].Capacity {
			last := r.chain(o, committees, seats)
			if last == nil {
				return fmt.Errorf("no way was found to seat %d validators within both the labels and the "+
					"capacities: add operators like operator %v, or raise its capacity", len(committees), r.ops[o])
			}
			r.ops[o].Seats--
			r.ops[last.to].Seats++
			for m := last; m.after != nil; m = m.after {
				committees[m.committee][slices.Index(committees[m.committee], m.from)] = m.to
				at := slices.Index(seats[m.from], m.committee)
				seats[m.from], seats[m.to] = slices.Delete(seats[m.from], at, at+1), append(seats[m.to], m.committee)
			}
		}
	}
	return nil
}

// chain searches breadth first, and returns the chain's last move.
func (r *roster) chain(start int, committees, seats [][]int) *move {
	var free, full []int
	for o := range r.ops {
		if r.ops[o].freeSeats() > 0 {
			free = append(free, o)
		} else if o != start {
			full = append(full, o)
		}
	}
	slices.SortFunc(free, func(a, b int) int { return r.ops[a].Seats - r.ops[b].Seats })
	for queue := []*move{{committee: -1, to: start}}; len(queue) > 0; queue = queue[1:] {
		last := queue[0]
		for _, c := range seats[last.to] {
			others := last.remaining(c, committees[c])
			admitted := func(o int) bool { return r.admits(others, len(committees[c]), o) }
			if i := slices.IndexFunc(free, admitted); i >= 0 {
				return &move{c, last.to, free[i], last}
			}
			full = slices.DeleteFunc(full, func(o int) bool {
				reached := admitted(o)
				if reached {
					queue = append(queue, &move{c, last.to, o, last})
				}
				return reached
			})
		}
	}
	return nil
}

// remaining returns who is in a committee once the chain so far has been applied, and its last operator has left.
func (last *move) remaining(committee int, members []int) []int {
	members = slices.Clone(members)
	for m := last; m != nil; m = m.after {
		if m.committee == committee {
			members[slices.Index(members, m.from)] = m.to
		}
	}
	return slices.DeleteFunc(members, func(o int) bool { return o == last.to })
}

package placement

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/core/cluster"
)

// seating is who sits with whom, by the operators' places in a list.
type seating struct {
	members []int32   // of one committee after another
	starts  []int32   // where each committee begins in members, and last where they end
	seats   [][]int32 // each operator's committees

	// The searches take the committees of four pair by pair, which is several times as fast. These are nil until blank.
	fellows [][]fellow
	larger  [][]int32 // each operator's other committees
}

// fellow is an operator with which another shares some committees of four.
type fellow struct{ place, committees int32 }

func (s *seating) findFellows() {
	s.fellows, s.larger = make([][]fellow, len(s.seats)), make([][]int32, len(s.seats))
	fanout.Cores(len(s.seats), func(o int) {
		shared := make([]int32, len(s.seats))
		for _, c := range s.seats[o] {
			if members := s.committee(c); cluster.Tolerated(len(members)) > 1 {
				s.larger[o] = append(s.larger[o], c)
			} else {
				for _, m := range members {
					shared[m]++
				}
			}
		}
		for m, count := range shared {
			if count > 0 && m != o {
				s.fellows[o] = append(s.fellows[o], fellow{int32(m), count})
			}
		}
	})
}

// newSeating passes over a committee with a member that is not in ops.
func newSeating(ops []Operator, committees [][]cluster.OperatorID) *seating {
	places, total := (&roster{ops: ops}).places(), 0
	for _, members := range committees {
		total += len(members)
	}
	s := &seating{members: make([]int32, 0, total), starts: make([]int32, 1, 1+len(committees)), seats: make([][]int32, len(ops))}
	for _, members := range committees {
		start := len(s.members)
		for _, id := range members {
			if o, known := places[id]; known {
				s.members = append(s.members, int32(o))
			}
		}
		if len(members) == 0 || len(s.members)-start < len(members) {
			s.members = s.members[:start]
			continue
		}
		for _, o := range s.members[start:] {
			s.seats[o] = append(s.seats[o], int32(s.count()))
		}
		s.starts = append(s.starts, int32(len(s.members)))
	}
	return s
}

func (s *seating) count() int { return len(s.starts) - 1 }

func (s *seating) committee(c int32) []int32 { return s.members[s.starts[c]:s.starts[c+1]] }

// unpainted is the group of an operator that is in none yet.
const unpainted = -1

// painting puts operators into groups. It is sound if no committee has more than f members in one group.
type painting struct {
	*seating
	groups int
	stride int     // of closed: how many groups there can be
	group  []int   // each operator's
	closed []int32 // by operator and group: in how many of its committees f other members are in that group
	excess int     // the members beyond f in one group, over all committees
	work   int     // how many seats and groups have been looked at
}

// blank returns a painting with a group for each colour, which can grow to some number of groups.
func (s *seating) blank(most int) *painting {
	if s.fellows == nil {
		s.findFellows()
	}
	return &painting{
		seating: s, groups: len(palette), stride: most,
		group: slices.Repeat([]int{unpainted}, len(s.seats)), closed: make([]int32, len(s.seats)*most),
	}
}

func (p *painting) closedTo(o int) []int32 { return p.closed[o*p.stride:][:p.groups] }

// put moves an operator to a group, or out of all.
func (p *painting) put(o, to int) {
	from := p.group[o]
	if from != unpainted {
		p.excess -= int(p.closedTo(o)[from])
	}
	if to != unpainted {
		p.excess += int(p.closedTo(o)[to])
	}
	p.group[o] = unpainted
	for _, f := range p.fellows[o] {
		if from != unpainted {
			p.closed[int(f.place)*p.stride+from] -= f.committees
		}
		if to != unpainted {
			p.closed[int(f.place)*p.stride+to] += f.committees
		}
	}
	p.work += len(p.fellows[o])
	for _, c := range p.larger[o] {
		members := p.committee(c)
		p.work += 2 * len(members)
		p.shift(members, o, from, -1)
		p.shift(members, o, to, 1)
	}
	p.group[o] = to
}

// shift counts an operator's coming to a group, or its going, for the other members of a committee.
func (p *painting) shift(members []int32, o, group int, by int32) {
	if group == unpainted {
		return
	}
	lacking := cluster.Tolerated(len(members)) - 1 // with o, so many more close the group
	for _, m := range members {
		if p.group[m] == group {
			lacking--
		}
	}
	if lacking != 0 && lacking != -1 {
		return
	}
	for _, m := range members {
		if isIn := p.group[m] == group; int(m) != o && isIn == (lacking == -1) { // a member does not count itself
			p.closed[int(m)*p.stride+group] += by
		}
	}
}

// fill puts each unpainted operator where it does least harm, first those to which most groups are closed (DSATUR).
// If it may grow, it opens a new group rather than do any harm.
func (p *painting) fill(mayGrow bool) {
	open := make([]int, len(p.group))
	for {
		next := unpainted
		for o, group := range p.group {
			if group != unpainted {
				continue
			}
			open[o] = 0
			for _, closed := range p.closedTo(o) {
				if closed == 0 {
					open[o]++
				}
			}
			if next == unpainted || open[o] < open[next] || open[o] == open[next] && len(p.seats[o]) > len(p.seats[next]) {
				next = o
			}
		}
		if next == unpainted {
			return
		}
		if open[next] == 0 && mayGrow {
			p.groups++
		}
		p.put(next, slices.Index(p.closedTo(next), slices.Min(p.closedTo(next))))
	}
}

// improve moves one operator at a time until the painting is sound, or some moves or some work have brought nothing
// better. It is a tabu search: an operator may not soon go back. It ends on the best painting that it has seen.
func (p *painting) improve(moves, work int) {
	rng := rand.New(rand.NewPCG(0, 0)) // every copy of a pool must come to the same result
	best, least := slices.Clone(p.group), p.excess
	barredUntil := make([]int, len(p.group)*p.groups)
	for move, lastMove, lastWork := 1, moves, p.work+work; p.excess > 0 && move <= lastMove && p.work < lastWork; move++ {
		mover, to, change, equals, clashing := unpainted, 0, math.MaxInt, 0, 0
		for o, from := range p.group {
			closed := p.closedTo(o)
			if closed[from] == 0 {
				continue
			}
			clashing++
			for group := range closed {
				by := int(closed[group] - closed[from])
				if by > change || group == from || barredUntil[o*p.groups+group] > move && p.excess+by >= least {
					continue
				}
				if by < change {
					change, equals = by, 0
				}
				if equals++; rng.IntN(equals) == 0 {
					mover, to = o, group
				}
			}
		}
		if p.work += len(p.group) + clashing*p.groups/4; mover == unpainted {
			continue
		}
		barredUntil[mover*p.groups+p.group[mover]] = move + 1 + rng.IntN(10) + clashing*3/5
		if p.put(mover, to); p.excess < least {
			least, lastMove, lastWork = p.excess, move+moves, p.work+work
			copy(best, p.group)
		}
	}
	for o, group := range best {
		if p.group[o] != group {
			p.put(o, group)
		}
	}
}

// unsound counts the committees with more than f members in one group.
func (s *seating) unsound(group []int) (count int) {
	for c := range int32(s.count()) {
		members := s.committee(c)
		isCrowded := func(m int32) bool {
			sharing := 0
			for _, other := range members {
				if group[other] == group[m] {
					sharing++
				}
			}
			return sharing > cluster.Tolerated(len(members))
		}
		if slices.ContainsFunc(members, isCrowded) {
			count++
		}
	}
	return count
}

package placement

import (
	"cmp"
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
)

// Wave is operators that can stop together: no committee has more than f members among them.
type Wave struct {
	Colour    Colour // if the waves are the colours
	Operators []cluster.OperatorID
}

// The search for one wave fewer gives up after so many moves, or so much work, that brought nothing.
// None begins after wavesWork in all, which takes some seconds.
const (
	waveMovesEach = 300 // for each operator
	waveWork      = 60_000_000
	wavesWork     = 600_000_000
)

// Waves puts all operators into as few waves as it finds. The fewest are NP-hard to find, but for a pool that keeps to its
// colours. The operators must have the colours that ColourAt gives. The same arguments give the same waves.
func Waves(ops []Operator, committees [][]cluster.OperatorID) ([]Wave, Colouring) {
	ops = slices.Clone(ops)
	s := newSeating(ops, committees)
	colouring := s.paint(ops)
	var waves []Wave
	var group []int
	if colouring.Kept && colouring.Clashes == 0 {
		for _, colour := range palette {
			waves = append(waves, Wave{Colour: colour})
		}
		for _, o := range ops {
			group = append(group, slices.Index(palette, o.Colour))
		}
	} else {
		group = s.fewestGroups(ops, colouring)
		waves = make([]Wave, slices.Max(append(group, 0))+1)
	}
	for o := range ops {
		waves[group[o]].Operators = append(waves[group[o]].Operators, ops[o].ID)
	}
	waves = slices.DeleteFunc(waves, func(w Wave) bool { return len(w.Operators) == 0 })
	if len(waves) > 0 && waves[0].Colour == "" { // the smallest first, so that a bad release meets few
		slices.SortStableFunc(waves, func(a, b Wave) int { return cmp.Compare(len(a.Operators), len(b.Operators)) })
	}
	return waves, colouring
}

// fewestGroups returns each operator's group in a sound painting. It does away with one group after another.
func (s *seating) fewestGroups(ops []Operator, colouring Colouring) []int {
	p := s.blank(len(palette) + len(ops))
	if colouring.Kept { // all but the clashing operators keep their colours
		for o := range ops {
			if colour := slices.Index(palette, ops[o].Colour); p.closedTo(o)[colour] == 0 {
				p.put(o, colour)
			}
		}
	}
	p.fill(true)
	for best := slices.Clone(p.group); ; copy(best, p.group) {
		if p.groups <= len(palette) || p.work > wavesWork {
			return best
		}
		p.dropSmallest()
		if p.improve(waveMovesEach*len(ops), waveWork); p.excess > 0 {
			return best
		}
	}
}

// dropSmallest spreads the smallest group over the others, and gives its number to the last.
func (p *painting) dropSmallest() {
	sizes := make([]int, p.groups)
	for _, group := range p.group {
		sizes[group]++
	}
	smallest := slices.Index(sizes, slices.Min(sizes))
	for o, group := range p.group {
		switch group {
		case smallest:
			p.put(o, unpainted)
		case p.groups - 1:
			p.put(o, smallest)
		}
	}
	p.groups--
	p.fill(false)
}

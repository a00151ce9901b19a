package keeper

import "testing"

// Each of these would cure a known loss of duties: the first M69, and the second M14.
func TestEachTemptingFixSlashes(t *testing.T) {
	search(t, string(raisesSource), rules{flaw: raisesSource, bare: 3}, surroundVote)
	search(t, string(adoptsOn2f), rules{flaw: adoptsOn2f, epochs: 2, sources: 1, slots: 2, bare: 3}, doubleVote)
}

// honestQuorum returns how many honest members are among 2f+1 others, or among 2f under a flaw.
func (r *rules) honestQuorum() int {
	if r.flaw == adoptsOn2f {
		return r.f
	}
	return r.f + 1
}

// raiseSource replaces a plan of this process under which no image has signed or confirmed.
func (r *rules) raiseSource(m *member, e int8, try attempt) {
	x := m.in[e%2]
	if r.flaw != raisesSource || x.own == none || e < m.owns || x.signed|x.confirmed != 0 {
		return
	}
	p := planFor(x.own.slot(), r.highest(e))
	try("raises its plan's source", p, func(n *member) {
		y := &n.in[e%2]
		y.own, y.follows, y.written = p, p, y.written|1<<p
	})
}

package keeper

// This file has the rules of recovery that hold with or without a keeper.

// attempt offers one step: its name, the plan or the source that it is about, and what it does to the member.
type attempt func(name string, p plan, change func(*member))

// steps lists what member i may do in slot c.
func (r *rules) steps(s *state, i int, c int8, emit func(*member, move)) {
	m := s.m[i]
	var n member
	try := func(name string, p plan, change func(*member)) {
		n = m
		change(&n)
		if r.tidy(s, &n); n != s.m[i] {
			emit(&n, move{name, int8(i), c, p})
		}
	}
	e := c / r.slots
	oneOf(m.in[e%2].written, func(p plan) {
		try("starts, and stamps nothing", p, func(n *member) { r.start(n, c, p) })
	})
	if m.keeps {
		r.keeperSteps(&m, c, try)
		r.goBack(c, try)
	}
	for source := m.lowestLimit(); r.handover && m.limit == noLimit && source < r.sources-1; source++ {
		try("gives a limit", plan(source), func(n *member) { n.limit = source })
	}
	if e < m.latest {
		return
	}
	wasIn := e == m.latest
	m.latest = e
	followed := m.in[e%2].follows
	mayBack := followed != none && !m.untold && followed.source() <= m.limit
	if wasIn { // these are no acts in slot c: they may come in a start epoch that lies ahead
		r.adoptions(s, i, e, try)
		if mayBack {
			try("confirms", followed, func(n *member) {
				r.back(n, e, followed)
				n.onlyConfirmed = r.flaw == confirmerFalls && m.lowest == 0
				n.in[e%2].unused = r.flaw == movesConfirmed && m.in[e%2].unused
			})
		}
	}
	m.acted = c
	try("enters it", none, func(*member) {})
	if e < firstEpoch {
		return
	}
	r.writes(&m, e, try)
	r.movePlan(&m, c, try)
	r.raiseSource(&m, e, try)
	r.vouch(&m, e, try)
	if mayBack && followed.slot() == c%r.slots && c > m.quiet && m.stored < e {
		try("signs", followed, func(n *member) {
			r.back(n, e, followed)
			n.in[e%2].again |= n.in[e%2].signed & (1 << followed)
			n.in[e%2].signed |= 1 << followed
			n.stored = e
		})
	}
}

// start is in slot c, from a disk with a plan or none. The store has lost every signature.
func (r *rules) start(m *member, c int8, found plan) {
	e := c / r.slots
	m.owns, m.quiet, m.latest, m.stored, m.marked, m.untold = e+1, c, e, 0, false, false
	m.onlyConfirmed = false
	for i := range m.in {
		m.in[i].own, m.in[i].follows, m.in[i].unused = none, none, false
	}
	m.in[e%2].own, m.in[e%2].follows = found, found
	m.in[e%2].unused = r.flaw == movesFound && found != none
	m.lowest, m.setIn = r.lowestFor(image{e, found}), e
}

func (m *member) lowestLimit() int8 {
	if p := m.in[m.latest%2].follows; p != none {
		return max(m.lowest, p.source())
	}
	return m.lowest
}

func (r *rules) plans(yield func(plan) bool) {
	for slot := range r.slots {
		for source := range r.sources {
			if !yield(planFor(slot, source)) {
				return
			}
		}
	}
}

// writes has a member write any plan that the rules allow, at any time, whatever its node says.
func (r *rules) writes(m *member, e int8, try attempt) {
	if m.in[e%2].own != none || e < m.owns || !r.mayPlanHere(m) {
		return
	}
	for p := range r.plans {
		if p.source() < m.lowest || p.source() >= e || p.source() > m.limit {
			continue
		}
		try(writes, p, func(n *member) {
			x := &n.in[e%2]
			x.own, x.written = p, x.written|1<<p
			if x.follows == none {
				x.follows, x.unused = p, r.moves
			}
			r.planned(n, image{e, p})
		})
	}
}

// movePlan moves an unused plan to any later slot, once no member can still be in its own.
func (r *rules) movePlan(m *member, c int8, try attempt) {
	e, slowest := c/r.slots, c%r.slots-r.lag
	if r.flaw == movesAtOnce {
		slowest = c % r.slots
	}
	old := m.in[e%2].own
	if !m.in[e%2].unused || old.slot() >= slowest && r.flaw != movesEarly || !r.mayPlanHere(m) {
		return
	}
	for slot := old.slot() + 1; slot < r.slots; slot++ {
		p := planFor(slot, old.source())
		try("moves its plan", p, func(n *member) {
			x := &n.in[e%2]
			x.own, x.follows, x.written = p, p, x.written|1<<p
			n.marked = r.flaw == goalMove
			r.planned(n, image{e, p})
		})
	}
}

// vouch is a person's or a pool's word that the disk is current. A restored disk may show no source at all.
func (r *rules) vouch(m *member, e int8, try attempt) {
	x := m.in[e%2]
	if !r.vouches || x.written != 0 && x.own == none && !r.vouchesWrongly() {
		return
	}
	try("is vouched for", none, func(n *member) {
		n.lowest = min(n.lowest, n.backed)
		if r.vouchesWrongly() {
			n.lowest = 0
		}
		if r.flaw == vouchOwnsEpoch {
			n.owns = e
		}
	})
}

// back is what signing, confirming and adopting do. A member that is bound already confirms at once.
func (r *rules) back(m *member, e int8, p plan) {
	m.lowest, m.setIn = p.source(), e
	m.in[e%2].unused, m.onlyConfirmed = false, false
	if r.vouches {
		m.backed = max(m.backed, p.source())
	}
	if p.source() <= m.limit {
		m.in[e%2].confirmed |= 1 << p
	}
}

// adoptions take confirmations of any age.
func (r *rules) adoptions(s *state, i int, e int8, try attempt) {
	for p := range r.plans {
		if r.others(s, i, func(o *member) bool { return p.in(o.in[e%2].confirmed) }) < r.honestQuorum() {
			continue
		}
		try("adopts", p, func(n *member) {
			n.in[e%2].follows = p
			r.back(n, e, p)
			if n.keeps {
				n.adopted |= 1 << (4*e + p.source())
			}
		})
	}
}

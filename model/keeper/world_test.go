package keeper

import "math/bits"

// A plan is a slot within its epoch, and a source.
type plan int8

const none plan = -1

const (
	noLimit = 9
	// firstEpoch is the first in which sources can differ.
	firstEpoch = 2
)

func planFor(slot, source int8) plan { return plan(slot*4 + source) }
func (p plan) slot() int8            { return int8(p) / 4 }
func (p plan) source() int8          { return int8(p) % 4 }
func (p plan) in(set uint16) bool    { return set>>p&1 == 1 }

// oneOf lists what a disk may hold: nothing, or anything that any image has written.
func oneOf(set uint16, each func(plan)) {
	for each(none); set != 0; set &= set - 1 {
		each(plan(bits.TrailingZeros16(set)))
	}
}

// rules are the bounds of one search, and its one flaw.
type rules struct {
	f                      int
	epochs, sources, slots int8 // the last epoch; at most 4; in an epoch, at most 4
	lag                    int8 // 1: a member may act a slot behind the foremost, and a start slot may lie ahead
	bare                   int  // honest members with no keeper
	behindToo              int  // for allBehind: other honest members whose clocks are as far behind
	plain                  int  // honest members with no TPM, no second machine and no snapshot

	tpm, handover, vouches, generations, failovers, moves bool
	flaw                                                  flaw
}

func (r *rules) honest() int { return 2*r.f + 1 }

// highest is the highest source that a vote of an epoch can have. The last source stands for all later ones.
func (r *rules) highest(e int8) int8 { return min(max(e-1, 0), r.sources-1) }

// epoch is a member's part in one epoch.
type epoch struct {
	own, follows plan // what the running process knows
	unused       bool // it has written its own plan, and has not signed, confirmed or adopted
	// What any image has done. No rollback shrinks these.
	written, confirmed, signed uint16
	again                      uint16 // signed by two processes, and so perhaps with two heads
}

var blank = epoch{own: none, follows: none}

// member is an honest member.
type member struct {
	owns          int8    // the first epoch that the process owns
	quiet         int8    // the start slot, as long as that matters
	acted         int8    // the latest slot in which any image has acted
	latest        int8    // the latest epoch that the process has been in
	stored        int8    // the last target in the store, which every start empties
	lowest, setIn int8    // the lowest source, and the epoch in which it was last set
	limit         int8    // the signing limit's source, or noLimit
	backed        int8    // the highest source that any image has backed; kept only for vouches
	said          [3]int8 // for each source, the latest epoch for which any image has reported it, or less
	marked        bool    // for the goals: a proven start found no plan for its epoch, or a plan has moved
	onlyConfirmed bool    // for confirmerFalls: the lowest source is that of a plan which the process has not signed under
	in            [2]epoch
	keeping
}

// state holds the 2f+1 honest members. The f liars have signed, confirmed and reported everything,
// so f+1 honest members make a signature, and f+1 honest others make a quorum of others.
type state struct {
	t      int8   // the latest slot that any member may take for begun
	closed int8   // the highest source signed in an epoch that nobody can be in any more
	past   uint16 // the signatures in the slots of the oldest epoch that are over
	m      [5]member
}

func (r *rules) first() (s state) {
	s.t = firstEpoch*r.slots - 1 + r.lag
	for i := range r.honest() {
		m := &s.m[i]
		*m = member{owns: firstEpoch, quiet: -1, limit: noLimit, said: [3]int8{-1, -1, -1}, in: [2]epoch{blank, blank}}
		if m.keeps = i < r.honest()-r.bare; m.keeps {
			m.plain = i >= r.honest()-r.plain
			m.kept[inKeeper] = firstDisk
			if r.tpm && !m.plain {
				m.kept[inTPM] = firstDisk
			}
		}
		r.tidy(&s, m)
	}
	return s
}

func (r *rules) oldestSlot(s *state) int8 { return s.t - r.lag }
func (r *rules) oldest(s *state) int8     { return r.oldestSlot(s) / r.slots }

// report is the lowest source for a past epoch, and the plan's source for the latest.
func (m *member) report(e int8) (source int8, ok bool) {
	switch p := m.in[e%2].follows; {
	case m.untold:
	case e < m.latest:
		return m.lowest, true
	case p != none:
		return p.source(), true
	}
	return 0, false
}

// tidy has a member give every report that it may, which is the worst case, and forgets what can no longer matter.
func (r *rules) tidy(s *state, m *member) {
	m.acted = max(m.acted, r.oldestSlot(s))
	m.latest = max(m.latest, m.acted/r.slots)
	m.owns = max(m.owns, m.latest)
	if m.lowest == 0 {
		m.setIn = 0
	}
	if m.quiet < m.acted {
		m.quiet = -1
	}
	if m.stored < m.latest {
		m.stored = 0
	}
	for e := max(m.latest-1, 0); e <= m.latest; e++ {
		for source, ok := m.report(e); ok && source < r.sources-1; source++ {
			m.said[source] = max(m.said[source], e)
		}
	}
	if oldest := r.oldest(s); oldest < m.latest {
		old := &m.in[oldest%2]
		old.own, old.follows, old.unused = none, none, false
		if oldest < m.acted/r.slots {
			old.written = 0
		}
	}
	r.tidyKeeping(m)
}

// settle lets every lowest source fall as far as it may, which only allows more, and forgets idle reports.
func (r *rules) settle(s *state) {
	for fell := true; fell; {
		fell = false
		for i := range r.honest() {
			m := &s.m[i]
			if m.lowest == 0 {
				continue
			}
			reports := r.others(s, i, func(o *member) bool { return o.said[m.lowest-1] >= m.setIn })
			if reports > r.f || m.onlyConfirmed && reports == r.f {
				m.lowest--
				r.tidy(s, m)
				fell = true
			}
		}
	}
	for i := range r.honest() {
		for source, e := range s.m[i].said {
			awaits := func(o *member) bool { return o.setIn == e && int(o.lowest) > source }
			for e >= 0 && e < r.oldest(s) && r.others(s, i, awaits) == 0 {
				e--
			}
			s.m[i].said[source] = e
		}
	}
}

// others counts the honest members but one that pass a test.
func (r *rules) others(s *state, but int, test func(*member) bool) (n int) {
	for i := range r.honest() {
		if i != but && test(&s.m[i]) {
			n++
		}
	}
	return n
}

// signatures returns the votes of an epoch that have f+1 honest partials.
func (r *rules) signatures(s *state, e int8) uint16 {
	var atLeast [4]uint16
	for i := range r.honest() {
		x := s.m[i].in[e%2].signed
		atLeast[3] |= atLeast[2] & x
		atLeast[2] |= atLeast[1] & x
		atLeast[1] |= x
	}
	if e == r.oldest(s) {
		return atLeast[r.f+1] | s.past
	}
	return atLeast[r.f+1]
}

// How a search ends.
const (
	safe         = ""
	doubleVote   = "a double vote"
	surroundVote = "a surrounding vote"
	overHandover = "a signature over a handover"
	goalReached  = "the goal"
)

func (r *rules) verdict(s *state) string {
	top := s.closed
	for e := r.oldest(s); e <= r.oldest(s)+1; e++ {
		votes := r.signatures(s, e)
		if votes == 0 {
			continue
		}
		p := plan(bits.TrailingZeros16(votes))
		// Two heads take one member's two partials, and enough others to share out.
		partials := r.others(s, -1, func(o *member) bool { return p.in(o.in[e%2].signed) }) +
			r.others(s, -1, func(o *member) bool { return p.in(o.in[e%2].again) })
		if votes&(votes-1) != 0 || partials >= 2*(r.f+1) {
			return doubleVote
		}
		if p.source() < top {
			return surroundVote
		}
		top = p.source()
		if r.flaw == goalEdge && top > 0 || r.flaw == goalSpell && top < r.highest(e) || r.flaw == goalMove {
			if r.others(s, -1, func(o *member) bool { return o.marked && p.in(o.in[e%2].signed) }) == r.honest() {
				return goalReached
			}
		}
	}
	if r.others(s, -1, func(o *member) bool { return o.limit < top }) > r.f {
		return overHandover
	}
	return safe
}

// tick begins the next slot. ok is false past the last epoch.
func (r *rules) tick(s *state) (n state, ok bool) {
	n = *s
	n.t++
	if old := r.oldest(s); r.oldest(&n) != old {
		if votes := r.signatures(s, old); votes != 0 {
			n.closed = plan(bits.TrailingZeros16(votes)).source()
		}
		for i := range r.honest() {
			n.m[i].in[old%2], n.m[i].marked = blank, false
		}
		n.past = 0
	} else {
		over := uint16(1)<<(4*(r.oldestSlot(&n)%r.slots)) - 1
		n.past = r.signatures(s, old) & over
		for i := range r.honest() {
			n.m[i].in[old%2].signed &^= over
			n.m[i].in[old%2].again &^= over
		}
	}
	for i := range r.honest() {
		r.tidy(&n, &n.m[i])
	}
	r.settle(&n)
	return n, n.t < (r.epochs+1)*r.slots
}

// Package ballots_test searches the rules by which a committee votes with no instance of QBFT, in frames that it shares
// with other committees, and joins an instance later. README.md says what it shows.
package ballots_test

import "slices"

// The values: the slot's block, and an older head that every node has.
const (
	none = iota
	block
	olderHead
)

// The committee has four members. Each of its three honest ones also sits in another committee, with another liar.
const (
	f      = 1
	quorum = 2*f + 1
	honest = quorum
)

// memory is what a process holds for this committee.
type memory struct {
	first, prepared, later   uint8 // its first vote, its Commit in that round, and its vote in a led round
	marked, decided          bool  // decided is on marks
	joined, left, hasRestart bool  // it has an instance; that has left the first round
}

// said is what a member has ever sent. The liar adds to every count, differently for each reader.
type said struct {
	first, committed, later [olderHead + 1]bool
	sighted, marked, waived bool
	bare                    bool // it has marked with no check of a sighting, and so sent no proof
	packed                  bool // a first vote of its has gone to every member in a shared frame
	markedElsewhere         bool // and a reader counts that mark here. The other committee can always give it a proof
}

type member struct {
	memory
	said said
}

type state struct {
	members [honest]member
	decided [olderHead + 1]bool
}

// world is one search's rules.
type world struct {
	earlier int // how many of the last members run v0.3.1, which has its instance from the start
	controls
}

// controls weaken one rule each.
type controls struct {
	markServesAll, markBindsAll, strangersProve, fewerMarks, fewerUnchecked bool
	joinForgetsMark, joinForgetsVote, joinForgetsDecision                   bool
	restartVotes, earlierGetsSharedFrame, deciderStaysOut                   bool
}

func (s *state) count(matches func(said) bool) (n int) {
	for _, m := range s.members {
		if matches(m.said) {
			n++
		}
	}
	return n
}

func (w world) isEarlier(i int) bool { return i >= honest-w.earlier }

// hasProof reports whether the liar can complete a proof of the block.
func (w world) hasProof(s *state) bool {
	return w.strangersProve || s.count(func(o said) bool { return o.sighted }) > 0
}

func (w world) marks(s *state) int {
	return s.count(func(o said) bool { return o.marked || o.markedElsewhere })
}

// held is Instance.heldFrom. model/marks has the release by Seconds.
func (w world) held(s *state, m member, v uint8) bool {
	against := s.count(func(o said) bool { return o.first[olderHead] })
	return m.marked && v != block && against+f < quorum && s.count(func(o said) bool { return o.waived }) < honest
}

// justified reports whether a quorum's reports, the liar's among them, leave a leader free or bind it to a value.
func (w world) justified(s *state, v uint8) bool {
	reports := f
	for _, m := range s.members {
		if m.left && (m.prepared == none || m.prepared == v) {
			reports++
		}
	}
	return reports >= quorum
}

// steps calls next with each state that one member's step leads to.
func (w world) steps(s *state, i int, next func(state)) {
	m := s.members[i]
	step := func(allowed bool, change func(*member)) {
		if t := *s; allowed {
			change(&t.members[i])
			next(t)
		}
	}
	cast := func(m *member, v uint8) {
		m.first, m.said.first[v] = v, true
		m.said.packed = m.said.packed || !m.joined && w.earlierGetsSharedFrame
	}
	mark := func(m *member) {
		cast(m, block)
		m.marked, m.said.marked = true, true
	}
	step(m.first == none, func(m *member) { cast(m, block); m.said.sighted = true })
	step(m.first != olderHead && !m.left && w.hasProof(s), mark)
	sighted := s.count(func(o said) bool { return o.sighted })
	step(!m.joined && !m.marked && sighted+f >= quorum-one(w.fewerUnchecked), func(m *member) { mark(m); m.said.bare = true })
	step(true, func(m *member) { // it marks in its other committee, and the frame comes here too
		m.said.markedElsewhere = w.markServesAll
		if w.markBindsAll && m.first != olderHead && !m.left {
			mark(m)
		}
	})
	if t := *s; w.marks(s)+f >= quorum-one(w.fewerMarks) && !m.said.waived {
		t.members[i].decided, t.decided[block] = true, true
		next(t)
	}
	step(w.mayJoin(m), func(m *member) {
		m.joined = true
		m.marked = m.marked && !w.joinForgetsMark
		m.decided = m.decided && !w.joinForgetsDecision
		if w.joinForgetsVote && !m.marked {
			m.first = none
		}
	})
	// A process that has restarted takes no step in that slot, so it is as one that is slow.
	step(w.restartVotes && !m.hasRestart, func(m *member) { m.memory = memory{hasRestart: true, joined: w.isEarlier(i)} })
	if !m.joined {
		return
	}
	step(m.first == none, func(m *member) { cast(m, olderHead) })
	step(m.first != none, func(m *member) { m.left = true })
	step(!m.decided, func(m *member) { m.said.waived = true })
	for v := uint8(block); v <= olderHead; v++ {
		prepared := s.count(func(o said) bool { return o.first[v] })+f >= quorum
		step(prepared && !m.left && m.prepared == none, func(m *member) { m.prepared, m.said.committed[v] = v, true })
		known := v == olderHead || w.hasProof(s)
		step(m.left && m.later == none && known && !w.held(s, m, v) && w.justified(s, v), func(m *member) {
			m.later, m.said.later[v] = v, true
		})
	}
}

// mayJoin: a member may leave its ballot at any moment, for a frame that does not fit or because time is running out.
func (w world) mayJoin(m member) bool {
	return !m.joined && (!m.decided || !w.deciderStaysOut)
}

// settle notes what the liar can have some member decide by Commits, and sorts the members of each program.
func (w world) settle(s *state) {
	for v := block; v <= olderHead; v++ {
		commits := s.count(func(o said) bool { return o.committed[v] })
		later := s.count(func(o said) bool { return o.later[v] })
		s.decided[v] = s.decided[v] || max(commits, later)+f >= quorum
	}
	byKey := func(a, b member) int { return a.key() - b.key() }
	slices.SortFunc(s.members[:honest-w.earlier], byKey)
	slices.SortFunc(s.members[honest-w.earlier:], byKey)
}

func (m member) key() int {
	key := int(m.first)<<4 | int(m.prepared)<<2 | int(m.later)
	for _, bit := range [...]bool{m.marked, m.decided, m.joined, m.left, m.hasRestart, m.said.sighted, m.said.marked, m.said.waived, m.said.bare} {
		key = key<<1 | one(bit)
	}
	return key
}

// lands reports whether an honest leader can finish, though the liar says no more: each member reads every first vote,
// each gives its report unless f+1 can tell it the decision, the reports name one value at most,
// and a member that its mark holds has the proof to show.
func (w world) lands(s *state) bool {
	out, deciders := 0, 0
	for i, m := range s.members {
		if m.said.packed && w.earlier > one(w.isEarlier(i)) {
			return false
		}
		if m.said.bare && s.count(func(o said) bool { return o.sighted }) <= f {
			return false // the liar's sighting was false
		}
		out += one(!m.joined && !w.mayJoin(m))
		deciders += one(m.decided && m.joined)
	}
	held := slices.ContainsFunc(s.members[:], func(m member) bool { return w.held(s, m, olderHead) })
	torn := s.count(func(o said) bool { return o.committed[block] })*s.count(func(o said) bool { return o.committed[olderHead] }) > 0
	return (out == 0 || deciders > f) && !torn && (!held || w.hasProof(s))
}

// broken names the property that a state breaks, or is empty.
func (w world) broken(s *state) string {
	switch {
	case s.decided[block] && s.decided[olderHead]:
		return "agreement"
	case s.decided[block] && s.count(func(o said) bool { return o.sighted }) == 0:
		return "validated"
	case !w.lands(s):
		return "lands"
	}
	return ""
}

// search visits every state, or stops at the first that breaks the wanted property. With none, it stops at any.
func (w world) search(wanted string) (states int, broken string, at state) {
	var start state
	for i := range start.members {
		start.members[i].joined = w.isEarlier(i)
	}
	visited, queue := map[state]struct{}{start: {}}, []state{start}
	for len(queue) > 0 {
		s := queue[0]
		queue = queue[1:]
		if broken := w.broken(&s); broken != "" && (wanted == "" || broken == wanted) {
			return len(visited), broken, s
		}
		for i := range s.members {
			w.steps(&s, i, func(t state) {
				w.settle(&t)
				if _, known := visited[t]; !known {
					visited[t] = struct{}{}
					queue = append(queue, t)
				}
			})
		}
	}
	return len(visited), "", state{}
}

func one(b bool) int {
	if b {
		return 1
	}
	return 0
}

// Package marks_test searches the rules by which a quorum of marked first votes decides. README.md says what it shows.
package marks_test

import (
	"math/bits"
	"slices"
)

// The values: two blocks of this slot, and an older head that every node has.
const (
	none = iota
	block
	otherBlock
	olderHead
	values
)

const (
	maxHonest = 5
	maxRounds = 3
)

type valueSet uint8

func (s valueSet) has(v uint8) bool { return s&(1<<v) != 0 }
func (s valueSet) size() int        { return bits.OnesCount8(uint8(s)) }

// member is an honest member. One that has restarted takes no further step, as does one that is only slow.
type member struct {
	round, first uint8
	marked       bool
	committed    [maxRounds + 1]uint8 // by round
	saw          valueSet             // for which it has sent a Second or a Commit
	voted, spoke bool                 // in its present round: it has sent a Prepare; a Second or a Commit
}

// state holds what the honest members have sent. The f liars add to every count, differently for each reader.
type state struct {
	members        [maxHonest]member
	prepares, seen [maxRounds + 1][values]uint8 // by round; seen counts Seconds and Commits
	lastVote       [values]uint8                // the last round with an honest Prepare
	decided        valueSet                     // the liars can let some honest member decide these

	// These count honest members, in a world with waivers. It does not matter which members they are.
	waivers, deciders uint8
}

// world is one search's bounds and rules.
type world struct {
	f, rounds int
	oneBlock  bool // the slot's proposer has made one block
	waives    bool // any member may waive at any time, so a decision on marks is a step of its own
	// mixed lets any member commit with no Second: it runs the earlier program, expects no marks, or has missed one.
	// Only agreement is then promised.
	mixed bool
	controls
}

// controls weaken one rule each.
type controls struct {
	fewerMarks, noPromise, fewerAgainst, fewerSeen, fewerSightings, restartVotes bool
	marksAny, noSeconds, fewerSeconds, neverSeen, noProof, leaderIgnoresMarks    bool
	leaderTrustsSeconds, fewerWaivers, deciderWaives, waiverDecides              bool
}

func (w world) quorum() int              { return 2*w.f + 1 }
func (w world) honest(s *state) []member { return s.members[:w.quorum()] }

func (w world) count(s *state, matches func(member) bool) (n int) {
	for _, m := range w.honest(s) {
		n += one(matches(m))
	}
	return n
}

func (w world) firstVotes(s *state, v uint8) int {
	return w.count(s, func(m member) bool { return m.first == v })
}

// ruledOut is Instance.ruledOut, with the help of so many liars.
func (w world) ruledOut(s *state, v uint8, liars int) bool {
	against := w.count(s, func(m member) bool { return m.first != none && m.first != v })
	sawOther := w.count(s, func(m member) bool { return m.saw&^(1<<v) != 0 })
	return against+liars >= w.quorum()-one(w.fewerAgainst) || !w.neverSeen && sawOther+liars > w.f-one(w.fewerSeen)
}

func (w world) free(s *state, round uint8, liars int) bool {
	return liars+w.preparedBefore(s, 1, round) >= w.quorum()
}

// bound is Committee.Bound, on the reports of the members that have reached a round, and the best ones of so many liars.
func (w world) bound(s *state, v, round uint8, liars int) bool {
	for p := uint8(1); p <= s.lastVote[v] && p < round; p++ {
		claims := w.count(s, func(m member) bool { return m.round >= round && m.prepared(round) == p && m.committed[p] == v })
		if claims+liars > 0 && liars+claims+w.preparedBefore(s, p, round) >= w.quorum() {
			return true
		}
	}
	return false
}

func (w world) preparedBefore(s *state, p, round uint8) int {
	return w.count(s, func(m member) bool { return m.round >= round && m.prepared(round) < p })
}

// mayVote reports whether some leader can get a member's Prepare for a value, in a round after the first.
func (w world) mayVote(s *state, m member, v uint8) bool {
	known := v == olderHead || w.firstVotes(s, v) > 0 || w.fewerSightings
	held := m.marked && v != m.first && !w.ruledOut(s, m.first, w.f) && !w.noPromise
	held = held && int(s.waivers) < w.quorum()-one(w.fewerWaivers)
	return known && !held && (w.free(s, m.round, w.f) || w.bound(s, v, m.round, w.f))
}

// steps calls next with each state that one member's step leads to.
func (w world) steps(s *state, i int, next func(state)) {
	m := s.members[i]
	r := m.round
	if int(r) > w.rounds {
		return
	}
	step := func(change func(*state, *member)) {
		t := *s
		change(&t, &t.members[i])
		next(t)
	}
	if m.first != none {
		step(func(_ *state, m *member) {
			m.round, m.voted, m.spoke = r+1, false, false
			m.marked = m.marked && !w.restartVotes
		})
	}
	for v := uint8(block); v < values; v++ {
		vote := func(t *state, m *member) {
			m.voted = true
			t.prepares[r][v]++
			t.lastVote[v] = max(t.lastVote[v], r)
		}
		switch {
		case m.voted, v == otherBlock && w.oneBlock:
		case r == 1: // the liars' sightings can complete a proof of any block that a member has, or be withheld
			step(func(t *state, m *member) { vote(t, m); m.first = v })
			step(func(t *state, m *member) { vote(t, m); m.first, m.marked = v, v != olderHead || w.marksAny })
		case w.mayVote(s, m, v):
			step(vote)
		}
		if int(s.prepares[r][v])+w.f < w.quorum() || m.committed[r] != none {
			continue
		}
		second := func(t *state, m *member) {
			t.seen[r][v] += uint8(one(!m.spoke))
			m.spoke = true
			m.saw |= 1 << v
		}
		step(second)
		if w.mayCommit(s, m, v) {
			step(func(t *state, m *member) { second(t, m); m.committed[r] = v })
		}
	}
}

// mayCommit is Instance.awaitsSeconds. Unless the world is mixed, each honest mark has come before any quorum of Prepares.
func (w world) mayCommit(s *state, m member, v uint8) bool {
	mayHold := w.count(s, func(o member) bool { return o.first == none || o.marked && o.first != v })
	return w.mixed || w.noSeconds || mayHold == 0 || int(s.seen[m.round][v])+w.f >= w.quorum()-one(w.fewerSeconds)
}

func (w world) marksDecide(s *state, v uint8) bool {
	return w.count(s, func(m member) bool { return m.marked && m.first == v })+w.f >= w.quorum()-one(w.fewerMarks)
}

// waiverSteps calls next with each state in which one more member has waived, or the first has decided on marks.
func (w world) waiverSteps(s *state, next func(state)) {
	if int(s.waivers)+int(s.deciders)*one(!w.deciderWaives) < w.quorum() {
		t := *s
		t.waivers++
		next(t)
	}
	for v := uint8(block); v < values; v++ {
		if w.marksDecide(s, v) && (int(s.waivers) < w.quorum() || w.waiverDecides) {
			t := *s
			t.deciders, t.decided = 1, t.decided|1<<v
			next(t)
		}
	}
}

// settle notes what can be decided, forgets the rounds that all have left, and sorts the members.
func (w world) settle(s *state) {
	for v := uint8(block); v < values; v++ {
		decides := !w.waives && w.marksDecide(s, v)
		for r := 1; r <= w.rounds; r++ {
			decides = decides || w.count(s, func(m member) bool { return m.committed[r] == v })+w.f >= w.quorum()
		}
		s.decided |= valueSet(one(decides)) << v
	}
	slices.SortFunc(w.honest(s), func(a, b member) int { return a.key() - b.key() })
	for r := range s.members[0].round {
		s.prepares[r], s.seen[r] = [values]uint8{}, [values]uint8{}
	}
}

// key orders members by their rounds first.
func (m member) key() (key int) {
	for _, field := range []int{
		int(m.round), int(m.first), one(m.marked), int(m.saw), one(m.voted), one(m.spoke),
	} {
		key = key<<4 | field
	}
	for _, v := range m.committed {
		key = key<<2 | int(v)
	}
	return key
}

// prepared returns the round that a member's report for a round names.
func (m member) prepared(round uint8) uint8 {
	p := round - 1
	for p > 0 && m.committed[p] == none {
		p--
	}
	return p
}

// lands reports whether an honest leader with all honest reports can finish, though the liars only mislead it.
// No further node ever gets the slot's block: a member needs f+1 votes for it, or a mark's proof.
// Marks on two blocks of one slot are excused.
func (w world) lands(s *state) bool {
	last := uint8(w.rounds + 1)
	if w.mixed || s.members[0].round != last {
		return true
	}
	var held, justified, claimed valueSet
	for v := uint8(block); v < values; v++ {
		marked := w.count(s, func(m member) bool { return m.marked && m.first == v }) > 0
		held |= valueSet(one(marked && !w.ruledOut(s, v, 0))) << v
		justified |= valueSet(one(w.free(s, last, 0) || w.bound(s, v, last, 0))) << v
		claimed |= valueSet(one(w.bound(s, v, last, w.f))) << v
	}
	if held.size() != 1 {
		return held == 0 && justified != 0 || held.has(block) && held.has(otherBlock)
	}
	v := uint8(bits.TrailingZeros8(uint8(held)))
	seconds := w.f + w.count(s, func(m member) bool { return m.saw&^held != 0 }) // as the liars show them to the leader
	misled := seconds >= w.quorum() || w.leaderTrustsSeconds && seconds > w.f || w.leaderIgnoresMarks && claimed&^held != 0
	return justified.has(v) && !misled && (w.firstVotes(s, v) > w.f || !w.noProof)
}

// broken names the property that a state breaks, or is empty.
func (w world) broken(s *state) string {
	switch {
	case s.decided.size() > 1:
		return "agreement"
	case s.decided.has(block) && w.firstVotes(s, block) == 0:
		return "validated"
	case !w.lands(s):
		return "lands"
	}
	return ""
}

// search visits every state, or stops at the first that breaks a property.
func (w world) search() (states int, broken string, at state) {
	var start state
	for i := range w.honest(&start) {
		start.members[i].round = 1
	}
	visited, stack := map[state]struct{}{start: {}}, []state{start}
	visit := func(t state) {
		w.settle(&t)
		if _, known := visited[t]; !known {
			visited[t] = struct{}{}
			stack = append(stack, t)
		}
	}
	for len(stack) > 0 {
		s := stack[len(stack)-1]
		stack = stack[:len(stack)-1]
		if broken := w.broken(&s); broken != "" {
			return len(visited), broken, s
		}
		for i := range w.honest(&s) {
			w.steps(&s, i, visit)
		}
		if w.waives {
			w.waiverSteps(&s, visit)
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

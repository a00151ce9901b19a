package blocks_test

import (
	"cmp"
	"math/bits"
	"slices"
)

const (
	honest, quorum, mostRounds = 3, 3, 3

	goodA, goodB, stale, cheap, unheld = 1, 2, 3, 4, 5 // values. Nobody honest has the last one's block
)

// What a member's node gives it.
const (
	fresh   = iota // the head: it can check the good blocks, and knows the stale parent to be stale
	lagging        // an old head: it can check only the stale block
	silent         // nothing: it lends its share
)

type member struct {
	round           uint8 // 0 until it joins, and rounds+1 once it has left the last
	prepare, commit [mostRounds + 1]uint8
	decided, signed uint8
}

type state [honest]member

// world is what one search holds fixed.
type world struct {
	rounds uint8
	nodes  [honest]int
	begun  bool   // the slot has truly begun. If not, no honest node confirms it
	off    string // the rule that a control takes out
}

func (s *state) count(has func(m *member) bool) (n int) {
	for i := range s {
		if has(&s[i]) {
			n++
		}
	}
	return n
}

func (m *member) prepared(before uint8) (p uint8) {
	for r := uint8(1); r < before; r++ {
		if m.commit[r] != 0 {
			p = r
		}
	}
	return p
}

func (m *member) votedFor(v, from, before uint8) bool {
	for r := max(from, 1); r < before && r <= mostRounds; r++ {
		if m.prepare[r] == v {
			return true
		}
	}
	return false
}

// justified is Committee.Free or Committee.Bound, on all honest reports and the liar's best one.
func (w world) justified(s *state, v, r uint8) bool {
	if r == 1 || w.off == "reports" {
		return true
	}
	for p := uint8(0); p < r; p++ {
		reported := func(m *member) bool { return m.round >= r }
		unopposed := 1 + s.count(func(m *member) bool {
			q := m.prepared(r)
			return reported(m) && (q < p || q == p && (p == 0 || m.commit[p] == v))
		})
		voters := 1 + s.count(func(m *member) bool { return reported(m) && m.votedFor(v, p, r) })
		if unopposed >= quorum && (p == 0 || voters >= 2) {
			return true
		}
	}
	return false
}

func (w world) mayVote(s *state, i int, v uint8) bool {
	if v == stale && w.nodes[i] == fresh && w.off != "barred" {
		return false
	}
	firstHand := w.nodes[i] == fresh && (v == goodA || v == goodB && !slices.Contains(w.nodes[:], lagging) || v == cheap && w.off == "floor" || v == unheld && w.off == "block-held") ||
		w.nodes[i] == lagging && v == stale || w.nodes[i] == silent && w.off == "lender-follows" && v != unheld
	return firstHand || 1+s.count(func(m *member) bool { return m.votedFor(v, 1, w.rounds+1) }) >= 2
}

// answered counts the honest members that have answered in a round, for the patient timer.
func (w world) answered(s *state, i int) int {
	r, commits := s[i].round, s[i].commit[s[i].round] != 0
	return s.count(func(m *member) bool {
		return m.commit[r] != 0 && (commits || w.off != "commits-answer") || !commits && m.prepare[r] != 0 ||
			m.round > r && w.off != "leavers-answer" || m.signed != 0 && w.off != "signers-answer"
	})
}

// moves calls next with each successor, and reports whether one of them is sure to come with the liar silent.
func (w world) moves(s *state, next func(state)) (forced bool) {
	for i := range s {
		me, r := &s[i], s[i].round
		do := func(sure bool, change func(m *member)) {
			n := *s
			change(&n[i])
			forced = forced || sure
			next(n)
		}
		if r == 0 {
			words, needed := s.count(func(m *member) bool { return m.round > 0 }), 2
			if w.off == "word-of-f+1" {
				needed = 1
			}
			if confirmed := w.nodes[i] != silent && w.begun; confirmed || words+1 >= needed {
				do(confirmed || words >= needed, func(m *member) { m.round = 1 })
			}
			continue
		}
		enter := func(sure bool, to uint8) {
			do(sure, func(m *member) { m.round = to })
		}
		for v := uint8(goodA); v <= unheld; v++ {
			if r <= w.rounds && me.prepare[r] == 0 && w.justified(s, v, r) && w.mayVote(s, i, v) {
				do(false, func(m *member) { m.prepare[r] = v })
			}
			for p := uint8(1); p <= min(r, w.rounds); p++ {
				votes := s.count(func(m *member) bool { return m.prepare[p] == v })
				if (p == r || p == 1 && w.off == "no-late-commit") && me.commit[p] == 0 && votes+1 >= quorum {
					if p == r {
						do(votes >= quorum, func(m *member) { m.commit[p] = v })
					} else { // its reports are signed, so only the decision sees this Commit
						do(false, func(m *member) { m.commit[0] = v })
					}
				}
				if w.off == "sign-on-decision" && p == r && me.commit[p] == v && me.signed == 0 {
					do(false, func(m *member) { m.signed = v })
				}
			}
			commits, claims := 0, s.count(func(m *member) bool { return m.decided == v })
			for p := uint8(1); p <= w.rounds; p++ {
				commits = max(commits, s.count(func(m *member) bool { return m.commit[p] == v || p == 1 && m.commit[0] == v }))
			}
			if me.decided == 0 && (commits+1 >= quorum || claims+1 >= 2) {
				// A member is told of a decision only once it has asked for another round.
				do(commits >= quorum || claims >= 2 && r > 1, func(m *member) { m.decided, m.signed = v, cmp.Or(m.signed, v) })
			}
		}
		if r > w.rounds {
			continue
		}
		// Leaving. Safety must hold whenever a member leaves, so that is always allowed. The patient timer says when it is sure.
		ahead := s.count(func(m *member) bool { return m.round > r })
		underway := r == 1 || s.count(func(m *member) bool { return m.round >= r }) >= quorum
		takesPart := me.prepare[r] != 0 || me.commit[r] != 0
		timerRuns := me.decided == 0 && underway
		enter(ahead >= 2 || timerRuns && (!takesPart && w.off != "unvoted-leave" || takesPart && w.answered(s, i) >= quorum), r+1)
	}
	return forced
}

func (w world) flaw(s *state, forced bool) string {
	knowers := 0
	for _, node := range w.nodes {
		if node == fresh {
			knowers++
		}
	}
	var decided, signed uint8
	for _, m := range s {
		decided |= 1 << m.decided &^ 1
		signed |= 1 << m.signed &^ 1
	}
	deciders := s.count(func(m *member) bool { return m.decided != 0 })
	pastBound := s.count(func(m *member) bool { return m.round > w.rounds }) > 0
	switch {
	case bits.OnesCount8(decided) > 1:
		return "agreement"
	case bits.OnesCount8(signed) > 1:
		return "split-partials"
	case decided&(1<<stale) != 0 && knowers >= 2:
		return "stale-parent"
	case decided&(1<<cheap) != 0:
		return "fees"
	case decided&(1<<unheld) != 0:
		return "nobody-holds-it"
	case !w.begun && s.count(func(m *member) bool { return m.round > 0 }) > 0:
		return "before-the-slot"
	case !forced && w.begun && s.count(func(m *member) bool { return m.round == 0 }) == 0 && deciders < honest && !pastBound:
		return "deadlock"
	}
	return ""
}

// key is the same for two states that differ only in the order of members with like nodes.
func (w world) key(s *state) (key [honest]uint32) {
	for i, m := range s {
		k := uint32(w.nodes[i])<<3 | uint32(m.round)
		for _, v := range [...]uint8{m.prepare[1], m.prepare[2], m.prepare[3], m.commit[0], m.commit[1], m.commit[2], m.commit[3], m.decided, m.signed} {
			k = k<<3 | uint32(v)
		}
		key[i] = k
	}
	slices.Sort(key[:])
	return key
}

// Package xmss checks, by exhaustive search, that a leaf of a distributed leanXMSS key never has two uses.
// README.md has the rules.
package xmss

import (
	"cmp"
	"slices"
	"testing"
)

// rank orders members that are alike.
func rank(m member) int {
	p, q := m.plans[former], m.plans[next]
	r := int(m.start)<<4 | int(m.limit)
	for _, part := range []set{m.released, m.record, m.handed, p.own<<2 | p.adopted | p.written<<4 | p.everAdopted<<6, q.own<<2 | q.adopted | q.written<<4 | q.everAdopted<<6} {
		r = r<<8 | int(part)
	}
	return r
}

// search returns the uses that were ever completed, and stops once one state has two. It shows each state to look.
func (r rules) search(look func(*state)) (states int, completed set, broken bool) {
	seen, todo := map[state]struct{}{}, []state{}
	visit := func(s state) {
		alike := s.members[:leaver]
		if !r.lane && !r.isNarrow(&s) { // the leaver stays for the whole epoch
			alike = s.members[:newcomer]
		}
		slices.SortFunc(alike, func(a, b member) int { return cmp.Compare(rank(a), rank(b)) })
		if _, known := seen[s]; !known {
			seen[s], todo = struct{}{}, append(todo, s)
			look(&s)
			uses := s.completed()
			completed, broken = completed|uses, broken || uses&(uses-1) != 0
		}
	}
	running := member{owns: true, cleared: true}
	for _, first := range []int8{leafEpoch, leafEpoch + 1} {
		visit(r.settle(state{birth - 1, first - lead, [4]member{running, running, running, running}}))
	}
	for ; len(todo) > 0 && !broken; todo = todo[1:] {
		r.steps(todo[0], visit)
	}
	return len(seen), completed, broken
}

func check(t *testing.T, lane bool, uses set, controls ...flaw) {
	shared := []flaw{"", noRecord, recordsMessage, noLimit, anyVouchClears, shortView, earlyPlans, proofMovesStart}
	for _, f := range slices.Concat(shared, controls) {
		t.Run(string(cmp.Or(f, "the rules")), func(t *testing.T) {
			states, completed, broken := rules{lane, f}.search(func(*state) {})
			t.Logf("%d states", states)
			if broken != (f != "") || !broken && completed != uses {
				t.Errorf("a leaf has two uses: %v. These can be completed: %08b", broken, completed)
			}
		})
	}
}

func TestAnAttestationsLeafHasOneUse(t *testing.T) {
	t.Parallel()
	check(t, false, 0x0f|use(next, 1, 0), noPlan, signsInStartSlot, fewConfirmations, vouchOwnsEpoch, proofOfAnyDisk)
}

func TestALanesLeafHasOneUse(t *testing.T) {
	t.Parallel()
	check(t, true, 0x33, noBirth, futureLeaf, lanesUncleared, byDutysSlot, handsEarly, handsLate, fewPeers, fewPlans)
}

// The searches take a start slot to be at or after each slot in which an earlier image has acted.
// Here a tick is 500 ms, a slot has two, and each reading of the clock may be a tick early or late.
func TestNoStartSlotPrecedesAnEarlierAct(t *testing.T) {
	for _, f := range []flaw{"", shortMargin} {
		margin, precedes := 2-rules{flaw: f}.less(shortMargin), false
		for acted := int8(1); acted < 9; acted++ {
			for started := acted; started < 9; started++ {
				for errors := range int8(9) {
					precedes = precedes || (started+errors/3-1+margin)/2 < (acted+errors%3-1)/2
				}
			}
		}
		if precedes != (f != "") {
			t.Errorf("with the flaw %q, a start slot precedes an act: %v", f, precedes)
		}
	}
}

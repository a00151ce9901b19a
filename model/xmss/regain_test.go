package xmss

import (
	"cmp"
	"testing"
)

// This file searches the rules by which a member signs at a lane's leaf that is older than its start, or than its seat.
// The leaf is born in slot 0. The liar signs each use, and calls each leaf unused.

const (
	fewWords         flaw = "the word of two others is enough"
	earlyWord        flaw = "a word of the start slot counts"
	noLead           flaw = "a word counts while an earlier message can still be signed"
	signsAfterWord   flaw = "a member signs for an earlier slot after its word"
	wordOfAnyLeaf    flaw = "a member speaks of a leaf that it lacks"
	wordOfUsedLeaf   flaw = "a member calls a used leaf unused"
	wordAfterEnd     flaw = "a member speaks for a generation that it may not sign for"
	mixedWords       flaw = "the words of two generations add up"
	newcomerInherits flaw = "a newcomer has the leaves of its seat"
	regainedForGood  flaw = "a regained leaf outlasts a start"
)

const (
	finalSlot = 5
	noMove    = finalSlot + 1
)

// holder is one honest member. Its slots count from the leaf's birth.
type holder struct {
	since    int8 // the first slot from which this process alone has had the seat
	closed   int8 // it signs for no earlier slot
	regained bool
	record   set

	// What any image has done. A word can come late, or again, so only the latest matters.
	said     [2]int8 // for each generation, the last slot in which it has called the leaf unused
	released set
}

type regainState struct {
	slot    int8
	holders [4]holder
}

// rivalUse can be signed in its generation, for its first slot and for regainRules.span slots more.
type rivalUse struct {
	generation int
	first      int8
}

type regainRules struct {
	flaw      flaw
	span      int8 // 0 for a block, and 1 for a message that is signed in several slots
	watermark int8
	// straggler still serves the former generation after the watermark. TestOneMemberAtMostServesAnEndedGeneration allows no second.
	straggler int
	uses      [2]rivalUse
}

func seated(i, generation int) bool { return i != [2]int{former: newcomer, next: leaver}[generation] }

func (r regainRules) serves(i, generation int, slot int8) bool {
	if generation == next {
		return seated(i, next) && slot >= r.watermark
	}
	return seated(i, former) && (slot < r.watermark || i == r.straggler)
}

func (r regainRules) mayRegain(s *regainState, i, generation int) bool {
	from := s.holders[i].since
	if r.flaw != noLead {
		from += r.span
	}
	if r.flaw == earlyWord {
		from--
	}
	words := 0
	for j, other := range s.holders {
		said := other.said[generation]
		if r.flaw == mixedWords {
			said = max(other.said[former], other.said[next])
		}
		if j != i && seated(j, generation) && said >= max(from, 1) {
			words++
		}
	}
	return seated(i, generation) && (words == quorum || words > 0 && r.flaw == fewWords)
}

// act has no consensus before a signature, and a request may reach the signer any number of slots late.
func (r regainRules) act(s *regainState, i int, become func(holder)) {
	h := s.holders[i]
	has := h.since == 0 || h.regained

	started := h
	started.since, started.closed, started.record = max(h.since, s.slot+1), 0, 0
	started.regained = h.regained && r.flaw == regainedForGood
	become(started)

	for generation := range 2 {
		speaks := r.serves(i, generation, s.slot) || r.flaw == wordAfterEnd && seated(i, generation)
		if speaker := h; speaks && (has || r.flaw == wordOfAnyLeaf) && (h.record == 0 || r.flaw == wordOfUsedLeaf) {
			speaker.said[generation], speaker.closed = s.slot, s.slot
			become(speaker)
		}
		if asker := h; !has && r.mayRegain(s, i, generation) {
			asker.regained = true
			become(asker)
		}
	}
	for index, u := range r.uses {
		bit := set(1) << index
		for slot := max(u.first, h.since); slot <= min(u.first+r.span, s.slot); slot++ {
			open := slot >= h.closed || r.flaw == signsAfterWord
			if signer := h; has && open && h.record&^bit == 0 && r.serves(i, u.generation, slot) {
				signer.record, signer.released = bit, h.released|bit
				become(signer)
			}
		}
	}
}

// search reports whether both uses can be completed, and whether one can be by two members that have regained the leaf.
func (r regainRules) search() (states int, broken, helps bool) {
	var first regainState
	if r.flaw != newcomerInherits {
		first.holders[newcomer].since = r.watermark
	}
	seen, todo := map[regainState]bool{first: true}, []regainState{first}
	visit := func(s regainState) {
		if seen[s] {
			return
		}
		seen[s], todo = true, append(todo, s)
		var once, twice, regained set
		for _, h := range s.holders {
			twice |= once & h.released
			once |= h.released
			if h.regained {
				helps = helps || regained&h.record != 0
				regained |= h.record
			}
		}
		broken = broken || twice == 0b11
	}
	for len(todo) > 0 && !broken {
		s := todo[len(todo)-1]
		todo = todo[:len(todo)-1]
		if s.slot < r.uses[1].first+r.span {
			visit(regainState{s.slot + 1, s.holders})
		}
		for i := range s.holders {
			r.act(&s, i, func(h holder) {
				if changed := s; h != s.holders[i] {
					changed.holders[i] = h
					visit(changed)
				}
			})
		}
	}
	return len(seen), broken, helps
}

// regainCases returns each pair of uses, with no move and with one in each slot.
func regainCases(f flaw) (cases []regainRules) {
	for span := range int8(2) {
		for second := range finalSlot - span {
			for first := range second + 1 {
				cases = append(cases, regainRules{f, span, noMove, leaver, [2]rivalUse{{former, first}, {former, second}}})
				for watermark := int8(1); watermark <= second+span && second+span < finalSlot-1; watermark++ {
					for choice := range 8 {
						uses := [2]rivalUse{{choice & 1, first}, {choice >> 1 & 1, second}}
						cases = append(cases, regainRules{f, span, watermark, leaver * (choice >> 2), uses})
					}
				}
			}
		}
	}
	return cases
}

func TestARegainedLeafHasOneUse(t *testing.T) {
	t.Parallel()
	for _, f := range []flaw{
		"", fewWords, earlyWord, noLead, signsAfterWord, wordOfAnyLeaf, wordOfUsedLeaf, wordAfterEnd, mixedWords,
		newcomerInherits, regainedForGood,
	} {
		t.Run(string(cmp.Or(f, "the rules")), func(t *testing.T) {
			total, broken, helps := 0, false, false
			for _, r := range regainCases(f) {
				states, breaks, helped := r.search()
				total, helps = total+states, helps || helped
				if broken = breaks; broken {
					break
				}
			}
			t.Logf("%d states", total)
			if broken != (f != "") || !broken && !helps {
				t.Errorf("a leaf has two uses: %v. Two members that have regained it can sign: %v", broken, helps)
			}
		})
	}
}

func TestOneMemberAtMostServesAnEndedGeneration(t *testing.T) {
	t.Parallel()
	r, most := rules{lane: true}, 0
	r.search(func(s *state) {
		serving := 0
		for i, m := range s.members {
			if m.cleared && r.serves(s, i, former) && r.serves(s, newcomer, next) {
				serving++
			}
		}
		most = max(most, serving)
	})
	if most != 1 {
		t.Errorf("%d honest members can serve a generation that has ended, want 1", most)
	}
}

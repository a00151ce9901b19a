package chainlog

import "math/bits"

// The properties of the auto-replace policy.
const (
	// fewSpares: the rule gives at most f seats of a committee to spares.
	fewSpares = "few_spares"
	// keepsThePause: the blocks of the first replacements of two leavers lie a pause apart.
	keepsThePause = "keeps_the_pause"
	// onlyTheDead: a leaver was dead within two epochs of its fixing.
	onlyTheDead = "only_the_dead"
	// mandateWins: a replacement never takes the place of a mandate's move.
	mandateWins = "mandate_wins"

	twoAreReplaced = "goal: the rule replaces two members"
)

// replacements is a committee of seven, in which three members die and return at will. A thief of the hot key gathers
// accusations, holds them back, and lands them in any block. The zero value of each switch is the rule.
type replacements struct {
	noSeatBound       bool
	pauseByAccusation bool // the pause runs by the times in the accusations
	accusationsLast   bool // for ever
	liarsAccuse       bool // f accusers are enough
	overrulesMandate  bool
}

const (
	pause                = 3
	accusationLife       = 2
	lastReplacementEpoch = 8
	spareSeats           = 2
)

type replacementState struct {
	now       epoch
	accused   [3]epoch // when the thief's accusations were signed, or 0
	untrue    uint8    // a set of members that were alive then
	replaced  uint8
	open      int8 // one more than the leaver of the rule's open move
	mandated  bool // a mandate's move is open
	leaver    int8 // one more than the latest
	begun     epoch
	begunReal epoch
	broke     string
}

func (replacements) start() replacementState { return replacementState{now: 1} }

func (m replacements) steps(s replacementState, take func(replacementState, label)) {
	step := stepsFrom(s, take)
	if s.now < lastReplacementEpoch {
		step(func(s *replacementState) { s.now++ }, "epoch %d begins", s.now+1)
	}
	step(func(s *replacementState) { s.mandated, s.open = !s.mandated, 0 }, "the guardian opens a move, or withdraws it")
	if s.open != 0 {
		step(func(s *replacementState) { s.replaced, s.open = s.replaced|1<<(s.open-1), 0 }, "the switch lands")
	}
	for i, at := range s.accused {
		if s.replaced&(1<<i) != 0 {
			continue
		}
		step(func(s *replacementState) { s.accused[i], s.untrue = s.now, s.untrue&^(1<<i) }, "%c is dead, and is accused", 'A'+i)
		if m.liarsAccuse {
			step(func(s *replacementState) { s.accused[i], s.untrue = s.now, s.untrue|1<<i }, "the liars accuse %c", 'A'+i)
		}
		if at != 0 && m.mayMend(s, int8(i+1), at) {
			step(func(s *replacementState) { m.mend(s, int8(i+1), at) }, "the replacement of %c lands", 'A'+i)
		}
	}
}

// clock is the time by which the pause runs.
func (m replacements) clock(s replacementState, accused epoch) epoch {
	if m.pauseByAccusation {
		return accused
	}
	return s.now
}

func (m replacements) mayMend(s replacementState, leaver int8, accused epoch) bool {
	return (s.now <= accused+accusationLife || m.accusationsLast) &&
		(s.leaver == 0 || s.leaver == leaver || m.clock(s, accused) >= s.begun+pause) &&
		(bits.OnesCount8(s.replaced) < spareSeats || m.noSeatBound) &&
		(!s.mandated || m.overrulesMandate)
}

func (m replacements) mend(s *replacementState, leaver int8, accused epoch) {
	switch {
	case s.mandated:
		s.broke = mandateWins
	case s.now > accused+accusationLife || s.untrue&(1<<(leaver-1)) != 0:
		s.broke = onlyTheDead
	case s.leaver != 0 && s.leaver != leaver && s.now < s.begunReal+pause:
		s.broke = keepsThePause
	}
	if s.leaver != leaver {
		s.leaver, s.begun, s.begunReal = leaver, m.clock(*s, accused), s.now
	}
	s.open = leaver
}

func (replacements) broken(s replacementState) []string {
	replaced := bits.OnesCount8(s.replaced)
	return failing(map[string]bool{s.broke: s.broke != "", fewSpares: replaced > spareSeats, twoAreReplaced: replaced == 2})
}

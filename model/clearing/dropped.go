package clearing

// oneList: no generation gets certificates for two lists of members.
const oneList = "one_list"

// dropped is the last part of rule 4. The log has a move for the next epoch, whose command has died. A takeover drops it
// unseen, and the pool orders a second move once its gate allows. A, B and C may go back to a disk from before all that.
// D lies: it signs both moves, tells the gate what it likes, and passes the first on. A thief of the hot key may ask too.
type dropped struct {
	handsOverUnheard bool
}

type droppedState struct {
	takeover, ordered bool

	unheard  set // the witnesses have not answered since its start
	inDoubt  set // it has started, and so the takeover keeps it from being cleared
	followed set // its log has the takeover
	limited  set // its disk has a limit
	first    set // has signed the dropped move
	second   set
}

func (dropped) start() droppedState                   { return droppedState{} }
func (dropped) canonical(s droppedState) droppedState { return s }

func (d dropped) steps(s droppedState, take func(droppedState, label)) {
	step := func(allowed bool, format string, who set, change func(*droppedState)) {
		if next := s; allowed {
			change(&next)
			take(next, label{format: format, who: who})
		}
	}
	kept := s.followed &^ s.limited &^ s.inDoubt
	step(!s.takeover, "the guardian takes over%.0s", 0, func(s *droppedState) { s.takeover = true })
	step(kept.size() >= quorum-1, "the gate goes by %s", kept, func(s *droppedState) { s.ordered = true })
	for i := range setOf("ABC").all {
		who := one(i)
		step(true, "%s starts from an old disk", who, func(s *droppedState) {
			s.unheard, s.inDoubt = s.unheard|who, s.inDoubt|who
			s.followed, s.limited = s.followed&^who, s.limited&^who
		})
		step(s.takeover, "%s follows the takeover", who, func(s *droppedState) { s.followed |= who })
		step(s.unheard.has(i), "the witnesses answer %s", who, func(s *droppedState) {
			if s.unheard &^= who; s.takeover { // rule 2's assumption
				s.followed |= who
			}
		})
		hasFirst, isHeard := !s.followed.has(i) && !s.limited.has(i), !s.unheard.has(i)
		step(hasFirst && (isHeard || d.handsOverUnheard), "%s signs the first move", who, func(s *droppedState) {
			s.first, s.limited = s.first|who, s.limited|who
		})
		step(s.ordered && s.followed.has(i) && !s.limited.has(i), "%s signs the second move", who, func(s *droppedState) {
			s.second, s.limited = s.second|who, s.limited|who
		})
	}
}

func (dropped) broken(s droppedState) []string {
	if min(s.first.size(), s.second.size()) >= quorum-1 {
		return []string{oneList}
	}
	return nil
}

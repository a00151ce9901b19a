package clearing

// excusing is a rule that the product does not have. A's tellings name the witness that it does without. After a start
// it need not hear that one, if both others have such a telling as its last, with the vote that is on its disk.
//
// B and C are honest, and D lies: it echoes and answers all, and says what suits. Votes are only counted, and each
// telling is one step. Clocks are sound, and nobody is resumed from a snapshot.
type excusing struct {
	today          bool // the rule is left out
	word           bool // the guardian may say that B or C is gone, at a start at which A has lost nothing
	answersUnsaved bool // a witness that answers A's challenge keeps A's last telling
	endsUntold     bool // an excuse ends with no telling to the others
}

const mostVotes = 2

type savedTelling struct {
	without set
	vote    uint8
}

type excusingState struct {
	catchingUp  bool
	without     set
	disk, given uint8 // A's last vote on its disk, and the last that it has given
	saved       [3]savedTelling
	again       bool
}

func (excusing) start() excusingState                    { return excusingState{} }
func (excusing) canonical(s excusingState) excusingState { return s }

func (e excusing) steps(s excusingState, take func(excusingState, label)) {
	honest := setOf("BC")
	step := func(l label, change func(*excusingState)) {
		next := s
		change(&next)
		take(next, l)
	}
	tell := func(s *excusingState, to set) {
		for j := range to.all {
			s.saved[j] = savedTelling{s.without, s.disk}
		}
	}
	answer := func(s *excusingState, by set) {
		s.catchingUp, s.disk, s.without = false, s.given, honest&^by
		for j := range by.all {
			if !e.answersUnsaved {
				s.saved[j] = savedTelling{}
			}
		}
	}
	for disk := range span(0, s.given).all {
		step(label{format: "A starts, with %[2]d votes on its disk", a: disk}, func(s *excusingState) {
			s.catchingUp, s.without, s.disk = true, 0, disk
		})
	}
	for i := range honest.all {
		silent, other := one(i), honest&^one(i)
		switch {
		case s.catchingUp:
			if e.word && s.disk == s.given {
				step(label{format: "the guardian says that %s is gone", who: silent}, func(s *excusingState) { answer(s, other) })
			}
			if !e.today && s.saved[3-i] == (savedTelling{silent, s.disk}) {
				step(label{format: "%s and D say that A had excused the third", who: other}, func(s *excusingState) {
					s.catchingUp, s.without = false, silent
				})
			}
		case s.without == 0:
			step(label{format: "A excuses %s, pauses, and tells the others", who: silent}, func(s *excusingState) {
				s.without = silent
				tell(s, other)
			})
		case s.without == silent:
			step(label{format: "%s is excused no more", who: silent}, func(s *excusingState) {
				if s.without = 0; !e.endsUntold {
					tell(s, other)
				}
			})
		}
	}
	if s.catchingUp {
		step(label{format: "all answer A"}, func(s *excusingState) { answer(s, honest) })
	} else if s.disk < mostVotes {
		step(label{format: "A votes, and tells %s and D", who: honest &^ s.without}, func(s *excusingState) {
			s.again = s.disk < s.given
			s.disk++
			s.given = s.disk
			tell(s, honest&^s.without)
		})
	}
}

func (excusing) broken(s excusingState) []string {
	if s.again {
		return []string{forgetsNoVote}
	}
	return nil
}

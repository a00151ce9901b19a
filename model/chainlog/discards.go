package chainlog

// The properties of an order for a new validator.
const (
	// staysDiscarded: once a discard has ended, no folder or backup makes the key of an order from before it.
	staysDiscarded = "stays_discarded"
	// staysOrdered: an order ends only by a discard that has come after it.
	staysOrdered = "stays_ordered"

	madeAfterADrop = "goal: a dropped key is made"
)

// discards is one validator id, which the owner orders twice. One folder orders it, and may go back to any backup or lose
// its book. Any folder may discard, with or without the guardian. The zero value of each switch is the rule.
type discards struct {
	discardStaysHome bool // a discard of a dropped key writes nothing to the log
	discardUnread    bool // a folder does not look for discards in the log
	needsNoOrder     bool // a dropped key is ordered again unless the folder knows of a discard
	barDiscards      bool // a bar's withdrawal counts as a discard
	memoCountsAgain  bool // so does each copy of a discard's memo
}

type discardState struct {
	order              int8 // the number of the owner's last, which the log has had
	book               int8 // the order that stands in the folder, or zero
	discarded          int8 // the last order that the owner has discarded
	shown              int8 // the last that the log shows as discarded
	open, wasDropped   bool
	made, endedUnasked bool
}

func (discards) start() discardState { return discardState{} }

func (m discards) steps(s discardState, take func(discardState, label)) {
	if s.made {
		return
	}
	step := stepsFrom(s, take)
	if s.order < 2 && s.order == s.discarded && !s.open {
		step(func(s *discardState) { s.order, s.book, s.open = s.order+1, s.order+1, true }, "the owner orders the key")
	}
	for backup := range s.order + 1 {
		step(func(s *discardState) { s.book = backup }, "the folder's book goes back to order %d", backup)
	}
	step(func(s *discardState) {
		if s.open || !m.discardStaysHome {
			s.shown = s.order
		}
		s.open, s.discarded = false, s.order
	}, "another folder discards")
	if s.shown > 0 && m.memoCountsAgain && !s.open {
		step(func(s *discardState) { s.shown = s.order }, "a stranger copies the memo")
	}
	switch isShown := s.book <= s.shown && !m.discardUnread; {
	case s.open:
		step(func(s *discardState) { s.made = true }, "the key is made")
		step(func(s *discardState) {
			if s.open, s.wasDropped = false, true; m.barDiscards {
				s.shown = s.order
			}
		}, "a bar drops the key")
	case s.book > 0 && isShown:
		step(func(s *discardState) { s.book, s.endedUnasked = 0, s.book > s.discarded }, "the folder ends its order")
	case s.book > 0 || m.needsNoOrder && s.order > 0:
		step(func(s *discardState) { s.open = true }, "the folder orders the key again")
	}
}

func (discards) broken(s discardState) []string {
	return failing(map[string]bool{
		staysDiscarded: s.made && s.order == s.discarded,
		staysOrdered:   s.endedUnasked,
		madeAfterADrop: s.made && s.wasDropped && s.order == 2,
	})
}

package clearing

// votersShow: a hot key alone cannot silence more than f witnesses, however long it makes the log.
const votersShow = "voters_show"

// room is the asking, where a copy of the log can be full. The witnesses decide one entry. That is a watermark, or else
// it admits the witnesses of a takeover, who then decide one. Only a copy that has the admission can take the notice.
type room struct {
	faulty    set  // these lie, or lose their logs: they may vote, and answer with nothing
	takeover  bool // the entry is the admission
	allAnswer bool // the member hears all four

	fullAnswers bool // a full witness answers with what it has
	fullAsks    bool // a full member goes by the witnesses that have nothing to give it
	fullVotes   bool // a witness votes for an entry that fills its log, or that it cannot save
}

const roomWitnesses = set(1<<4 - 1)

type roomState struct {
	chosen     bool
	full       set // these cannot save the entry
	memberFull bool
	voted      set
	answered   set  // the member counts these
	ahead      set  // it has heard these too, and could not save what they have
	shown      bool // the member has the watermark, its lock, or the takeover's notice
}

func (room) start() roomState                { return roomState{} }
func (room) canonical(s roomState) roomState { return s }

func (r room) steps(s roomState, take func(roomState, label)) {
	switch {
	case !s.chosen:
		for full := range roomWitnesses.subsets {
			take(roomState{chosen: true, full: full}, label{format: "the logs of {%s} are full", who: full})
			take(roomState{chosen: true, full: full, memberFull: true},
				label{format: "the member's log is full, and those of {%s}", who: full})
		}
	case s.voted.size() < quorum:
		for w := range (roomWitnesses &^ s.voted).all {
			if next := s; !s.full.has(w) || r.faulty.has(w) || r.fullVotes {
				next.voted |= one(w)
				take(next, label{format: "%s votes", who: one(w)})
			}
		}
	case !s.memberFull || r.fullAsks:
		for w := range (roomWitnesses &^ s.answered).all {
			if !s.full.has(w) || r.faulty.has(w) || r.fullAnswers {
				take(r.hear(s, w), label{format: "%s answers", who: one(w)})
			}
		}
	}
}

// hear takes it that the pool has given the entry and the notice to each witness, as far as that could save them.
func (r room) hear(s roomState, w uint8) roomState {
	switch {
	case r.faulty.has(w):
	case s.full.has(w):
		s.shown = s.shown || s.voted.has(w) && !r.takeover
	case s.memberFull:
		s.ahead |= one(w)
		return s
	default:
		s.shown = true
	}
	s.answered |= one(w)
	return s
}

func (r room) broken(s roomState) (broken []string) {
	if s.voted.size() == quorum && (s.full&^r.faulty).size() > 1 {
		broken = append(broken, votersShow)
	}
	ended := s.answered.size() >= quorum && (!r.allAnswer || s.answered|s.ahead == roomWitnesses)
	if ended && !s.shown {
		broken = append(broken, showsAll)
	}
	return broken
}

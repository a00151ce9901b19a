package chainlog

// The properties of the old log's end. noOverlap and keepsHistory are among them.
const (
	// sameTerms: old and new programs obey the same guardian.
	sameTerms = "same_terms"
	// nothingStranded: after the migration, no old move is left that only an old program could finish.
	nothingStranded = "nothing_stranded"

	movesOnTheLane = "goal: a key moves in the old log, and then on the lane"
)

// closings is one imported key of a pool that migrates.
//
// The old log has one move, one mandate that waits and one later history, each at any time. The command's checks come
// when it drafts the closing mandate, which the old witnesses decide at any later time. The hot key goes on writing to
// the old log for as long as they run. The first members act as one, and may lose their limit, and the end of the old
// log, in a restore. The zero value of each switch is the rule.
type closings struct {
	withOpenMove   bool // the command drafts while a move is open, or its sharing is locked
	withRule       bool // or while a standing rule holds
	withWaiting    bool // or while a mandate waits
	uncertified    bool // or while a logged move has no certificate
	withDropped    bool // or while a member shows a handover that the log lacks
	unchained      bool // the closing mandate names no predecessor
	viewsAnyLog    bool // a member whose old log has no closing mandate gives and takes views
	dropsHistories bool // the lane begins with no histories
	ignoresFloor   bool // a member hands over although its own certificate lies over the lane's history
}

// oldLog is what the old log says.
type oldLog struct {
	mandates         int8
	open, moved      bool
	rule             bool
	waiting, changed bool // a new guardian
	history          bool
}

type closingState struct {
	log, atClosing oldLog
	drafted        int8 // one more than the count of mandates at the draft
	closed         bool
	upgraded       bool // all operators are, and the lane is open
	takenOver      bool

	handed, certified bool // the old move
	limit, shortLog   bool // on the first members' disks
	oldSigns          bool // the first members do, after the old move's certificate
	laneMoved         bool
	underHistory      bool
}

func (closings) start() closingState { return closingState{} }

func (m closings) steps(s closingState, take func(closingState, label)) {
	step := stepsFrom(s, take)
	if s.upgraded {
		m.laneSteps(s, step)
		return
	}
	m.oldSteps(s, step)
	refused := s.log.open && !m.withOpenMove || s.log.rule && !m.withRule || s.log.waiting && !m.withWaiting ||
		s.log.moved && !s.certified && !m.uncertified || s.handed && !s.log.moved && !m.withDropped
	if !refused && !s.closed {
		step(func(s *closingState) { s.drafted = s.log.mandates + 1 }, "the command drafts the closing mandate")
	}
	if s.drafted != 0 && !s.closed && (s.drafted == s.log.mandates+1 || m.unchained) {
		step(func(s *closingState) { s.closed, s.atClosing = true, s.log }, "the old log takes it")
	}
	if s.closed {
		step(func(s *closingState) { s.upgraded = true }, "all upgrade, and the guardian opens the lane")
	}
}

func (m closings) oldSteps(s closingState, step stepper[closingState]) {
	mandate := func(change func(*closingState), text string) {
		if !s.closed && s.log.mandates < 4 { // by assumption, none follows the closing
			step(func(s *closingState) { change(s); s.log.mandates++ }, "the guardian %s", text)
		}
	}
	mandate(func(s *closingState) { s.log.open = !s.log.open && !s.log.moved }, "opens a move, or withdraws it")
	mandate(func(s *closingState) { s.log.rule = !s.log.rule }, "signs a standing rule, or withdraws it")
	mandate(func(s *closingState) { s.log.waiting = true }, "names a new guardian")
	if s.log.moved && !s.takenOver {
		mandate(func(s *closingState) { s.log.moved, s.takenOver = false, true }, "drops the move by a takeover")
	}
	if s.log.rule && !s.log.moved {
		step(func(s *closingState) { s.log.open = true }, "the hot key opens a move under the rule")
	}
	if s.log.open {
		step(func(s *closingState) { s.log.open, s.log.moved = false, true }, "the hot key logs the sharing")
	}
	if s.log.waiting {
		step(func(s *closingState) { s.log.waiting, s.log.changed = false, true }, "the hot key logs the second entry")
	}
	step(func(s *closingState) { s.log.history = true }, "the owner imports again, with more history and no mandate")
	if s.log.moved {
		step(func(s *closingState) { s.handed, s.limit = true, true }, "the first members hand over")
	}
	if s.handed {
		step(func(s *closingState) { s.certified = true }, "the old move gets its certificate")
	}
}

func (m closings) laneSteps(s closingState, step stepper[closingState]) {
	step(func(s *closingState) { s.limit, s.shortLog = false, true }, "the first members are restored")
	step(func(s *closingState) { s.shortLog = false }, "they fetch the old log")
	showsNoMove := s.shortLog && m.viewsAnyLog || !s.shortLog && !s.atClosing.moved
	if showsNoMove && !s.limit && s.certified {
		step(func(s *closingState) { s.oldSigns = true }, "their views clear them, and they sign")
	}
	inherited := s.atClosing.history && !m.dropsHistories
	// A history from after the closing is only in the members' certificates. The model loses none of those.
	knowsMore := s.log.history && !s.atClosing.history
	if !knowsMore || m.ignoresFloor {
		step(func(s *closingState) { s.laneMoved, s.underHistory = true, s.log.history && !inherited }, "a switch on the lane is certified")
	}
}

func (closings) broken(s closingState) []string {
	return failing(map[string]bool{
		noOverlap:       s.oldSigns,
		keepsHistory:    s.underHistory,
		sameTerms:       s.closed && s.log.changed != s.atClosing.changed,
		nothingStranded: s.upgraded && s.atClosing.moved && !s.certified,
		movesOnTheLane:  s.certified && s.laneMoved,
	})
}

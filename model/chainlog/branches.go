package chainlog

// The properties of a migration whose old log has branched. noOverlap is among them.
const (
	// doubtsABranch: the opening halts the key if anybody who answers has a move that its end lacks.
	doubtsABranch = "doubts_a_branch"
	// haltsWithCause: with no takeover, a liar that is no member cannot have the key halted.
	haltsWithCause = "halts_with_cause"

	successorsSign = "goal: the successors sign after the opening"
)

// branches is one key that moves in the old log, to successors that share no member with the first committee.
//
// The first members are the witnesses, and act as one. All of them can go back to a disk that is over two epochs older,
// and so can the pool's folder. The log then grows another branch, with or without a takeover. The successors act as one
// too, and may be away or outdated at any time. The zero value of each switch is the rule.
type branches struct {
	asksAfterTakeovers bool // the command asks for dropped entries only if the log has a takeover
	comparesHeights    bool // it takes a copy that is not ahead for a part of its own
	forgetsOwnCopy     bool // it does not look at what the folder's copy loses
	believesAnyEntry   bool // it takes a dropped entry that has no votes
	clearsIdle         bool // before the opening, a generation signs that has no recent plan. The product signs with none at all
	noDeadEnd          bool // after the opening, upgraded operators show nothing to the old program
	signsDropped       bool // after the opening, members sign with a generation that the lane lacks
}

// branch is where a copy of the old log ends. A copy follows any later one.
type branch int8

const (
	beforeTheMove branch = iota
	withTheMove
	regrown
	takenOver
)

type branchCopy struct {
	on       branch
	dropped  bool // it has kept the move's entry
	upgraded bool
}

func (c *branchCopy) follow(other branch) {
	if other > c.on {
		c.on, c.dropped = other, c.dropped || c.on == withTheMove
	}
}

type branchState struct {
	first, successors, folder branchCopy

	moved, limit bool
	idle         bool // the first members' disk has no recent plan
	signedOld    bool // they have signed beside the successors on the old program, which no rule here can prevent
	away         bool // the successors

	opened, halted, shown bool
	end                   branch
	imageSigns            bool // the old program has passed a start check after the opening, although an upgraded operator answered
}

func (branches) start() branchState { return branchState{} }

func (m branches) steps(s branchState, take func(branchState, label)) {
	step := stepsFrom(s, take)
	step(func(s *branchState) { s.first.upgraded = true }, "the first members upgrade")
	step(func(s *branchState) { s.successors.upgraded = true }, "the successors upgrade")
	step(func(s *branchState) { s.away = !s.away }, "the successors leave, or come back")
	step(func(s *branchState) { s.folder = branchCopy{} }, "the folder is restored")
	step(func(s *branchState) {
		s.first, s.limit, s.idle = branchCopy{upgraded: s.first.upgraded}, false, true
	}, "the witnesses are restored")
	if s.first.on == takenOver || s.successors.upgraded { // the old program leaves its branch only for a takeover
		step(func(s *branchState) { s.successors.follow(s.first.on) }, "the successors fetch the witnesses' log")
	}
	if !s.away {
		step(func(s *branchState) { s.first.follow(s.successors.on) }, "the witnesses fetch the successors' log")
	}
	if s.first.upgraded && !s.opened {
		step(func(s *branchState) { s.first.follow(s.folder.on) }, "the folder gives the witnesses its log")
	}
	if s.opened && s.successors.upgraded && !s.away {
		step(func(s *branchState) { s.imageSigns = m.noDeadEnd }, "the witnesses start from images that have the old program")
	}
	if !s.first.upgraded {
		m.oldSteps(s, step)
	} else if !s.opened && s.first.on >= s.folder.on && (s.away || s.first.on >= s.successors.on) {
		m.open(s, step)
	}
}

func (branches) oldSteps(s branchState, step stepper[branchState]) {
	step(func(s *branchState) { s.first.follow(takenOver); s.folder.follow(takenOver) }, "a takeover keeps only what preceded the move")
	if s.first.on != withTheMove && !s.limit {
		step(func(s *branchState) { s.idle, s.signedOld = false, s.moved }, "the first members sign on the old program")
	}
	if s.first.on != beforeTheMove {
		return
	}
	step(func(s *branchState) { s.first.on = regrown }, "another folder adds entries")
	if !s.moved {
		step(func(s *branchState) {
			s.first.on, s.successors.on, s.folder.on, s.moved, s.limit = withTheMove, withTheMove, withTheMove, true, true
		}, "the key moves")
	}
}

func (m branches) open(s branchState, step stepper[branchState]) {
	end := s.first.on
	hasLeft := func(c branchCopy) bool { return end != withTheMove && c.on == withTheMove }
	hasDropped := end != withTheMove && (s.first.dropped || s.folder.dropped || !s.away && s.successors.dropped)
	onIt := !s.away && hasLeft(s.successors)
	doubts := hasDropped && (end == takenOver || !m.asksAfterTakeovers) || onIt && !m.comparesHeights || hasLeft(s.folder) && !m.forgetsOwnCopy
	opening := func(halts bool) func(*branchState) {
		return func(s *branchState) {
			s.opened, s.end, s.halted, s.shown = true, end, halts, hasDropped || onIt || hasLeft(s.folder)
		}
	}
	step(opening(doubts), "the guardian opens the lane, and accepts any doubt")
	if end == takenOver || m.believesAnyEntry {
		step(opening(true), "a liar makes a dropped entry up, and the guardian accepts the key")
	}
}

func (m branches) broken(s branchState) []string {
	firstSign := s.first.upgraded && !s.limit && s.first.on != withTheMove && (!s.idle || m.clearsIdle) && !s.signedOld
	secondSign := s.moved && !s.away
	if s.opened {
		firstSign = !s.limit && s.end != withTheMove && !s.halted
		// Outdated successors never read the opening, so only a doubt can keep the first members from joining them.
		secondSign = secondSign && (!s.successors.upgraded && s.shown || s.successors.upgraded && !s.halted && (s.end == withTheMove || m.signsDropped))
	}
	return failing(map[string]bool{
		noOverlap:      (firstSign || s.imageSigns) && secondSign,
		doubtsABranch:  s.shown && !s.halted,
		haltsWithCause: s.halted && !s.moved && s.end != takenOver,
		successorsSign: s.opened && secondSign,
	})
}

package chainlog

// oldMembersReturn is the goal of standings. Its property is noOverlap.
const oldMembersReturn = "goal: upgraded witnesses pass members on the old program"

// standings is one key whose members run the old program, and ask upgraded witnesses at each start. Members and witnesses
// each act as one, and can go back to disks that are over two epochs old. The zero value of each switch is the rule.
type standings struct {
	standsUnread bool // a witness answers although it has not read the lane lately
	standsIdle   bool // it answers although its disk has lain idle
	standsAlone  bool // it answers although it has not heard the other operators
}

type standingState struct {
	opened, moved    bool
	logged           bool // the witnesses' copy of the old log has the move
	knowsOpening     bool
	hasNode, isIdle  bool // the witnesses
	hasLimit, passed bool // the first members
	takenOver        bool // by other operators, unknown to the witnesses
	othersAnswer     bool
}

func (standings) start() standingState { return standingState{} }

func (m standings) steps(s standingState, take func(standingState, label)) {
	step := stepsFrom(s, take)
	step(func(s *standingState) { s.hasNode = !s.hasNode }, "the witnesses' nodes go, or come back")
	step(func(s *standingState) { s.opened, s.knowsOpening = true, true }, "the pool migrates")
	step(func(s *standingState) { s.opened = true }, "the pool migrates, unknown to the witnesses")
	step(func(s *standingState) { s.takenOver = true }, "other operators take the log over")
	step(func(s *standingState) { s.othersAnswer = !s.othersAnswer }, "the other operators go, or come back")
	step(func(s *standingState) { s.logged, s.knowsOpening, s.isIdle = false, false, true }, "the witnesses are restored")
	step(func(s *standingState) { s.hasLimit, s.passed = false, false }, "the members are restored")
	if !s.moved {
		step(func(s *standingState) { s.moved, s.hasLimit, s.logged = true, true, !s.opened && !s.takenOver }, "the key moves")
	}
	seesNoOpening := !s.knowsOpening && (s.hasNode && !s.opened || !s.hasNode && m.standsUnread)
	seesNoTakeover := s.othersAnswer && !s.takenOver || !s.othersAnswer && m.standsAlone
	if seesNoOpening && seesNoTakeover && (!s.isIdle || m.standsIdle) {
		step(func(s *standingState) { s.passed = !s.logged }, "the witnesses give their standing")
	}
}

func (standings) broken(s standingState) []string {
	return failing(map[string]bool{noOverlap: s.moved && s.passed && !s.hasLimit, oldMembersReturn: s.passed})
}

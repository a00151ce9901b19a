package chainlog

const passesLate = "goal: members that have missed quiet epochs pass"

// lateSightings is one import's check after a quiet opening. 2f+1 members act as one, and may begin the check again at any
// time. The last member is honest, may see an outside signer in any epoch, and may be restored to before that.
// The chain does not say whose a vote is. The zero value of each switch is the rule.
type lateSightings struct {
	skipsLaterEpochs bool // missed epochs after the opening do not count
	takesDenials     bool // a vote in one is forgiven once the last member has said, after it, that it has no sighting
}

// lateState counts epochs from 1.
type lateState struct {
	now, quietFrom           epoch
	hasVote, seen, remembers bool
	denied, passed           bool
}

func (lateSightings) start() lateState { return lateState{now: 1, quietFrom: 1} }

func (m lateSightings) steps(s lateState, take func(lateState, label)) {
	if s.now > lastSightingEpoch || s.passed {
		return
	}
	step := stepsFrom(s, take)
	step(func(s *lateState) { s.now++ }, "epoch %d is quiet", s.now)
	step(func(s *lateState) { s.quietFrom = s.now }, "the members begin the check again")
	step(func(s *lateState) {
		s.now++
		s.quietFrom, s.hasVote, s.seen, s.remembers, s.denied = s.now, true, true, true, false
	}, "the last member alone sees the outside signer in epoch %d", s.now)
	step(func(s *lateState) { s.remembers = false }, "the last member is restored")
	if !s.remembers {
		step(func(s *lateState) { s.denied = true }, "the last member denies a sighting")
	}
	if s.now >= s.quietFrom+2 && (!s.hasVote || m.takesDenials && s.denied || m.skipsLaterEpochs) {
		step(func(s *lateState) { s.passed = true }, "the check passes")
	}
}

func (lateSightings) broken(s lateState) []string {
	return failing(map[string]bool{staysRefused: s.passed && s.seen, passesLate: s.passed && s.quietFrom > 1})
}

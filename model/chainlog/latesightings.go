package chainlog

const passesAfterARestore = "goal: members that are back from before their check pass, although the chain has their own votes"

// lateSightings is one import's check after a quiet opening. 2f+1 members act as one, and may begin the check again at any
// time. The last member is honest, and may see an outside signer in any epoch. The chain does not say whose a vote is.
// The zero value of each switch is the rule.
type lateSightings struct {
	restoresWitness bool // no weakening: the last member may go back to before its sighting

	skipsLaterEpochs  bool // missed epochs after the opening do not count
	takesOldDenials   bool // a denial counts for epochs that end after it was given
	forgivesUnwatched bool // a member that has run throughout has no sighting of a vote from before its check began
	takesNoDenials    bool // stricter than the rule: each missed epoch must be quiet on the chain
}

// lateState counts epochs from 1.
type lateState struct {
	now, quietFrom, deniedIn epoch
	votedIn                  epoch // the first that has a vote on the chain
	ownVotes, seen, passed   bool
	unwatched                bool
}

func (lateSightings) start() lateState { return lateState{now: 1, quietFrom: 1} }

func (m lateSightings) steps(s lateState, take func(lateState, label)) {
	if s.now > lastSightingEpoch {
		return
	}
	step := stepsFrom(s, take)
	vote := func(s *lateState) {
		if s.votedIn == 0 {
			s.votedIn = s.now
		}
		s.now++
		s.quietFrom = s.now
	}
	step(func(s *lateState) { s.now++ }, "epoch %d is quiet", s.now)
	if s.passed {
		step(func(s *lateState) { vote(s); s.ownVotes, s.passed = true, false }, "the members vote in epoch %d, and are restored", s.now)
		return
	}
	step(func(s *lateState) { vote(s); s.seen = true }, "the last member alone sees the outside signer in epoch %d", s.now)
	if !s.seen {
		step(func(s *lateState) { vote(s); s.seen, s.unwatched = true, true }, "the outside signer votes in epoch %d, before the record is final", s.now)
	}
	if m.restoresWitness && s.seen {
		step(func(s *lateState) { s.deniedIn = s.now }, "the last member is restored, and denies a sighting")
	} else if !s.seen || s.unwatched && m.forgivesUnwatched {
		step(func(s *lateState) { s.deniedIn = s.now }, "the last member denies a sighting")
	}
	isDenied := s.deniedIn > s.quietFrom || m.takesOldDenials && s.deniedIn > 0
	if s.now >= s.quietFrom+2 && (s.votedIn == 0 || isDenied && !m.takesNoDenials || m.skipsLaterEpochs) {
		step(func(s *lateState) { s.passed = true }, "the check passes")
	}
}

func (lateSightings) broken(s lateState) []string {
	return failing(map[string]bool{staysRefused: s.passed && s.seen, passesAfterARestore: s.passed && s.ownVotes})
}

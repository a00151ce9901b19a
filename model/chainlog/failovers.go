package chainlog

import "math/bits"

// The properties of a copy that runs during a short absence of its operator's worker.
const (
	// oneVoter: the worker plans no epoch in which the copy has helped to make a vote.
	oneVoter = "one_voter"

	copyVotes = "goal: a copy votes, although a member has never heard it"
)

// failovers is one member, whose worker is away while a copy of it runs, and the other members, which hold tokens.
// A liar answers every token, and hands none back. The zero value of each switch is the rule.
type failovers struct {
	f, liars int

	samePlace  bool // no weakening: the copy's machine and folder have the first one's names
	losesDisks bool // no weakening: a member may lose its tokens with its disk

	tokensInMemory  bool // a member that restarts has no tokens
	plansUnheard    bool // the worker plans before 2f members have answered
	copyVotesAtOnce bool // a keeper that follows one in another place does not wait
	fewHearTheCopy  bool // 2f answers end that wait
	forgetsTheMove  bool // a member stops showing the first token before it has known the new place for 90 seconds
}

// failoverState has sets of the honest other members as bits.
type failoverState struct {
	knowFirst, knowCopy    uint8
	copyHeard, workerHeard uint8
	warned, stampLasts     bool
	voted, isBack, planned bool
}

func (m failovers) honest() int { return 3*m.f - m.liars }

func (m failovers) start() failoverState {
	return failoverState{knowFirst: 1<<m.honest() - 1, stampLasts: true}
}

func (m failovers) steps(s failoverState, take func(failoverState, label)) {
	step := stepsFrom(s, take)
	for i := range m.honest() {
		member := uint8(1) << i
		if m.tokensInMemory || m.losesDisks {
			step(func(s *failoverState) { s.knowFirst &^= member; s.knowCopy &^= member }, "%c loses its tokens", 'A'+i)
		}
		// The worker was away before any member met the copy, so its minute ends before that member's 90 seconds do.
		if s.knowCopy&member != 0 && !m.samePlace && (!s.stampLasts || m.forgetsTheMove) {
			step(func(s *failoverState) { s.knowFirst &^= member }, "%c forgets the move", 'A'+i)
		}
		if s.isBack {
			step(func(s *failoverState) {
				s.workerHeard, s.stampLasts = s.workerHeard|member, s.stampLasts && s.knowCopy&member == 0
			}, "%c answers the worker", 'A'+i)
			continue
		}
		step(func(s *failoverState) {
			s.copyHeard, s.knowCopy = s.copyHeard|member, s.knowCopy|member
			s.warned = s.warned || s.knowFirst&member != 0 && !m.samePlace
		}, "%c answers the copy", 'A'+i)
	}
	if !m.samePlace { // a clone has no wait that a reboot could end
		step(func(s *failoverState) { s.copyHeard, s.warned = 0, false }, "the copy gets a new keeper")
	}
	step(func(s *failoverState) { s.stampLasts = false }, "the first keeper's minute ends")
	step(func(s *failoverState) { s.isBack = true }, "the copy stops, and the worker is back")

	heard := bits.OnesCount8(s.copyHeard) + m.liars
	waits := s.warned && s.stampLasts && heard <= 2*m.f-count(m.fewHearTheCopy) && !m.copyVotesAtOnce
	if !s.isBack && heard >= 2*m.f && !waits {
		step(func(s *failoverState) { s.voted = true }, "the copy votes")
	}
	if s.isBack && s.stampLasts && (bits.OnesCount8(s.workerHeard)+m.liars >= 2*m.f || m.plansUnheard) {
		step(func(s *failoverState) { s.planned = true }, "the worker is proven, and plans")
	}
}

func (m failovers) broken(s failoverState) []string {
	return failing(map[string]bool{
		oneVoter:  s.voted && s.planned,
		copyVotes: s.voted && bits.OnesCount8(s.knowCopy) < m.honest(),
	})
}

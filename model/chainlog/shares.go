package chainlog

// The properties of a key's shares.
const (
	// membersWereDealt: the members that a switch fixes are those to whom its sharing was dealt.
	membersWereDealt = "members_were_dealt"
	// noNeedlessGap: a generation that could sign is handed over only to successors that can vote at once, or that have
	// successors of their own and can hand over to them.
	noNeedlessGap = "no_needless_gap"
	// keyKept: a threshold of the shares of some generation that the log has still exists.
	keyKept = "key_kept"
	// signsAgain: from any state the guardian's commands get the key to sign, unless members whose handover it takes are
	// gone for good.
	signsAgain = "signs_again"

	dealtAgainSigns = "goal: shares that were dealt again sign"
)

// dealings is one key and two switches, with the checks of a handover that members.go leaves out. A committee acts as
// one, so it stands for any 2f+1 of its members. Generation 1 may lose its shares, or its machines, at any moment until
// all of its members have proved their shares after the certificate. The chain may stop justifying at any moment.
// The zero value of each switch is the rule.
type dealings struct {
	proofOmitsMandate bool // the proof covers only the lane, the key, the generation, the sharing and the expiry
	noJustifiedSource bool // a member hands over although the watermark's source is not justified
	noShareProofs     bool // or with no proofs of the successors' shares
	noAnswers         bool // or, once the next switch is final, with no sign of life from the successors
	alwaysProofs      bool // proofs are needed even then
	erasesOnReading   bool // old shares are erased once the switch is final
	erasesOnHandover  bool // or once it has a certificate
	onlyNewestDeals   bool // lost shares cannot be dealt again from an earlier generation's
}

type holding struct {
	logged, certified bool
	shares, gone      bool
	proved            bool // by all of its members, since its certificate
}

type dealingState struct {
	generations [3]holding
	stalled     bool // the chain has not justified the source of the next watermark
	// The move to generation 1. Mandate 2 replaces mandate 1, and names other members.
	mandate, listed int8
	dealt           uint8 // a set of mandates
	gap             bool
	misdealt        bool
}

func (dealings) start() (s dealingState) {
	s.generations[0] = holding{logged: true, certified: true, shares: true}
	s.mandate = 1
	return s
}

func (m dealings) steps(s dealingState, take func(dealingState, label)) {
	step := stepsFrom(s, take)
	step(func(s *dealingState) { s.stalled = !s.stalled }, "the chain stops justifying, or begins again")
	first := s.generations[1]
	if !first.logged {
		m.firstSwitchSteps(s, step)
		return
	}
	if !first.proved {
		step(func(s *dealingState) { s.generations[1].shares = false }, "generation 1 loses its shares")
		step(func(s *dealingState) { s.generations[1].shares, s.generations[1].gone = false, true }, "its members are gone")
	}
	if first.shares || s.generations[0].shares && !m.onlyNewestDeals {
		step(func(s *dealingState) { s.generations[2].logged, s.generations[2].shares = true, true }, "a switch begins generation 2")
	}
	for g := 1; g < len(s.generations); g++ {
		next := s.generations[g]
		if m.mayHandOver(s, g) {
			step(func(s *dealingState) {
				s.generations[g].certified = true
				leadsOn := next.shares || g == 1 && s.generations[2].logged && !next.gone
				s.gap = s.gap || s.generations[g-1].shares && (s.stalled || !leadsOn)
			}, "generation %d gets its certificate", g)
		}
		if next.certified && next.shares {
			step(func(s *dealingState) { s.generations[g].proved = true }, "all members of generation %d prove their shares", g)
		}
		if next.proved || next.certified && m.erasesOnHandover || next.logged && m.erasesOnReading {
			step(func(s *dealingState) { s.generations[g-1].shares = false }, "generation %d erases its shares", g-1)
		}
	}
}

func (m dealings) firstSwitchSteps(s dealingState, step stepper[dealingState]) {
	step(func(s *dealingState) { s.mandate = 2 }, "the guardian replaces the mandate")
	step(func(s *dealingState) { s.dealt |= 1 << s.mandate }, "the members of mandate %d get shares, and prove the switch", s.mandate)
	for under := int8(1); under <= 2; under++ {
		if s.dealt&(1<<under) != 0 && (under == s.mandate || m.proofOmitsMandate) {
			step(func(s *dealingState) {
				s.generations[1] = holding{logged: true, shares: under == s.mandate}
				s.listed, s.misdealt = s.mandate, under != s.mandate
			}, "the switch that was proved under mandate %d counts", under)
		}
	}
}

func (m dealings) mayHandOver(s dealingState, g int) bool {
	former, next := s.generations[g-1], s.generations[g]
	if !next.logged || next.certified || !former.certified || former.gone || s.stalled && !m.noJustifiedSource {
		return false
	}
	superseded := g == 1 && s.generations[2].logged && !m.alwaysProofs
	return next.shares || m.noShareProofs || superseded && (!next.gone || m.noAnswers)
}

func (dealings) broken(s dealingState) []string {
	g := s.generations
	return failing(map[string]bool{
		membersWereDealt: s.misdealt,
		noNeedlessGap:    s.gap,
		keyKept:          !g[0].shares && !g[1].shares && !g[2].shares,
		dealtAgainSigns:  g[2].certified && !g[1].shares && !g[1].proved,
	})
}

// movedOn is the good state of signsAgain.
func (dealings) movedOn(s dealingState) bool { return s.generations[2].certified }

// survivors is dealings in which no members go for good.
type survivors struct{ dealings }

func (m survivors) steps(s dealingState, take func(dealingState, label)) {
	m.dealings.steps(s, func(next dealingState, text label) {
		if !next.generations[1].gone {
			take(next, text)
		}
	})
}

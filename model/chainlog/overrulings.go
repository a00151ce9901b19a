package chainlog

const joinsItsCommittee = "goal: a member that has taken its committee's vote for a stranger's passes"

// overrulings is one member that has seen a vote since its start, and the verdicts of the others. Members on v0.3.0 may pass a
// key although an outside signer has voted. A liar gives its verdict on any key. The zero value of each switch is the rule.
type overrulings struct {
	f, liars, old int

	fewOverrule bool // 2f verdicts overrule a sighting
}

type overrulingState struct {
	verdicts                    int
	sawOwn, sawStranger, passed bool
}

func (m overrulings) start() overrulingState { return overrulingState{verdicts: m.liars} }

func (m overrulings) steps(s overrulingState, take func(overrulingState, label)) {
	step := stepsFrom(s, take)
	if s == m.start() {
		step(func(s *overrulingState) { s.sawStranger = true }, "the members of this release see the outside signer")
	}
	if s.verdicts < m.liars+m.old || !s.sawStranger && s.verdicts < 3*m.f {
		step(func(s *overrulingState) { s.verdicts++ }, "another member passes the key")
	}
	if s.verdicts > 2*m.f {
		step(func(s *overrulingState) { s.sawOwn = true }, "the member sees a vote of the others")
	}
	if (s.sawOwn || s.sawStranger) && s.verdicts > 2*m.f-count(m.fewOverrule) {
		step(func(s *overrulingState) { s.passed = true }, "%d verdicts overrule its sighting", s.verdicts)
	}
}

func (overrulings) broken(s overrulingState) []string {
	return failing(map[string]bool{staysRefused: s.passed && s.sawStranger, joinsItsCommittee: s.passed && !s.sawStranger})
}

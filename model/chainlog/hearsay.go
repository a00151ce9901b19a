package chainlog

const (
	joinsOnHearsay  = "goal: a member that has missed the check passes beside f silent ones"
	keepsLateSource = "keeps_late_source"
)

// hearsay is one member that has missed a check, and has only the others' verdicts. A verdict is firm if this release has
// reached it, or if it is seconded: its sender has upgraded, and has heard that 2f+1 have passed.
// Either one member of this release has seen an outside signer, and is silent, or the check has passed late, with
// a higher least source. A liar calls its verdict firm, and hides that source. The zero value of each switch is the rule.
type hearsay struct {
	f, liars, old int

	trustsOldVerdicts bool // any f+1 verdicts pass the key
	trustsUpgraded    bool // a verdict is firm if its sender runs this release now
	keepsOwnSource    bool // verdicts raise no least source
	secondedBy2f      bool // a pass of v0.3.0 is seconded once 2f members have passed, with its own
	secondsOwnSource  bool // a seconded verdict names the least source that v0.3.0 has stored
}

type hearsayState struct {
	fromLiars, fromOld, fromNew, firm int
	unbounded                         int // firm verdicts that name no least source
	wasSeen, passed, raised           bool
}

func (hearsay) start() hearsayState { return hearsayState{} }

func (m hearsay) steps(s hearsayState, take func(hearsayState, label)) {
	step := stepsFrom(s, take)
	if s.passed {
		return
	}
	if s == m.start() {
		step(func(s *hearsayState) { s.wasSeen = true }, "a member of this release sees the outside signer")
	}
	if s.fromLiars < m.liars {
		step(func(s *hearsayState) { s.fromLiars++; s.firm++ }, "a liar gives its verdict")
	}
	if s.fromOld < m.old {
		step(func(s *hearsayState) { s.fromOld++; s.firm += count(m.trustsOldVerdicts) }, "a member on v0.3.0 passes the key")
		step(func(s *hearsayState) { s.fromOld++; s.firm += count(m.trustsUpgraded) }, "a member passes the key, and upgrades")
		if m.passers(s)+count(m.secondedBy2f) > 2*m.f {
			step(func(s *hearsayState) { s.fromOld++; s.firm++; s.unbounded += count(!m.secondsOwnSource) }, "such a member is seconded")
		}
	}
	if !s.wasSeen && s.fromNew < 3*m.f-m.liars-m.old {
		step(func(s *hearsayState) { s.fromNew++; s.firm++ }, "a member of this release passes the key")
	}
	if s.firm > m.f || s.verdicts() > 2*m.f {
		step(func(s *hearsayState) {
			s.passed, s.raised = true, !m.keepsOwnSource && (s.fromNew > 0 || s.firm-s.unbounded <= m.f)
		}, "the member takes %d verdicts", s.verdicts())
	}
}

// passers counts the members that can pass the key, or say so.
func (m hearsay) passers(s hearsayState) int {
	if s.wasSeen {
		return m.liars + m.old
	}
	return 3 * m.f
}

func (s hearsayState) verdicts() int { return s.fromLiars + s.fromOld + s.fromNew }

func (m hearsay) broken(s hearsayState) []string {
	return failing(map[string]bool{
		staysRefused:    s.passed && s.wasSeen,
		keepsLateSource: s.passed && !s.wasSeen && !s.raised,
		joinsOnHearsay:  s.passed && m.liars+m.old == 0 && s.verdicts() <= 2*m.f,
	})
}

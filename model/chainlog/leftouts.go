package chainlog

const dealtAgain = "goal: a key that was left out is dealt again"

// leftOuts is an import that a migration has left out, so that it has no claim. A note shows that it was dealt to the
// first four of six operators. The entries that were left out may have moved it to any four.
//
// One operator lies: it names this release, and signs all. An honest one signs with that share only on an earlier release
// (carries.go). It may upgrade, and be cut off from the command for any time. The command calls the operators one by one,
// and then deals the key again. The zero value of each switch is the rule.
type leftOuts struct {
	asksOnlyNoted   bool // the command calls only the operators in the note
	twoUnproved     bool // two operators may be silent or outdated
	anyReleaseStops bool // each operator that answers counts as stopped
}

const (
	oldOperators = 6
	lyingHolder  = 2
)

type leftOutState struct {
	upgraded, proved [oldOperators]bool
	dealt            bool
}

func (m leftOuts) start() (s leftOutState) { return s }

func (m leftOuts) steps(s leftOutState, take func(leftOutState, label)) {
	if s.dealt {
		return
	}
	step, unproved := stepsFrom(s, take), 0
	for i := range oldOperators {
		step(func(s *leftOutState) { s.upgraded[i] = true }, "operator %d upgrades", i)
		if s.upgraded[i] || i == lyingHolder || m.anyReleaseStops {
			step(func(s *leftOutState) { s.proved[i] = true }, "operator %d answers the command", i)
		}
		unproved += count(!s.proved[i] && (i < 4 || !m.asksOnlyNoted))
	}
	if unproved <= 1+count(m.twoUnproved) {
		step(func(s *leftOutState) { s.dealt = true }, "the command deals the key again")
	}
}

func (m leftOuts) broken(s leftOutState) []string {
	signers := 0
	for i, isUpgraded := range s.upgraded {
		signers += count(!isUpgraded && i != lyingHolder)
	}
	return failing(map[string]bool{
		oneCommittee: s.dealt && signers >= honestQuorum,
		dealtAgain:   s.dealt && signers > 0,
	})
}

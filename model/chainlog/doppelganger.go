package chainlog

// The properties of a key's imports, beside a signer outside the pool.
const (
	// neverBeside: no generation that follows an import signs while a signer that has run since that import was final
	// still runs.
	neverBeside = "never_beside"
	// noFalseAlarm: a check refuses a key only if a signer outside the pool has gone past the import's history.
	noFalseAlarm = "no_false_alarm"

	secondImportPasses = "goal: a move follows a second import, and signs"
)

// checks is a first import, and then two switches: a second import and a move, in either order.
//
// The outside signer attests in each epoch in which it runs. Its owner may start it whenever no import is final and
// unfinished, and may stop it at any time. A check takes one whole epoch, and the members act as one.
// The zero value of each switch is the rule.
type checks struct {
	beforeFinal       bool // a check begins once the shares are dealt
	beforeHistory     bool // or before the history has ended
	beforeCertificate bool // or, for a second import, while the former generation still signs
	oneCheck          bool // the first import's check stands for the second's
	dealsUnchecked    bool // imported shares deal before their check has passed
	dealsEarlier      bool // shares from before a later import deal
}

const lastCheckEpoch = 6

type checked struct {
	imported          bool
	dealt, final      bool
	certified         bool // its epoch has begun
	history           epoch
	watching, passed  bool
	refused, overlaps bool // overlaps: the outside signer has run ever since the record was final
}

type checkState struct {
	now         epoch
	outside     bool // it signs in this epoch
	generations [3]checked
	falseAlarm  bool
}

func (checks) start() checkState { return checkState{} }

// signer returns the generation that signs in this epoch, or -1.
func (s checkState) signer() int {
	for g := len(s.generations) - 1; g >= 0; g-- {
		if newest := s.generations[g]; newest.certified {
			if newest.imported && !newest.passed || s.now < s.history(g) {
				return -1
			}
			return g
		}
	}
	return -1
}

func (s checkState) history(upTo int) (history epoch) {
	for _, g := range s.generations[:upTo+1] {
		history = max(history, g.history)
	}
	return history
}

// latestImport returns the last import up to a generation.
func (s checkState) latestImport(upTo int) int {
	for !s.generations[upTo].imported {
		upTo--
	}
	return upTo
}

func (m checks) steps(s checkState, take func(checkState, label)) {
	step := stepsFrom(s, take)
	mayStart := true
	for g, generation := range s.generations {
		mayStart = mayStart && (!generation.imported || !generation.final || generation.passed)
		switch {
		case generation.dealt:
			step(func(s *checkState) {
				s.generations[g].overlaps = s.generations[g].overlaps || !generation.final && s.outside
				s.generations[g].final = true
			}, "the switch to generation %d becomes final", g)
		case g == 0 || s.generations[g-1].final:
			m.dealSteps(s, g, step)
		}
	}
	if s.now == lastCheckEpoch {
		return
	}
	for _, outside := range []bool{false, s.outside || mayStart} {
		for _, certifies := range []bool{false, true} {
			step(func(s *checkState) { m.nextEpoch(s, outside, certifies) },
				"epoch %d begins; the outside signer runs: %t; a handover is certified: %t", s.now+1, outside, certifies)
		}
	}
}

func (m checks) dealSteps(s checkState, g int, step stepper[checkState]) {
	for _, history := range []epoch{s.now, s.now + 2} {
		step(func(s *checkState) {
			passed := m.oneCheck && s.generations[0].passed
			s.generations[g] = checked{imported: true, dealt: true, history: history, passed: passed}
		}, "generation %d is imported, with a history before epoch %d", g, history)
	}
	for from, dealers := range s.generations[:g] {
		checkPassed := !dealers.imported || dealers.passed || m.dealsUnchecked
		if checkPassed && (from >= s.latestImport(g-1) || m.dealsEarlier) {
			step(func(s *checkState) { s.generations[g].dealt = true }, "generation %d deals generation %d", from, g)
		}
	}
}

// nextEpoch judges the epoch that ends, and begins the checks that are due.
func (m checks) nextEpoch(s *checkState, outside, certifies bool) {
	live := s.outside || s.signer() >= 0
	for g := range s.generations {
		generation := &s.generations[g]
		if generation.watching {
			generation.watching, generation.passed, generation.refused = false, !live, live
			s.falseAlarm = s.falseAlarm || live && (!s.outside || s.now < generation.history)
		}
	}
	s.now++
	s.outside = outside
	for g := range s.generations {
		generation := &s.generations[g]
		generation.overlaps = generation.overlaps && outside
		if generation.final && !generation.certified && (g == 0 || certifies && s.generations[g-1].certified) {
			generation.certified, certifies = true, false
		}
		// Only the newest shares in service are watched: once a later generation is certified, these sign nothing.
		superseded := g+1 < len(s.generations) && s.generations[g+1].final
		generation.watching = generation.imported && !generation.passed && !generation.refused && !superseded &&
			(generation.final || m.beforeFinal) && (s.now >= generation.history || m.beforeHistory) &&
			(g == 0 || generation.certified || m.beforeCertificate)
	}
}

func (checks) broken(s checkState) []string {
	g := s.signer()
	return failing(map[string]bool{
		neverBeside:        g >= 0 && s.generations[s.latestImport(g)].overlaps,
		noFalseAlarm:       s.falseAlarm,
		secondImportPasses: g == 2 && s.latestImport(g) == 1,
	})
}

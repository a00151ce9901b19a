package chainlog

// The properties of an opening.
const (
	// haltBinds: no honest member signs with a key that the final opening halts.
	haltBinds = "halt_binds"
	// trueReport: the command says without reserve that the key is halted only if it cannot sign.
	trueReport = "true_report"

	carriedKeySigns = "goal: a carried key signs"
)

// carries is one key of an old log, which two committees of four may hold: the first, and the second of a move that some
// copies of that log lack. In each committee one member lies, and signs all.
//
// Any opening can land, and a reorg can replace it until it is final. Each honest member reads it at any time or never,
// and goes back to a disk from before. The first committee has lost its signing limits, and only a log that has the move
// stops it, by the start check. The zero value of each switch is the rule.
type carries struct {
	signsUnopened   bool // a share is in service before any opening
	headCarries     bool // an opening that is not final carries it
	carriesHalted   bool // an opening carries the share of a key that it halts
	carriesUnlogged bool // or of a move that it has left out
	carriesUnknown  bool // or of a key that it lacks altogether
	claimsAnyHalt   bool // the command says that the key is halted, and asks no member
	fewConfirmHalt  bool // the word of f+1 members will do for that

	// outdated lets the second committee's members run v0.2.0, which signs whatever the lane has.
	outdated bool
}

// opening is what one says of the key.
type opening uint8

const (
	noOpening opening = iota
	lacksTheMove
	hasTheMove
	haltsTheKey
	lacksTheKey
)

// holder is an honest member's vault.
type holder uint8

const (
	awaitsOpening holder = iota
	isCarried
	isEnded
	runsOldProgram
)

type carryState struct {
	members  [2][3]holder // by committee
	opening  opening
	final    bool
	reported bool
}

func (m carries) start() (s carryState) {
	if m.outdated {
		s.members[1] = [3]holder{runsOldProgram, runsOldProgram, runsOldProgram}
	}
	return s
}

func (m carries) verdict(o opening, committee int) holder {
	switch {
	case o == lacksTheKey && !m.carriesUnknown:
		return awaitsOpening
	case o == haltsTheKey && !m.carriesHalted, o == lacksTheMove && committee == 1 && !m.carriesUnlogged:
		return isEnded
	}
	return isCarried
}

func (m carries) signers(s carryState, committee int) (number int) {
	if committee == 0 && s.opening == hasTheMove {
		return 0
	}
	for _, h := range s.members[committee] {
		number += count(h == isCarried || h == runsOldProgram || h == awaitsOpening && m.signsUnopened)
	}
	return number
}

func (m carries) steps(s carryState, take func(carryState, label)) {
	if s.reported {
		return
	}
	step := stepsFrom(s, take)
	for o := noOpening; o <= lacksTheKey && !s.final; o++ {
		step(func(s *carryState) { s.opening = o }, "the head has opening %d", o)
	}
	if s.opening != noOpening {
		step(func(s *carryState) { s.final = true }, "the opening is final")
	}
	ended := 0
	for c, members := range s.members {
		for i, h := range members {
			step(func(s *carryState) { s.members[c][i] = awaitsOpening }, "member %d of committee %d upgrades, or is restored", i, c)
			if h == awaitsOpening && s.opening != noOpening && (s.final || m.headCarries) {
				step(func(s *carryState) { s.members[c][i] = m.verdict(s.opening, c) }, "member %d of committee %d reads it", i, c)
			}
			ended += count(c == 1 && h == isEnded)
		}
	}
	if s.final && s.opening == haltsTheKey && (ended >= honestQuorum-count(m.fewConfirmHalt) || m.claimsAnyHalt) {
		step(func(s *carryState) { s.reported = true }, "the command says that the key is halted")
	}
}

func (m carries) broken(s carryState) []string {
	first, second := m.signers(s, 0), m.signers(s, 1)
	return failing(map[string]bool{
		noOverlap:       !m.outdated && first >= honestQuorum && second >= honestQuorum,
		haltBinds:       !m.outdated && s.final && s.opening == haltsTheKey && first+second > 0,
		trueReport:      s.reported && second >= honestQuorum,
		carriedKeySigns: !m.outdated && second >= honestQuorum,
	})
}

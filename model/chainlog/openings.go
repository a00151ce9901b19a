package chainlog

// The properties of a doppelganger check whose witnesses may all be down or restored.
const (
	// faultsPassNothing: no check passes that would have failed with every member watching.
	faultsPassNothing = "faults_pass_nothing"

	passesAfterAGap = "goal: members that have missed a quiet opening pass"
)

// openings is one import's check by members that act as one, and may forget all that they saw. Its opening is the epochs 1
// and 2. Their node may drop those at any time. The zero value of each switch is the rule.
type openings struct {
	skipsOpening   bool // any two quiet epochs pass a check
	unreadIsQuiet  bool // an epoch that the node has dropped counts as quiet
	opensAsPlanned bool // the opening lies where the switch has planned it, however late the handover has come
}

// openingState has sets of epochs as bits.
type openingState struct {
	now, late               epoch
	live, watched, read     uint8
	pruned, refused, passed bool
}

const theOpening = 1<<1 | 1<<2

func (openings) start() openingState { return openingState{now: 1} }

func (m openings) steps(s openingState, take func(openingState, label)) {
	if s.passed || s.now == lastSightingEpoch {
		return
	}
	step := stepsFrom(s, take)
	step(func(s *openingState) { s.watched, s.now = s.watched|1<<s.now, s.now+1 }, "epoch %d is quiet", s.now)
	step(func(s *openingState) { s.refused, s.live, s.now = true, s.live|1<<s.now, s.now+1 }, "the outside signer votes in epoch %d", s.now)
	step(func(s *openingState) { s.refused, s.watched, s.read = false, 0, 0 }, "the members forget what they saw")
	if s == (openingState{now: 1, late: s.late}) && s.late < 2 {
		step(func(s *openingState) { s.late++ }, "the handover has come an epoch later")
	}
	step(func(s *openingState) { s.pruned = true }, "their node drops its old states")
	for e := epoch(1); e <= 2 && e+1 < s.now; e++ {
		if s.pruned && m.unreadIsQuiet || !s.pruned && s.live&(1<<e) == 0 {
			step(func(s *openingState) { s.read |= 1 << e }, "they read epoch %d as quiet", e)
		}
	}
	opening := uint8(theOpening)
	if m.opensAsPlanned {
		opening &= theOpening >> s.late
	}
	isLongQuiet := s.now > 2 && s.watched>>(s.now-2) == 0b11
	if !s.refused && isLongQuiet && ((s.watched|s.read)&opening == opening || m.skipsOpening) {
		step(func(s *openingState) { s.passed = true }, "the check passes")
	}
}

func (openings) broken(s openingState) []string {
	return failing(map[string]bool{
		faultsPassNothing: s.passed && s.live&theOpening != 0,
		passesAfterAGap:   s.passed && s.watched&theOpening == 0,
	})
}

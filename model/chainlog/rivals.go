package chainlog

// The properties of an import that has a rival.
const (
	// yieldsToRival: no check passes after a second import's switch, nor over an epoch after another pool's.
	yieldsToRival = "yields_to_rival"

	passesAfterWithdrawal = "goal: a check passes once the rival's mandate is withdrawn"
)

// rivals is a quiet key's doppelganger check, beside a second import with a longer history, and an import into another pool
// that the members serve. Each command may die at any step. The members act as one. They read each log whenever they like,
// and may lose what they have read. The zero value of each switch is the rule.
type rivals struct {
	passesOnOldReading bool // a check passes on a reading of its own pool's log of any age
	unreadLogIsEmpty   bool // or of the other pool's log
	passesUnderMandate bool // it passes while a second import is ordered, and has no switch
}

const (
	ownLog = iota
	otherLog

	lastRivalEpoch = 5
)

// rivalLog is what one log says of the rival import. Epochs count from 1.
type rivalLog struct {
	ordered, withdrawn bool
	switchedIn         epoch
}

type rivalState struct {
	now           epoch
	logs, read    [2]rivalLog
	readIn        [2]epoch
	dealt, passed bool
}

func (rivals) start() rivalState { return rivalState{now: 2} }

func (l rivalLog) isOpen() bool { return l.ordered && !l.withdrawn && l.switchedIn == 0 }

func (m rivals) steps(s rivalState, take func(rivalState, label)) {
	if s.passed {
		return
	}
	step := stepsFrom(s, take)
	step(func(s *rivalState) { s.now = min(s.now+1, lastRivalEpoch) }, "epoch %d begins", s.now+1)
	for i, log := range s.logs {
		step(func(s *rivalState) { s.logs[i].ordered = true }, "log %d takes an import's mandate", i)
		step(func(s *rivalState) { s.read[i], s.readIn[i] = log, s.now }, "the members read log %d", i)
		step(func(s *rivalState) { s.read[i], s.readIn[i] = rivalLog{}, 0 }, "the members lose log %d", i)
		if log.isOpen() {
			step(func(s *rivalState) { s.logs[i].withdrawn = true }, "log %d takes its withdrawal", i)
		}
		if log.isOpen() && (s.dealt || i == otherLog) {
			step(func(s *rivalState) { s.logs[i].switchedIn = s.now }, "log %d takes its switch", i)
		}
	}
	if s.read[ownLog].isOpen() {
		step(func(s *rivalState) { s.dealt = true }, "the members are dealt the second import")
	}
	if m.mayPass(s) {
		step(func(s *rivalState) { s.passed = true }, "the first import's check passes")
	}
}

func (m rivals) mayPass(s rivalState) bool {
	return (s.readIn[ownLog]+1 >= s.now || m.passesOnOldReading) && (s.readIn[otherLog]+1 >= s.now || m.unreadLogIsEmpty) &&
		s.read[ownLog].switchedIn == 0 && s.read[otherLog].switchedIn == 0 && (!s.read[ownLog].isOpen() || m.passesUnderMandate)
}

func (rivals) broken(s rivalState) []string {
	own, other := s.logs[ownLog], s.logs[otherLog]
	return failing(map[string]bool{
		yieldsToRival:         s.passed && (own.switchedIn != 0 || other.switchedIn != 0 && other.switchedIn+1 < s.now),
		passesAfterWithdrawal: s.passed && s.dealt && own.withdrawn,
	})
}

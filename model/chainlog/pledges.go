package chainlog

// The properties of a ceremony whose certificate the honest members have signed.
const (
	// unspoiled: no member erases its secrets of a key that another stores. Three must hold it, and it is never replaced.
	unspoiled = "unspoiled"

	allErase = "goal: all honest members erase"
)

// pledges is three honest members, a liar that has held back its signature, and a thief of the hot key. Those two can
// show the certificate to anybody, and halt any member, at any time. The zero value of each switch is the rule.
type pledges struct {
	erasesUnreshared  bool // a member erases before a resharing is final
	takesOneWord      bool // after one, it takes a certificate that only one other shows
	takesOnOldHead    bool // its head may lack a resharing that is final
	erasesBesideOne   bool // it erases unless two others show the key
	erasesUnanswered  bool // or although another does not answer
	erasesBesideTaker bool // or although another is not halted
}

type pledgeStage uint8

const (
	pledgeHalted pledgeStage = iota
	pledgeTaken              // it has the certificate, and has yet to store the key
	pledgeStored
	pledgeErased
)

type pledgeState struct {
	reshared bool
	stages   [3]pledgeStage
	heard    [3][3]bool // whose answers let each member erase. Each is from its own moment
}

func (pledges) start() pledgeState { return pledgeState{} }

func (m pledges) steps(s pledgeState, take func(pledgeState, label)) {
	step := stepsFrom(s, take)
	step(func(s *pledgeState) { s.reshared = true }, "a resharing is final")
	for i, stage := range s.stages {
		enter := func(next pledgeStage, text string) {
			step(func(s *pledgeState) { s.stages[i], s.heard[i] = next, [3]bool{} }, "%c %s", 'A'+i, text)
		}
		if stage == pledgeTaken {
			enter(pledgeStored, "stores the key")
			enter(pledgeHalted, "is halted")
		}
		if stage != pledgeHalted {
			continue
		}
		if !s.reshared || s.has(pledgeStored) || m.takesOneWord || m.takesOnOldHead { // the liar shows it too
			enter(pledgeTaken, "takes the certificate")
		}
		left, right := (i+1)%3, (i+2)%3
		for _, other := range []int{left, right} {
			if (s.reshared || m.erasesUnreshared) && m.allowsErasure(s.stages[other]) {
				step(func(s *pledgeState) { s.heard[i][other] = true }, "%c has asked %c", 'A'+i, 'A'+other)
			}
		}
		if s.heard[i][left] && s.heard[i][right] {
			enter(pledgeErased, "erases its secrets")
		}
	}
}

func (m pledges) allowsErasure(other pledgeStage) bool {
	return m.erasesUnanswered || (other != pledgeStored || m.erasesBesideOne) && (other != pledgeTaken || m.erasesBesideTaker)
}

func (s pledgeState) has(stage pledgeStage) bool {
	return s.stages[0] == stage || s.stages[1] == stage || s.stages[2] == stage
}

func (pledges) broken(s pledgeState) []string {
	return failing(map[string]bool{
		unspoiled: s.has(pledgeStored) && s.has(pledgeErased),
		allErase:  s.stages == [3]pledgeStage{pledgeErased, pledgeErased, pledgeErased},
	})
}

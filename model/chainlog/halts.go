package chainlog

// The properties of a halt.
const (
	// haltLasts: a member that has read the halt never signs again from the same disk.
	haltLasts = "halt_lasts"
	// staysStopped: once a halted key has lain idle, no upgraded member signs with it.
	staysStopped = "stays_stopped"
	// haltCanHold: the command sends no halt that it can see 2f+1 members pass over.
	haltCanHold = "halt_can_hold"
	// trueReport: the command says without reserve that the key is halted only if it cannot sign.
	trueReport = "true_report"

	haltIsConfirmed = "goal: the members confirm a halt"
)

// halts is one key that the opening halts. Of its four members one lies: it signs all, and confirms the halt.
//
// Each other member upgrades at any time or never, is cut off from the chain and the pool for any time, restarts, goes
// back to a disk from before the opening, and gets true vouches. The zero value of each switch is the rule.
type halts struct {
	haltInMemory   bool // a member keeps a halt only until its next start
	vouchesUnread  bool // it takes a vouch before it has read the lane
	passLasts      bool // a start check from before the opening holds however long the key lies idle
	haltsOutdated  bool // the command halts a key although members answer with the old program
	claimsAnyHalt  bool // it says that the key is halted, and asks no member
	fewConfirmHalt bool // the word of f+1 members will do for that
}

type haltMember struct {
	upgraded, cut bool
	passed        bool // by a start check or a vouch, since its start
	vouched       bool
	knows, stored bool // the halt, in memory and in the vault
	hasRead       bool // the halt, on this disk
}

type haltState struct {
	members [3]haltMember

	opened   bool
	idle     bool // the key has had no vote for two epochs, since the opening
	ignored  bool // at the opening, a member answered with the old program, and another could not be seen to have upgraded
	reported bool
}

func (halts) start() haltState {
	running := haltMember{passed: true}
	return haltState{members: [3]haltMember{running, running, running}}
}

func (m halts) signs(s haltState, member haltMember) bool {
	return !member.upgraded || member.passed && !member.knows && !member.stored && (!s.idle || member.vouched || m.passLasts)
}

func (s haltState) membersThat(do func(haltMember) bool) (number int) {
	for _, member := range s.members {
		number += count(do(member))
	}
	return number
}

func (m halts) keySigns(s haltState) bool {
	return s.membersThat(func(member haltMember) bool { return m.signs(s, member) }) >= honestQuorum
}

func (m halts) steps(s haltState, take func(haltState, label)) {
	if s.reported {
		return
	}
	step := stepsFrom(s, take)
	for i := range s.members {
		m.memberSteps(s, i, step)
	}
	if !s.opened {
		outdated := s.membersThat(func(member haltMember) bool { return !member.upgraded && !member.cut })
		ignored := outdated > 0 && s.membersThat(func(member haltMember) bool { return !member.upgraded || member.cut }) > 1
		if !ignored || m.haltsOutdated {
			step(func(s *haltState) { s.opened, s.ignored = true, ignored }, "the opening halts the key")
		}
		return
	}
	if !m.keySigns(s) {
		step(func(s *haltState) {
			s.idle = true
			for i := range s.members {
				s.members[i].vouched = false // a vouch from before is a pass like any other
			}
		}, "the key lies idle for two epochs")
	}
	confirm := s.membersThat(func(member haltMember) bool { return member.stored && !member.cut })
	if confirm >= honestQuorum-count(m.fewConfirmHalt) || m.claimsAnyHalt {
		step(func(s *haltState) { s.reported = true }, "the command says that the key is halted")
	}
}

func (m halts) memberSteps(s haltState, i int, step stepper[haltState]) {
	member := s.members[i]
	does := func(change func(*haltMember), what string) {
		step(func(s *haltState) { change(&s.members[i]) }, "member %d %s", i, what)
	}
	does(func(h *haltMember) { h.cut = !h.cut }, "is cut off, or comes back")
	does(func(h *haltMember) { h.upgraded, h.passed, h.vouched, h.knows = true, false, false, false }, "starts the new program")
	does(func(h *haltMember) { *h = haltMember{upgraded: true, cut: h.cut} }, "is restored")
	switch {
	case !member.upgraded:
	case !member.cut && s.opened:
		does(func(h *haltMember) { h.passed, h.knows, h.hasRead, h.stored = true, true, true, !m.haltInMemory }, "reads the halt")
	case !member.cut:
		does(func(h *haltMember) { h.passed = true }, "reads the lane, and passes its start check or gets a vouch")
	case m.vouchesUnread:
		does(func(h *haltMember) { h.passed, h.vouched = true, true }, "gets a vouch with no view")
	}
	// The liar and both others have a plan, so the member needs no view.
	if others := s.membersThat(func(h haltMember) bool { return m.signs(s, h) }); member.upgraded && !m.signs(s, member) && others == 2 {
		does(func(h *haltMember) { h.passed = true }, "is cleared by its fellows' plans")
	}
}

func (m halts) broken(s haltState) []string {
	signing := func(is func(haltMember) bool) bool {
		return s.membersThat(func(member haltMember) bool { return is(member) && m.signs(s, member) }) > 0
	}
	return failing(map[string]bool{
		haltLasts:       signing(func(member haltMember) bool { return member.hasRead }),
		staysStopped:    s.idle && signing(func(member haltMember) bool { return member.upgraded }),
		haltCanHold:     s.ignored,
		trueReport:      s.reported && m.keySigns(s),
		haltIsConfirmed: s.reported,
	})
}

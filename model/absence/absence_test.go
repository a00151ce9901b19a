// Package absence searches the absence rule of core/recovery: two machines run one member, and only one is ever reachable.
//
// Each has a keeper, and a disk of its own. Either may hang, lose its worker, reboot or be cut off at any moment. One that is
// cut off keeps its own node, or a peer at its site, or neither. The search fails if both write a plan for one epoch, sign in
// one slot, or use one leanXMSS leaf. model/keeper and model/xmss show that the rest follows.
//
// A slot has two moments. At the first, each process that runs is heard or is not: the two seconds that it may take are left out,
// and so is the rest of that slot, which the answers of 2f members give.
// The grace lasts to the end of its epoch, which is longer than in the code.
// Words on the leaf are free, as in model/notes, and no duty is booked.
package absence

import (
	"fmt"
	"testing"

	"github.com/splitkey/splitkey/model/search"
)

type flaw string

const (
	none flaw = "the rules"

	credit          flaw = "a stamp holds for the epoch of the moment after the worker was heard"
	nodeIsEnough    flaw = "our own node's answer is a contact"
	peerIsEnough    flaw = "a peer with no node is a contact"
	plansUnheard    flaw = "an absent process writes plans"
	noStart         flaw = "the end of an absence is no start"
	holdsUnheard    flaw = "a worker that runs holds its epoch, heard or not"
	waitIsFree      flaw = "a new worker owes no contact until the next slot"
	keepsLeaves     flaw = "noted leaves outlast a cut"
	signsLate       flaw = "a process signs in a slot in which its contact was late"
	lateForTwoSlots flaw = "a contact in the next slot is no start either"
	notesWhenLate   flaw = "the note of a slot whose contact was late keeps a leaf"
	takeTurns       flaw = "a late contact is no start, however soon after the last"
	graceRunsOn     flaw = "the grace lasts into the next epoch"

	// Without this, the search launches no copy that owns an epoch in whose first slot its original's grace begins.
	quickFailover flaw = "ASSUMPTION: a copy is launched in the slot in which its original was last heard"
)

const (
	moments, slots, epochs = 2, 3, 2 // in a slot, in an epoch, and in all
	never                  = int8(-9)
)

type machine struct {
	launched, hung bool
	startSlot      int8
	owns           int8 // the first epoch
	planned        int8 // the last epoch on its disk
	held           int8 // by its keeper
	heardIn        int8 // the slot of the last contact
	late           bool // for the contact of graceIn, which has yet to come
	lateIn         int8 // the last slot of a start, or of such a contact
	satOut         int8 // the last slot in which the contact was late
	cutOff, absent bool
	graceIn        int8 // the last slot in which it may plan although it is unheard, of those that begin its grace
	confirmed      int8 // the last slot that its node has confirmed since its start
	hasLeaf        bool
}

type state struct {
	t         int8
	reachable int8 // 2: neither
	m         [2]machine
	planners  uint8 // of the present epoch, as a set
	signers   uint8 // of the present slot
	leafUsers uint8
}

func (s *state) slot() int8  { return s.t / moments }
func (s *state) epoch() int8 { return s.slot() / slots }

type rules struct {
	flaw
	izar bool
}

// start is any start. away says that the keeper, if it still has its stamp, knows of an absence.
func (r rules) start(s *state, m *machine, hasStamp, away bool) {
	hasNote := s.slot() <= m.confirmed+1 && m.confirmed >= m.startSlot+2 // it takes two open slots that are confirmed
	m.hasLeaf = m.hasLeaf && hasNote && (s.slot() > m.lateIn+1 || r.flaw == notesWhenLate) && (!m.cutOff && !m.late || r.flaw == keepsLeaves)
	proven := hasStamp && (!away || s.epoch() <= m.held)
	if m.startSlot = s.slot(); !proven || r.izar {
		m.owns = s.epoch() + 1
	}
	m.late, m.lateIn = false, s.slot()
	m.launched, m.hung, m.cutOff, m.absent, m.confirmed, m.graceIn = true, false, false, false, never, never
}

func (r rules) hear(s *state, m *machine) {
	if m.cutOff && r.flaw != noStart {
		r.start(s, m, true, m.absent)
	}
	m.late, m.cutOff, m.absent, m.heardIn, m.held = false, false, false, s.slot(), s.epoch()
}

// owe has a contact fall due. A process that is not reachable has its node, or a peer, or neither.
func (r rules) owe(s *state, i int8, hasNode, hasPeer, slotBegins bool) {
	m := &s.m[i]
	switch {
	case s.reachable == i || hasNode && r.flaw == nodeIsEnough || hasPeer && r.flaw == peerIsEnough:
		r.hear(s, m)
	case slotBegins && !m.cutOff && (s.slot() > m.lateIn+2 && !m.late || r.flaw == takeTurns && !m.late || r.flaw == lateForTwoSlots):
		if m.late, m.graceIn, m.lateIn = true, s.slot(), s.slot(); r.flaw != signsLate {
			m.satOut = s.slot()
		}
	case hasNode && slotBegins && !m.absent && (!m.late && !m.cutOff || s.slot()%slots != 0 || r.flaw == graceRunsOn):
		m.cutOff, m.graceIn = true, s.slot()
	default:
		m.cutOff, m.absent = true, true
	}
	if r.flaw == holdsUnheard {
		m.held = s.epoch()
	}
	if slotBegins && (hasNode || s.reachable == i) {
		m.confirmed = s.slot()
	}
}

func (r rules) steps(from state, next func(string, state)) {
	r.passTime(from, next)
	for i := range int8(3) {
		if s := from; i != s.reachable {
			s.reachable = i
			if i < 2 && (s.m[i].cutOff || s.m[i].late) && !s.m[i].hung {
				r.hear(&s, &s.m[i])
			}
			next([]string{"only 0", "only 1", "neither"}[i]+" is reachable", s)
		}
	}
	for i := range int8(2) {
		r.machineSteps(from, i, func(name string, do func(*state, *machine)) {
			s := from
			do(&s, &s.m[i])
			next(fmt.Sprint(i, " ", name), s)
		})
	}
}

func (r rules) passTime(from state, next func(string, state)) {
	if from.t++; from.t%moments != 0 {
		next("a moment passes", from)
		return
	}
	if from.signers = 0; from.slot()%slots == 0 {
		from.planners = 0
	}
	for left := range 3 * 3 {
		s, allowed := from, from.epoch() < epochs
		for i, has := range [2]int{left % 3, left / 3} {
			if m := &s.m[i]; m.launched && !m.hung {
				r.owe(&s, int8(i), has == 1, has == 2, true)
				isQuick := s.slot()%slots == 0 && m.graceIn == s.slot() && m.heardIn == s.slot()-1 && s.m[1-i].heardIn >= m.heardIn
				allowed = allowed && (!isQuick || r.flaw == quickFailover)
			}
		}
		if s.tidy(r.izar); allowed {
			next(fmt.Sprintf("slot %d begins, with %d", s.slot(), left), s)
		}
	}
}

// tidy forgets what can no longer matter.
func (s *state) tidy(izar bool) {
	forget := func(field *int8, before int8) {
		if *field < before {
			*field = never
		}
	}
	for i := range s.m {
		m := &s.m[i]
		forget(&m.owns, s.epoch()+1)
		forget(&m.planned, s.epoch())
		forget(&m.held, s.epoch())
		forget(&m.heardIn, s.slot())
		forget(&m.graceIn, s.slot())
		forget(&m.lateIn, s.slot()-1)
		forget(&m.satOut, s.slot())
		forget(&m.startSlot, s.slot()-2)
		if forget(&m.confirmed, s.slot()-1); !izar {
			m.confirmed = never
		}
	}
}

func (r rules) machineSteps(s state, i int8, try func(string, func(*state, *machine))) {
	m := s.m[i]
	try("boots", func(s *state, m *machine) {
		m.hasLeaf, m.held = false, never
		r.start(s, m, false, false)
		r.owe(s, i, false, false, false)
	})
	if m.hung {
		try("wakes, or its worker is replaced", func(s *state, m *machine) {
			if r.start(s, m, true, true); r.flaw != waitIsFree {
				r.owe(s, i, false, false, false)
			}
		})
	}
	if !m.launched || m.hung {
		return
	}
	try("hangs", func(s *state, m *machine) {
		if m.hung = true; r.flaw == credit && !m.cutOff && !m.late {
			m.held = (s.t + 1) / moments / slots
		}
	})
	if mayPlan := !m.absent || r.flaw == plansUnheard; mayPlan && s.epoch() >= m.owns && s.epoch() > m.planned {
		try("plans", func(s *state, m *machine) { s.planners, m.planned = s.planners|1<<i, s.epoch() })
	}
	if s.reachable != i || m.cutOff || s.slot() <= max(m.startSlot, m.satOut) {
		return
	}
	try("signs", func(s *state, _ *machine) { s.signers |= 1 << i })
	if r.izar && s.leafUsers == 0 {
		try("regains the leaf", func(_ *state, m *machine) { m.hasLeaf = true })
	}
	if m.hasLeaf && s.slot() >= m.startSlot+2 {
		try("uses the leaf", func(s *state, _ *machine) { s.leafUsers |= 1 << i })
	}
}

func survey(izar bool) func(flaw) (int, string) {
	return func(f flaw) (int, string) {
		first := state{m: [2]machine{
			{launched: true, planned: never, lateIn: never, satOut: never, startSlot: never, graceIn: never, hasLeaf: izar},
			{heardIn: never, satOut: never, graceIn: never},
		}}
		return search.All(first, rules{f, izar}.steps, func(s state) bool { return s.planners == 3 || s.signers == 3 || s.leafUsers == 3 })
	}
}

func TestNoTwoMachinesPlanAnEpochOrSignInASlot(t *testing.T) {
	t.Parallel()
	search.Check(t, survey(false), none,
		credit, nodeIsEnough, peerIsEnough, plansUnheard, noStart, holdsUnheard, waitIsFree, signsLate, graceRunsOn, quickFailover)
}

func TestUnderIzarNoTwoMachinesUseALeaf(t *testing.T) {
	t.Parallel()
	search.Check(t, survey(true), none, keepsLeaves, lateForTwoSlots, takeTurns, notesWhenLate, nodeIsEnough, plansUnheard, noStart)
}

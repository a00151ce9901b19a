// Package notes searches the rule by which a process keeps its leanXMSS leaves through a stall: slashing/notes.go.
//
// It follows one seat, one lane and one leaf. model/xmss shows that words are safe, so here they are free: they come in any
// slot after a start, and make the seat's earlier use void. The search fails if a process has the leaf, and no
// record of the seat's use. It would sign again, and a liar completes both uses.
//
// A snapshot may be taken at any moment, and resumed any number of times. A stall is a snapshot that is resumed at once.
// A resumed process may go on with all that needs no new answer from a node, but it notices before it confirms another slot.
// One that signs before it notices is Byzantine, as it is without notes. A start slot may lie one ahead.
//
// A process whose nodes are silent may lend its share in a slot that it never confirms. model/lending.pml shows that its
// guarantors answer only in that slot, and never a resumed snapshot's new question.
package notes

import (
	"fmt"
	"testing"

	"github.com/splitkey/splitkey/model/search"
)

type flaw string

const (
	none flaw = "the rules"

	noWait        flaw = "a start signs in the slot after its start slot"
	lateBooking   flaw = "any booking excuses that wait"
	youngWriter   flaw = "a process promises although it has not confirmed the slot before"
	breaksOwn     flaw = "a process signs under its own promise"
	booksLate     flaw = "a slot is booked after the nodes were asked about it"
	thaws         flaw = "a promise is dropped if the next slot opens before its own is confirmed"
	unconfirmed   flaw = "a promise counts before the nodes have confirmed its slot"
	longReach     flaw = "a note counts for a start slot after its promise"
	takesBooked   flaw = "a lane is kept although its booked slot has come"
	signsTwice    flaw = "a booking serves for a second leaf"
	namesLacking  flaw = "a note gives a leaf that its writer lacked"
	acrossAGap    flaw = "a note of an earlier tenure counts"
	oldInPromise  flaw = "a note reaches the next slot although v0.3.1 can start"
	signsUnawares flaw = "ASSUMPTION: a resumed snapshot signs before it notices"

	keepsReserve flaw = "a note keeps a reserve, which signs under a promise"

	lendsIfPending flaw = "a lender signs under a promise that no slot has confirmed"
	lendsAtOnce    flaw = "a lender signs in the slot after its start slot"
	lendsUnawares  flaw = "guarantors answer a resumed snapshot"
)

const never = int8(-9)

type promise int8

const (
	free promise = iota
	frozen
	promised
)

type booking int8

const (
	unbooked booking = iota
	booked
	seen // as a slot opened that is not confirmed yet
	firm
)

type slotNote struct {
	promise promise
	booking booking
	spent   bool
}

// memory is a process's.
type memory struct {
	exists, isOld, unaware bool
	start                  int8
	opened, confirmed      int8
	answered               bool // the nodes' answer on the opened slot is here, and has yet to be looked at
	lends                  bool // the guarantors' is, and the nodes have not confirmed that slot
	has, record            bool
	returned               bool // its tenure is the one after the gap
	slots                  [7]slotNote
}

type state struct {
	now     int8
	used    bool // by the seat, and not void
	running memory
	saved   memory
}

type rules struct {
	flaw     flaw
	end      int8
	bookable int8 // the slot that any image may find a duty in, at any time, or 0
	oldRuns  bool // v0.3.1 can read the log, and so pass its start check
	gap      int8 // a newcomer has the seat in this slot, in a generation of its own. 0: no move
	reserve  int8 // the slot from which the leaf is a reserve, or 0. Here that needs no other member's share
}

func (r rules) isSeated(m memory, slot int8) bool {
	return r.gap == 0 || slot != r.gap && m.returned == (slot > r.gap)
}

func (r rules) isReserve(slot int8) bool { return r.reserve != 0 && slot >= r.reserve }

// through returns the last start slot for which a memory's note counts.
func (r rules) through(m memory) int8 {
	last := m.confirmed
	if r.flaw == unconfirmed {
		last = m.opened
	}
	through := never
	for s := last; last != never && s <= last+1; s++ {
		n := m.slots[s]
		holds := n.promise == promised || n.promise == frozen && r.flaw == unconfirmed
		if !holds || n.booking != unbooked && !n.spent && r.flaw != takesBooked || s > last && r.oldRuns && r.flaw != oldInPromise {
			break
		}
		through = s
	}
	if r.isReserve(through) && r.flaw != keepsReserve {
		return never
	}
	if r.flaw == longReach {
		through++
	}
	return through
}

func (m memory) thawed() memory {
	for s, n := range m.slots {
		if n.promise == frozen {
			m.slots[s].promise = free
		}
		if n.booking == seen {
			m.slots[s].booking = booked
		}
	}
	return m
}

// notices is a start within the process.
func (r rules) notices(m memory, now, start int8) memory {
	returned := r.gap != 0 && now > r.gap
	keeps := start <= r.through(m) && (returned == m.returned || r.flaw == acrossAGap)
	m = m.thawed()
	m.has = keeps && (m.has || r.flaw == namesLacking)
	m.start, m.opened, m.confirmed, m.returned = start, never, never, returned
	m.answered, m.lends, m.unaware = false, false, false
	return m
}

func (r rules) opens(m memory, slot int8) memory {
	if r.flaw == thaws {
		m = m.thawed()
	}
	m.opened, m.answered, m.lends = slot, false, false
	for s := slot; s <= slot+2 && !m.isOld && slot > m.start; s++ {
		n := &m.slots[s]
		if s > slot && n.booking == booked {
			n.booking = seen
		}
		if s <= slot+1 && n.promise == free && (m.confirmed == slot-1 || r.flaw == youngWriter) {
			n.promise = frozen
		}
	}
	return m
}

func (m memory) confirms() memory {
	m.confirmed, m.answered, m.lends = m.opened, false, false
	for s := range m.slots {
		n := &m.slots[s]
		if n.promise == frozen {
			n.promise = promised
		}
		if n.booking == seen {
			n.booking = firm
		}
		if int8(s) < m.confirmed {
			*n = slotNote{}
		}
	}
	return m
}

func (r rules) maySign(m memory, slot int8) bool {
	n := m.slots[slot]
	byOwn := n.promise == free || n.booking != unbooked && (!n.spent || r.flaw == signsTwice) || r.flaw == breaksOwn
	byOwn = byOwn || r.isReserve(slot)
	byOthers := slot > m.start+1 || n.booking == firm || r.flaw == lateBooking && n.booking != unbooked || r.flaw == noWait
	if m.lends {
		byOwn = byOwn || n.promise == frozen && r.flaw == lendsIfPending
		byOthers = byOthers || r.flaw == lendsAtOnce
	}
	return slot > m.start && r.isSeated(m, slot) && (m.isOld || byOwn && byOthers)
}

func (r rules) acts(s state, next func(string, state)) {
	m := s.running
	become := func(name string, to memory) { next(name, state{s.now, s.used, to, s.saved}) }
	for slot := max(m.opened+1, s.now); slot <= s.now+1 && m.opened < s.now; slot++ { // its own clock may be ahead
		become(fmt.Sprint("opens ", slot), r.opens(m, slot))
	}
	if to := m; m.opened == s.now && m.confirmed < s.now && !m.unaware && s.now > m.start {
		to.answered = true
		become("the nodes answer", to)
	}
	if m.answered {
		become("confirms", m.confirms())
	}
	if to, n := m, m.slots[r.bookable]; n.booking == unbooked && r.bookable >= max(m.confirmed, 1) && (n.promise == free || n.promise == frozen && r.flaw == booksLate) {
		to.slots[r.bookable].booking = booked
		become("books", to)
	}
	if to := m; m.opened == s.now && m.confirmed < s.now && !m.isOld && s.now > m.start && (!m.unaware || r.flaw == lendsUnawares) {
		to.lends, to.unaware = true, false
		become("the guarantors answer", to)
	}
	if m.confirmed == never && !m.lends || m.unaware && r.flaw != signsUnawares {
		return
	}
	slot := m.opened
	if to := m; !m.has && r.isSeated(m, s.now) {
		to.has, to.record = true, false
		next("regains by words", state{s.now, false, to, s.saved})
	}
	if (slot == m.confirmed || m.lends) && r.maySign(m, slot) {
		m.slots[slot].spent = m.slots[slot].booking != unbooked
		become("signs at another leaf", m)
		if m.has && !m.record && !m.unaware {
			m.record = true
			next("SIGNS", state{s.now, true, m, s.saved})
		}
	}
}

func (r rules) steps(s state, next func(string, state)) {
	if to := s; s.now < r.end {
		to.now++
		to.used = s.used || to.now == r.gap // the newcomer regains the leaf, and signs
		next("NEXT SLOT", to)
	}
	for start := s.now; start <= s.now+1; start++ {
		to := s
		to.running = r.notices(s.running, s.now, start)
		next("notices a start", to)
		to.running = r.notices(memory{exists: true, opened: never, confirmed: never}, s.now, start)
		next("starts", to)
		if to.running.isOld = true; r.oldRuns {
			next("starts v0.3.1", to)
		}
	}
	saved := s.running
	if saved.unaware = true; !saved.isOld {
		next("a snapshot is taken", state{s.now, s.used, s.running, saved})
	}
	if s.saved.exists {
		next("it is resumed", state{s.now, s.used, s.saved, s.saved})
		next("another is taken, and the first resumed", state{s.now, s.used, s.saved, saved})
	}
	r.acts(s, next)
}

// tidy forgets a snapshot that can give no more than a new process has.
func (r rules) tidy(s state) state {
	if s.saved.opened < s.now-2 && s.saved.start < s.now-1 {
		s.saved = memory{}
	}
	for _, m := range []*memory{&s.running, &s.saved} {
		if m.confirmed > m.start+1 {
			m.start = never
		}
	}
	return s
}

func (r rules) begin() state {
	return state{running: memory{exists: true, start: never, opened: 0, confirmed: 0, has: true}}
}

func (r rules) search(bad func(state) bool) (states int, run string) {
	return search.All(r.begin(), func(s state, next func(string, state)) {
		r.steps(s, func(name string, to state) { next(name, r.tidy(to)) })
	}, bad)
}

func (r rules) isBad(s state) bool {
	m := s.running
	return s.used && m.has && !m.record && !m.unaware && r.isSeated(m, s.now)
}

func survey(f flaw) (states int, run string) {
	for _, r := range []rules{{f, 2, 2, true, 0, 0}, {f, 2, 2, false, 0, 2}, {f, 3, 2, false, 0, 0}, {f, 3, 3, false, 0, 0}, {f, 3, 0, false, 2, 0}} {
		count, found := r.search(r.isBad)
		if states += count; found != "" {
			return states, fmt.Sprintf("%v: %s", r, found)
		}
	}
	return states, ""
}

func TestNoLeafHasTwoUses(t *testing.T) {
	t.Parallel()
	states, run := survey(none)
	if t.Logf("%d states", states); run != "" {
		t.Error(run)
	}
}

func TestControls(t *testing.T) {
	t.Parallel()
	for _, f := range []flaw{
		noWait, lateBooking, youngWriter, breaksOwn, booksLate, thaws, unconfirmed, longReach, takesBooked, signsTwice, namesLacking,
		acrossAGap, oldInPromise, signsUnawares, keepsReserve, lendsIfPending, lendsAtOnce, lendsUnawares,
	} {
		_, run := survey(f)
		if t.Log(run); run == "" {
			t.Errorf("%s: it breaks nothing", f)
		}
	}
}

package recovery

import (
	"fmt"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file has the absence rule: see the package's rule 10. model/absence searches it.

const (
	// CopyDelay is how late a process may be for a sign of life. Any later, and it is absent.
	CopyDelay = 2 * time.Second
	// graceSlots is how much longer that takes for a process that runs, and whose own node answers.
	graceSlots = 2
	// strictSlots is for how many slots after a start, or after a late contact, the next late one is a start.
	strictSlots = 2
	// hailPause spaces the hails that have no answer yet.
	hailPause = 250 * time.Millisecond
	// longestTrip is the slowest round trip that is allowed for, beside CopyDelay.
	longestTrip = 4 * time.Second
	// HailLife is for how long the answer to a hail counts.
	HailLife = CopyDelay + longestTrip
)

// contact is whether anybody hears the process. It takes a peer's answer, and a beacon node: our own, or that peer's.
// Operators of one site still hear each other while it is cut off, and a node at the site still answers.
type contact struct {
	awaited   bool          // false if nothing hails the peers
	edges     uint64        // how often an absence has begun or ended
	roundTrip time.Duration // of the last contact, so that a link which is always slow misses no slot
	firstOpen duty.Slot     // the slot after the last in which the contact was late
	// lenientFrom is the first slot whose late contact is no start. Two processes could else be heard by turns, and both stay.
	lenientFrom duty.Slot
	debt
}

// debt is a contact that is owed. Its zero value is none.
type debt struct {
	owed  bool
	since time.Duration // when it fell due
	// slot is the one with which it fell due. While that lasts, inSlot is set, and a late contact costs only that slot.
	slot   duty.Slot
	inSlot bool

	hailed   bool
	nextHail time.Duration

	peer, node bool          // have answered a request from then on
	peerAt     time.Duration // when a peer last did
	lastTrip   time.Duration // and how long that took
	quorum     bool          // so have 2f other members of a committee

	overdue bool          // so that the contact will be a start
	grace   time.Duration // how much longer than CopyDelay it takes to be absent, if our node has answered
	absent  bool
}

// Answer is what a peer's answer to a hail shows.
type Answer uint8

const (
	// Bare is the answer of a peer with no node.
	Bare Answer = iota
	// OfQuorum is the last of 2f such answers from one committee.
	OfQuorum
	// Enough is the answer of a peer that has a node, or the last of a whole committee's.
	Enough
)

// AwaitContact has the rule hold, from the last start on.
func (c *Clock) AwaitContact() {
	c.contact = contact{awaited: true, debt: debt{owed: true, since: c.start.Mono}}
}

// ExpectContact has a contact fall due, unless one is owed already. Until there is a machine, call it at each Look.
func (c *Clock) ExpectContact() {
	if k := &c.contact; k.awaited && !k.owed {
		k.debt = debt{owed: true, since: c.now.Mono}
	}
}

// expectContactIn is ExpectContact as a slot begins. The grace never lasts into another epoch.
func (m *Machine) expectContactIn(s duty.Slot) {
	k := &m.Clock.contact
	if !k.owed {
		m.Clock.ExpectContact()
		k.slot, k.inSlot, k.grace = s, true, graceSlots*m.Chain.SlotLength
		return
	}
	if k.inSlot = false; s == m.Chain.FirstSlot(m.Chain.EpochOf(s)) {
		k.grace = 0
	}
	if m.Clock.judgeSilence(); k.overdue {
		k.node = false
	}
}

// TakeHail reports whether to hail some peers now, and whether others have been hailed in vain.
func (c *Clock) TakeHail() (due, widely bool) {
	k := &c.contact
	if !k.owed || k.hailed && c.now.Mono < k.nextHail {
		return false, false
	}
	widely = k.hailed
	k.hailed, k.nextHail = true, c.now.Mono+hailPause
	return true, widely
}

// HearAnswer takes a peer's answer to the hail of a moment. The next Look acts on it.
func (c *Clock) HearAnswer(hailed time.Duration, answer Answer) {
	k := &c.contact
	if !k.owed || hailed < max(k.since, c.start.Mono, c.now.Mono-HailLife) {
		return
	}
	k.peer, k.peerAt, k.quorum, k.node = true, c.now.Mono, k.quorum || answer == OfQuorum, k.node || answer == Enough
	k.lastTrip = min(c.now.Mono-hailed, longestTrip)
}

// SitsOut reports whether the contact was late in a slot, or in a later one. A copy may have signed there, so no frame
// about that slot may reach a task.
func (c *Clock) SitsOut(s duty.Slot) bool { return s < c.contact.firstOpen }

// Unheard reports whether a contact is owed.
func (c *Clock) Unheard() bool { return c.contact.owed }

// CutOff reports whether it is late, and its slot is over or it is owed for a start. No frame may then reach the machine or a task.
func (c *Clock) CutOff() bool { return c.contact.overdue }

// Absent reports whether its grace has passed too.
func (c *Clock) Absent() bool { return c.contact.absent }

// AbsenceEdges rises as an absence begins, and as it ends.
func (c *Clock) AbsenceEdges() uint64 { return c.contact.edges }

// awaitsContact reports whether the next CopyDelay may yet find the process absent.
func (c *Clock) awaitsContact() bool {
	k := &c.contact
	return k.owed && !k.overdue && (k.grace == 0 || !k.node)
}

// judgeSilence brings a debt up to date, and returns its age.
func (c *Clock) judgeSilence() time.Duration {
	k := &c.contact
	silence := c.now.Mono - k.since
	switch {
	case k.overdue || silence < CopyDelay+k.roundTrip:
	case k.inSlot && k.quorum: // nodes that are all slow are no cut
	case k.inSlot && k.slot >= k.lenientFrom, k.inSlot && k.firstOpen > k.slot:
		k.firstOpen, k.lenientFrom = k.slot+1, k.slot+1+strictSlots
	default:
		if k.overdue = true; !k.node {
			k.grace = 0
		}
	}
	if k.overdue && !k.absent && silence >= CopyDelay+k.grace {
		k.absent = true
		k.edges++
	}
	return silence
}

// judgeContact returns why there is a start, if a contact has come that was overdue.
func (c *Clock) judgeContact() (cause string) {
	k := &c.contact
	if !k.owed {
		return ""
	}
	silence := c.judgeSilence()
	if !k.peer || !k.node || c.now.Mono-k.peerAt > CopyDelay {
		return ""
	}
	paid := k.debt
	if k.debt, k.roundTrip = (debt{}), paid.lastTrip; !paid.overdue {
		return ""
	}
	if paid.absent {
		k.edges++
	}
	c.StartAgain()
	k.debt = debt{} // this start has its contact
	return fmt.Sprintf("for %v we had no peer, or no beacon node of our own or a peer's", silence.Round(100*time.Millisecond))
}

// untilHail returns how long it is until the next hail.
func (c *Clock) untilHail() time.Duration {
	switch k := &c.contact; {
	case !k.owed:
		return never
	case !k.hailed || k.nextHail <= c.now.Mono: // our caller is about to hail
		return hailPause
	default:
		return k.nextHail - c.now.Mono
	}
}

// HeldEpoch returns an epoch that has begun by each of our clocks. No copy that is launched from now on owns it.
// Our clock's skew needs no margin, since each start is placed LargestSkew later than it truly is.
func (c *Clock) HeldEpoch(chain *duty.Chain) duty.Epoch {
	slot, _ := chain.SlotAt(c.earliest())
	return chain.EpochOf(slot)
}

// suspicion is how often the clock has found that another process may have run, in a way that no note of ours binds.
type suspicion struct{ signs, absences uint64 }

// endRights is for a start. It ends what the process would carry over that start, if another can have used it meanwhile.
// A keeper's proof and its passes end by the same two counts: see keeperMatches.
//
// A stall alone keeps the noted leaves: no slot begins during one, and the notes of the last bind each copy
// that was launched in it. They do not if we were heard late there, since a copy may then be older.
func (m *Machine) endRights() {
	now := suspicion{m.Clock.Signs(), m.Clock.AbsenceEdges()}
	if now != m.suspicion || m.time.begunUnheard || m.Clock.SitsOut(max(m.wallSlot(), 1)-1) {
		m.Guard.DropNotedLeaves()
	}
	m.suspicion = now
}

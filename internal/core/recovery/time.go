package recovery

import (
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

const (
	// silentSlots is for how long a beacon node that has fallen silent still counts as a witness.
	silentSlots = 32
	// A start is placed where it is noticed, and one that is noticed too late costs the next epoch.
	// So through the last edgeLength of each epoch, and while the witnesses disagree, the wall clock is looked at every edgePause.
	edgeLength = 3 * time.Second
	edgePause  = 50 * time.Millisecond
	// earlyBlock is how long before its slot a beacon node may accept a block: the specification's MAXIMUM_GOSSIP_CLOCK_DISPARITY.
	earlyBlock = 500 * time.Millisecond
)

// timeKeeping is when the beacon nodes' clocks are read, and what has come of it.
type timeKeeping struct {
	reading     bool          // a ReadClocks is under way
	heardAt     time.Duration // when the last one was answered
	readAt      time.Duration // when one is next due, on the monotonic clock, besides the one with which each slot begins
	askedBefore duty.Slot     // each slot before this one has had its first
	askedAt     time.Duration // when the last of those had it
	readBefore  duty.Slot     // a node has answered one that was asked in the slot before this one
	handoverAt  time.Duration // when a pool last asked for handovers
	head        duty.Slot     // of the beacon node's latest head
	wrong       bool          // the witnesses disagree
	undated     bool          // a person has been told that a node sends no Date header
}

// HearClocks takes the answer to a ReadClocks: the latest reading of each node that has given one.
func (m *Machine) HearClocks(readings []Reading) {
	m.time.reading, m.time.heardAt = false, m.Clock.now.Mono
	if cause := m.hear(readings); cause != "" {
		m.start(cause)
		m.keepTime()
		return
	}
	if len(m.Clock.nodes) > 0 && m.Clock.lastAsked >= m.time.askedAt {
		m.time.readBefore = m.time.askedBefore
	}
	m.Clock.forgetSilent(silentSlots * m.Chain.SlotLength)
	if !m.time.undated && slices.ContainsFunc(m.Clock.nodes, func(n nodeClock) bool { return n.undated }) {
		m.time.undated = true
		m.notice(slog.LevelWarn, "a beacon node sends no Date header, so it cannot check our clock. Let the header through any proxy")
	}
	m.judgeClocks()
	m.time.readAt = m.Clock.now.Mono + m.untilNextReading()
	m.orders.Unblocked = true
	m.keepTime()
}

// hear returns why the readings count as a start, if they do.
func (m *Machine) hear(readings []Reading) (cause string) {
	for _, r := range readings {
		if cause := m.Clock.hear(r); cause != "" {
			return cause
		}
	}
	// The one right witness may be a node that was too slow to help place the start.
	_, atLeast := m.Clock.startTime()
	if slot, _ := m.Chain.SlotAt(atLeast); m.since.placed && slot > m.since.startSlot {
		m.Clock.Restart()
		return fmt.Sprintf("a beacon node's clock now puts our start in slot %d", slot)
	}
	return ""
}

// HearHead takes the slot of the beacon node's head. A block proves that its slot has begun.
// So a block from the future shows that our clock is behind, as it is in a snapshot that has just been resumed.
func (m *Machine) HearHead(s duty.Slot) {
	wasAhead := m.headIsAhead()
	if m.time.head = s; m.headIsAhead() && !wasAhead {
		m.Clock.Restart()
		m.start(fmt.Sprintf("the beacon node has a block of slot %d, which our clock has not reached", s))
	}
	m.keepTime()
}

func (m *Machine) headIsAhead() bool {
	reached, _ := m.Chain.SlotAt(m.Clock.now.Wall.Add(2*m.Clock.maxSkew + earlyBlock))
	return m.time.head > reached
}

// Until returns how long it is until every witness says that a slot has begun: zero or less if they do now.
// ok is false while we are unplaced, the witnesses disagree, or no node has answered in that slot. Orders then says when to ask again.
func (m *Machine) Until(s duty.Slot) (wait time.Duration, ok bool) {
	if !m.since.placed || m.time.wrong || s >= m.time.readBefore {
		return 0, false
	}
	wait = m.Chain.Start(s).Sub(m.Clock.reached())
	if wait > 0 {
		wait += wait/(driftShare-1) + time.Microsecond // a node's interval widens meanwhile
	}
	return wait, true
}

// keepTime does all that the passing of time calls for, apart from the catch-up.
func (m *Machine) keepTime() {
	m.since.headAhead = m.since.headAhead || m.headIsAhead()
	if m.time.wrong && m.untilEdge() <= 0 {
		// A node's clock that is put right counts as a start, which should not wait for the next epoch.
		m.time.readAt = min(m.time.readAt, m.time.heardAt+m.Clock.burstPause()*3/2) // no divisor of a second, so the phase varies
	}
	slot, begun := m.Chain.SlotAt(m.Clock.now.Wall)
	if begun && slot >= m.time.askedBefore {
		m.time.askedBefore, m.time.askedAt = slot+1, m.Clock.now.Mono
		m.readClocks()
	} else if !m.time.reading && m.Clock.now.Mono >= m.time.readAt {
		m.readClocks()
	}
	if m.judgeClocks(); m.time.wrong || len(m.Clock.nodes) == 0 {
		return
	}
	if !m.since.placed {
		m.place()
	}
	reached, _ := m.Chain.SlotAt(m.Clock.reached())
	if epoch := m.Chain.EpochOf(min(reached, max(m.time.readBefore, 1)-1)); m.since.placed && epoch > m.since.epoch {
		m.enter(epoch)
	}
}

func (m *Machine) readClocks() { m.time.reading, m.orders.ReadClocks = true, true }

// judgeClocks stops all signing while the witnesses disagree by more than two healthy clocks can.
// Safety does not need this. It keeps a wrong clock from signing late, or from placing a start far in the future.
func (m *Machine) judgeClocks() {
	if len(m.Clock.nodes) == 0 {
		return
	}
	offset := m.Clock.offset()
	wrong := offset.Abs() > 2*m.Clock.maxSkew || m.headIsAhead()
	switch {
	case wrong && !m.time.wrong:
		m.notice(slog.LevelError, "signing has stopped: %s. Check the time service on both machines; signing resumes by itself", m.disagreement(offset))
	case !wrong && m.time.wrong:
		m.orders.Unblocked = true
		m.notice(slog.LevelInfo, "our clock agrees with the beacon nodes' again")
	}
	m.time.wrong = wrong
}

func (m *Machine) disagreement(offset time.Duration) string {
	switch rounded := offset.Abs().Round(time.Millisecond); {
	case rounded <= 2*m.Clock.maxSkew && m.headIsAhead():
		return fmt.Sprintf("our clock is behind a beacon node's block of slot %d", m.time.head)
	case offset < 0:
		return fmt.Sprintf("our clock is at least %v behind a beacon node's", rounded)
	default:
		return fmt.Sprintf("our clock is at least %v ahead of a beacon node's", rounded)
	}
}

// untilNextReading spaces the readings between those with which the slots begin. Outside a burst, it picks a moment at which
// the Date header of the least known node may just have changed, so that the answer can raise that node's earliest time.
func (m *Machine) untilNextReading() time.Duration {
	c, n := m.Clock, m.Clock.widest()
	switch {
	case c.narrowing():
		return c.burstPause()
	case len(c.nodes) == 0 || m.time.readBefore < m.time.askedBefore && c.now.Wall.Before(m.Chain.Due(m.time.askedBefore-1)):
		return m.Chain.Span(duty.RetryPause)
	case n.width() <= c.maxSkew/2:
		return 2 * m.Chain.SlotLength // the next slot's own reading will do
	case c.reached().Equal(c.now.Wall) && (n.caching || n.width() <= c.maxSkew*3/2 && c.Lead() >= 0):
		return 2 * m.Chain.SlotLength // no node holds us up, and none is known to be ahead of us
	}
	wait := m.Chain.Span(duty.ReadingPause)
	gain := n.width() / 2
	if c.reached().Before(c.now.Wall) { // a node holds us up, so its earliest time matters most
		gain = min(n.width(), c.now.Wall.Sub(n.earliest).Abs()) >> (1 + n.readings%3)
	}
	guess := n.earliest.Add(gain + wait)
	return wait + guess.Truncate(time.Second).Add(time.Second).Sub(guess)
}

// untilTimeKeeping returns how long keepTime can wait.
func (m *Machine) untilTimeKeeping() time.Duration {
	c := m.Clock
	wait := min(m.Chain.SlotLength, m.Chain.Start(m.time.askedBefore).Sub(c.now.Wall))
	if !m.time.reading {
		wait = min(wait, m.time.readAt-c.now.Mono)
	}
	if untilEpoch, ok := m.Until(m.Chain.FirstSlot(m.since.epoch + 1)); ok {
		wait = min(wait, untilEpoch)
	}
	if m.time.wrong {
		return min(wait, edgePause)
	}
	return min(wait, max(m.untilEdge(), edgePause))
}

// untilEdge returns how long it is until the last moments of the epoch that our wall clock is in: zero or less within them.
func (m *Machine) untilEdge() time.Duration {
	slot, _ := m.Chain.SlotAt(m.Clock.now.Wall)
	return m.Chain.Start(m.Chain.FirstSlot(m.Chain.EpochOf(slot)+1)).Sub(m.Clock.now.Wall) - edgeLength
}

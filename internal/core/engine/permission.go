package engine

import (
	"time"

	"github.com/splitkey/splitkey/internal/core/heads"
	"github.com/splitkey/splitkey/internal/core/instance"
	"github.com/splitkey/splitkey/internal/core/recovery"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file alone answers the question "may we act now?". The guard has the last word on what is signed.

// gate knows which conditions hold.
type gate struct {
	cfg      *Config
	step     *instance.Stepper
	recovery *recovery.Machine
	heads    *heads.Log

	inSyncUntil time.Duration // on the monotonic clock: see noteInSync
	outOfSync   bool          // that is the last that a node has said of its sync
	answerTime  time.Duration // how long the nodes last took to answer

	present     duty.Slot
	inSync      bool      // a beacon node has said in this slot that it is in sync
	awaitsSync  bool      // a request for a partial waits for a node to say that again
	askSyncAt   time.Time // when the nodes may be asked that again
	renewSyncAt time.Time // when a proposal next has them asked
	retryAt     time.Time // when a condition that has held a task up may hold, or zero
}

func (g *gate) beginSlot(s duty.Slot) {
	g.present, g.inSync, g.awaitsSync = s, false, false
	g.askSyncAt = g.afterFetchPause() // each slot begins with a ReadClocks
	g.renewSyncAt = g.step.Now.Wall.Add(g.syncLasts() / 2)
}

// conditions is a set of facts about the present slot.
type conditions uint8

const (
	// clocksAgree: our clock and the beacon nodes' clocks are close enough to each other.
	clocksAgree conditions = 1 << iota
	// slotOpen: our start is placed, and the slot comes after the start slot.
	slotOpen
	// nodeInSync: a beacon node has shown in this slot that it is in sync.
	nodeInSync
	// slotBegun: every clock says that the slot has begun.
	slotBegun
	// ownClockInSlot: our own clock has reached the slot.
	// A step of the clock that is too small to count as a start can put the slot ahead again.
	ownClockInSlot
	// stillInSync: a beacon node has lately shown that it is in sync, and none has put that in doubt since.
	stillInSync
	// notOutOfSync: no beacon node has said that it is out of sync, since one last showed that it is in sync.
	notOutOfSync
)

// What each act needs. A task comes to the acts in this order.
const (
	// toOpenTask is for making a task of a duty.
	toOpenTask = slotOpen
	// toWork is for all that a task does.
	toWork = clocksAgree
	// toAskWithoutBlock is for asking the node about a head, before the node has announced the slot's block.
	// By our own clock alone, that could be slots too early.
	toAskWithoutBlock = slotBegun
	// toBegin is for joining consensus with an answer from our own beacon node.
	// The request has checked the node's sync.
	toBegin = slotBegun
	// toBeginUnanswered is for joining consensus, or for signing a duty's only message, with no such answer.
	// Without nodeInSync, we would sign on the word of the other members alone.
	toBeginUnanswered = nodeInSync | slotBegun
	// toSign is for preparing requests for partials, and for releasing those partials.
	toSign = ownClockInSlot
	// toAskSigner is for handing such requests to the signer. A node can fall out of sync in the middle of a slot.
	toAskSigner = stillInSync
	// toAskSignerForBlock takes its place for a block and its envelope, which have no time for an answer: see renewSync.
	toAskSignerForBlock = notOutOfSync
	// toLend takes the place of all that needs an answer of our nodes, once f+1 members have stood in for them.
	toLend = ownClockInSlot | notOutOfSync
)

// conditionsOf returns what an act needs in this task.
func (t *task) conditionsOf(act conditions) conditions {
	const ofOurNodes = nodeInSync | slotBegun | stillInSync
	switch {
	case act&ofOurNodes != 0 && t.lends():
		return act&^ofOurNodes | toLend
	case act == toAskSigner && (t.ID.Kind == duty.KindProposal || t.ID.Kind == duty.KindEnvelope):
		return toAskSignerForBlock
	}
	return act
}

// may reports whether the conditions of an act hold in the present slot.
// If they do not, may sees to it that the tasks are advanced again once they can hold.
func (g *gate) may(act conditions) bool {
	unmet := g.unmet(act, g.present)
	switch {
	case unmet&nodeInSync != 0:
		g.askWhetherInSync(ReadClocks{}) // the nodes may not have told the time either
	case unmet&(stillInSync|notOutOfSync) != 0:
		g.awaitsSync = true
		g.askWhetherInSync(CheckSync{})
	case unmet&slotBegun != 0:
		// If the wait is not known, recovery says when to try again.
		if wait, known := g.recovery.Until(g.present); known {
			g.retryBy(g.step.Now.Wall.Add(wait))
		}
	case unmet&ownClockInSlot != 0:
		g.retryBy(g.cfg.Chain.Start(g.present))
	}
	return unmet == 0
}

func (g *gate) retryBy(moment time.Time) { g.retryAt = instance.Sooner(g.retryAt, moment) }

// unmet returns those of some conditions that do not hold for a slot. It changes nothing.
func (g *gate) unmet(wanted conditions, s duty.Slot) (unmet conditions) {
	if wanted&clocksAgree != 0 && g.recovery.ClockWrong() {
		unmet |= clocksAgree
	}
	if wanted&slotOpen != 0 && !g.cfg.Guard.Open(s) {
		unmet |= slotOpen
	}
	if wanted&nodeInSync != 0 && !g.inSync && g.heads.Latest().Slot < s {
		unmet |= nodeInSync
	}
	if wanted&stillInSync != 0 && g.step.Now.Mono >= g.inSyncUntil {
		unmet |= stillInSync
	}
	if wanted&notOutOfSync != 0 && g.outOfSync {
		unmet |= notOutOfSync
	}
	if wanted&slotBegun != 0 {
		if wait, known := g.recovery.Until(s); !known || wait > 0 {
			unmet |= slotBegun
		}
	}
	if wanted&ownClockInSlot != 0 && !g.step.Reached(g.cfg.Chain.Start(s)) {
		unmet |= ownClockInSlot
	}
	return unmet
}

func (g *gate) afterFetchPause() time.Time {
	return g.step.Now.Wall.Add(g.cfg.Chain.Span(duty.FetchPause))
}

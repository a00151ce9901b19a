package engine

import (
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file keeps the beacon nodes' word that they are in sync, which each request to the signer needs.

type (
	// CheckSync asks whether any beacon node is in sync. Unlike ReadClocks, it waits for no slower node.
	CheckSync struct{}
	// SyncChecked answers a CheckSync.
	SyncChecked struct{ InSync bool }
	// OutOfSync says that a beacon node is syncing or optimistic. Nothing more is signed until one says that it is in sync.
	OutOfSync struct{}
)

func (CheckSync) IsAction()  {}
func (SyncChecked) IsEvent() {}
func (OutOfSync) IsEvent()   {}

// syncLasts is how long a node's word holds. It is short, since a node does not announce that it has begun to sync.
func (g *gate) syncLasts() time.Duration { return g.cfg.Chain.SlotLength / 8 }

// noteInSync takes a node's word that it is in sync.
func (g *gate) noteInSync() { g.inSyncUntil, g.outOfSync = g.step.Now.Mono+g.syncLasts(), false }

// noteOutOfSync takes a node's word that it is not.
func (g *gate) noteOutOfSync() { g.inSyncUntil, g.outOfSync = 0, true }

func (e *Engine) onSyncChecked(answer SyncChecked) {
	if e.slot == nil || !answer.InSync {
		return
	}
	e.gate.noteInSync()
	if e.gate.awaitsSync {
		e.gate.awaitsSync = false
		e.obeyRecovery()
		e.slot.advanceAll()
	}
}

// askWhetherInSync puts a question to the beacon nodes, unless they were asked a moment ago.
func (g *gate) askWhetherInSync(question Action) {
	if g.step.Reached(g.askSyncAt) {
		g.askSyncAt = g.afterFetchPause()
		g.step.Do(question)
	}
	g.retryBy(g.askSyncAt)
}

// renewSync asks for a new word whenever half of a word's time has passed, and returns when it will next do so.
// So a node that answers at all has had its say by the time that a block is decided, and the block waits for no answer.
func (g *gate) renewSync() (next time.Time) {
	if g.step.Reached(g.renewSyncAt) {
		g.renewSyncAt = g.step.Now.Wall.Add(g.syncLasts() / 2)
		g.step.Do(CheckSync{})
	}
	return g.renewSyncAt
}

// renewSyncOfSlowNodes asks beside a vote's data, if the present word will not last and a new one would hold the vote up.
func (g *gate) renewSyncOfSlowNodes() {
	if g.nodesAreSlow() && g.inSyncUntil-g.step.Now.Mono < g.syncLasts()/2+g.answerTime {
		g.renewSync()
	}
}

func (g *gate) nodesAreSlow() bool { return g.answerTime >= g.cfg.Chain.Span(duty.Grace) }

// noteAnswerTime takes how long the nodes took to tell the time.
func (g *gate) noteAnswerTime(answer ClocksRead) {
	if answer.InSync {
		g.answerTime = g.step.Now.Mono - answer.Began
	}
}

// buildsUnconfirmedFrom returns from when a block is asked for, although no node has said that the slot has begun.
// A prompt node is heard first, since our clock may be ahead of its own. To ask signs nothing.
func (g *gate) buildsUnconfirmedFrom() time.Time {
	start := g.cfg.Chain.Start(g.present).Add(max(0, g.recovery.Clock.Lead()))
	if g.nodesAreSlow() {
		return start
	}
	return start.Add(g.cfg.Chain.Span(duty.Grace))
}

// nodesAreSilent reports whether no node has answered in this slot, and none was out of sync when it last did.
func (g *gate) nodesAreSilent() bool { return !g.inSync && !g.outOfSync }

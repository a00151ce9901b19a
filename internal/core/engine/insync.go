package engine

import "time"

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
func (g *gate) noteInSync() { g.inSyncUntil = g.step.Now.Mono + g.syncLasts() }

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

// renewSync asks for a new word once the last is half spent. The request then overlaps the consensus on a block.
func (g *gate) renewSync() {
	if g.inSyncUntil-g.step.Now.Mono < g.syncLasts()/2 {
		g.step.Do(CheckSync{})
	}
}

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
func (e *Engine) syncLasts() time.Duration { return e.Chain.SlotLength / 8 }

// noteInSync takes a node's word that it is in sync.
func (e *Engine) noteInSync() { e.inSyncUntil = e.step.Now.Mono + e.syncLasts() }

func (e *Engine) onSyncChecked(answer SyncChecked) {
	if e.slot == nil || !answer.InSync {
		return
	}
	e.noteInSync()
	if e.slot.awaitsSync {
		e.slot.awaitsSync = false
		e.obeyRecovery()
		e.advanceAll()
	}
}

// askWhetherInSync puts a question to the beacon nodes, unless they were asked a moment ago.
func (e *Engine) askWhetherInSync(question Action) {
	if e.step.Reached(e.slot.askSyncAt) {
		e.slot.askSyncAt = e.afterFetchPause()
		e.step.Do(question)
	}
	e.step.WakeAt(e.slot.askSyncAt)
}

// renewSync asks for a new word once the last is half spent. The request then overlaps the consensus on a block.
func (e *Engine) renewSync() {
	if e.inSyncUntil-e.step.Now.Mono < e.syncLasts()/2 {
		e.step.Do(CheckSync{})
	}
}

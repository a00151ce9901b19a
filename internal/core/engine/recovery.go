package engine

import (
	"errors"
	"log/slog"
	"time"

	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/core/wire"
)

// This file carries out the orders of package recovery.

// obeyRecovery carries out the orders that have piled up, and brings the slot's work up to the present moment.
func (e *Engine) obeyRecovery() {
	orders := e.recovery.Orders()
	for _, n := range orders.Notices {
		e.step.Do(Notice(n))
	}
	if orders.ReadClocks {
		e.step.Do(ReadClocks{})
	}
	if orders.SavePlans != 0 {
		e.step.Do(SavePlans{orders.SavePlans})
	}
	for _, out := range orders.Send {
		if _, isNew := out.Frame.(*wire.LastVote); !isNew || e.Knows(out.To, wire.TagLastVote) {
			e.step.Send(out.To, out.Frame)
		}
	}
	if orders.Started && e.slot != nil {
		e.settle(e.Chain.Start(e.slot.number + 1)) // while we still know what was done
		e.slot = nil
		e.words.Forget()
		e.loans = newLoans(e.step)
		for _, p := range e.peers.all {
			p.clock = peerClock{}
		}
	}
	e.keepTime()
	if orders.Unblocked && e.slot != nil {
		e.slot.waitForBlock() // the nodes' clocks may have moved the end of the wait
		e.slot.schedule()
	} else if orders.SavePlans != 0 && e.slot != nil {
		e.slot.advanceAll() // a plan for any slot of the epoch can allow a duty that is no attestation
	}
}

// watchPause is the longest that we sleep while a duty is open. Our original may sign it while we are a saved snapshot,
// and only a timer that is late shows one whose clocks have run on.
const watchPause = 250 * time.Millisecond

// nextWatch returns when to look at the clocks for that, or zero.
func (e *Engine) nextWatch() time.Time {
	s, now := e.slot, e.step.Now.Wall
	if !now.Before(s.watchAt) {
		s.watchAt, s.isWatched = now.Add(watchPause), e.OwesDuties()
	}
	if !s.isWatched {
		return time.Time{}
	}
	return s.watchAt
}

func (e *Engine) onClocksRead(answer ClocksRead) {
	if e.slot != nil && answer.InSync {
		e.gate.inSync = true
		e.gate.noteInSync()
	}
	e.gate.noteAnswerTime(answer)
	e.recovery.HearClocks(answer.Began, answer.Readings)
	e.noteClockAgrees(answer)
	e.onSyncChecked(SyncChecked{answer.InSync})
	if e.obeyRecovery(); e.slot != nil {
		e.slot.guaranteeSlot(answer)
	}
}

func (e *Engine) onPlansSaved(saved PlansSaved) {
	e.noteStore(saved.Err)
	if saved.Err == nil {
		e.recovery.Saved(saved.Number)
	}
}

// noteStore gives notice when the slashing store fails, and when it works again.
func (e *Engine) noteStore(err error) {
	switch {
	case errors.Is(err, slashing.ErrStore) && !e.storeFailing:
		e.storeFailing = true
		e.step.Notice(slog.LevelError, "signing has stopped: %v. Free space or repair the disk; "+
			"signing resumes once the whole store has been written afresh", err)
	case err == nil && e.storeFailing:
		e.storeFailing = false
		e.step.Notice(slog.LevelInfo, "the slashing store is sound again")
	}
}

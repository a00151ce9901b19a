package engine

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
		e.step.Send(out.To, out.Frame)
	}
	if orders.Started && e.slot != nil {
		e.settle(e.Chain.Start(e.slot.number + 1)) // while we still know what was done
		e.slot = nil
		e.words.Forget()
		for _, p := range e.peers {
			p.clock = peerClock{}
		}
	}
	e.keepTime()
	if orders.Unblocked && e.slot != nil {
		e.waitForBlock() // the nodes' clocks may have moved the end of the wait
		e.schedule()
	}
}

func (e *Engine) onClocksRead(answer ClocksRead) {
	if e.slot != nil && answer.InSync {
		e.slot.inSync = true
		e.noteInSync()
	}
	e.recovery.HearClocks(answer.Began, answer.Readings)
	e.noteClockAgrees(answer)
	e.onSyncChecked(SyncChecked{answer.InSync})
}

func (e *Engine) onPlansSaved(saved PlansSaved) {
	e.noteStore(saved.Err)
	if saved.Err == nil {
		e.recovery.Saved(saved.Number)
	}
}

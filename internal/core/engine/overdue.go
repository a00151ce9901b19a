package engine

import "time"

// A clock that leaps ahead may come back. The duties that it leaps over are then still to come, and no misses.

// noteClockAgrees takes our clock as it is now for true, if the beacon nodes have just shown that it is.
func (e *Engine) noteClockAgrees(answer ClocksRead) {
	if len(answer.Readings) > 0 && !e.recovery.State().ClockWrong {
		e.lastAgreed = e.step.Now
	}
}

// surelyOver returns until, unless our clock has leapt into a later slot and no beacon node has confirmed that.
// Then it returns the end of the last slot that is over by the time that has passed.
func (e *Engine) surelyOver(until time.Time) time.Time {
	passed := e.lastAgreed.Wall.Add(e.step.Now.Mono - e.lastAgreed.Mono)
	if !e.Chain.Start(e.slot.number).After(passed.Add(e.Chain.SlotLength / 2)) {
		return until
	}
	present, _ := e.Chain.SlotAt(passed)
	return e.Chain.Start(present)
}

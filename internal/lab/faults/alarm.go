package faults

import "time"

const never = 100 * 365 * 24 * time.Hour

// alarm wakes one goroutine.
type alarm interface {
	// set replaces the moment at which the alarm rings. Its callers take turns.
	set(at time.Time)
	// await returns once the alarm has rung, or the links are closed.
	await()
}

// timerAlarm also works in virtual time.
type timerAlarm struct {
	timer  *time.Timer
	closed <-chan struct{}
}

func newTimerAlarm(closed <-chan struct{}) alarm {
	timer := time.NewTimer(never)
	timer.Stop()
	return timerAlarm{timer, closed}
}

func (a timerAlarm) set(at time.Time) { a.timer.Reset(time.Until(at)) }

func (a timerAlarm) await() {
	select {
	case <-a.timer.C:
	case <-a.closed:
	}
}

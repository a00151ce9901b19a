// Package faults applies a scenario's events to one real operator, through the operator's seams:
// its clock, its file system and its links. The package also damages the disks of killed operators.
package faults

import (
	"sync/atomic"
	"time"

	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// Timetable is what happens inside one operator's process, and when.
type Timetable struct {
	Operator uint32
	Faults   scenario.Faults // its own
	Network  scenario.Network
	SlotMS   int64
	RealTime bool // the process runs by the system's clock, and not in virtual time

	zero atomic.Pointer[time.Time]
}

// InProcess reports whether a fault needs a seam.
func InProcess(f scenario.Fault) bool {
	switch f.Do {
	case scenario.SlowDisk, scenario.FullDisk, scenario.Clock, scenario.Lie:
		return true
	}
	return OnNetwork(f) && !f.Do.CutsRoute() || f.Disk == scenario.DiskPowerLoss
}

// OnNetwork reports whether a fault drops or delays traffic. With real packets, such a fault needs no seam.
// A cut route never has one: a seam sees frames, and not which way they go.
func OnNetwork(f scenario.Fault) bool {
	return f.Do == scenario.Isolate || f.Do == scenario.Partition || f.Do == scenario.Slow || f.Do.CutsRoute()
}

// Start says when measured slot 0 begins. Until then no fault is in force.
func (t *Timetable) Start(zero time.Time) { t.zero.Store(&zero) }

// Active returns the faults with these actions that are in force now.
func (t *Timetable) Active(do ...scenario.Action) scenario.Faults {
	active, _ := t.active(do...)
	return active
}

func (t *Timetable) active(do ...scenario.Action) (active scenario.Faults, nowMS int64) {
	zero := t.zero.Load()
	if zero == nil || len(t.Faults) == 0 {
		return nil, 0
	}
	nowMS = time.Now().UnixMilli() - zero.UnixMilli()
	return t.Faults.At(nowMS).Doing(do...), nowMS
}

func (t *Timetable) has(do ...scenario.Action) bool { return len(t.Faults.Doing(do...)) > 0 }

// Delay adds up the delays of one action that are in force. No delay lasts more than a slot beyond its event,
// because by then the audit counts the operator as healthy.
func (t *Timetable) Delay(do scenario.Action) time.Duration {
	active, nowMS := t.active(do)
	var sum, lastMS int64
	for _, f := range active {
		sum, lastMS = sum+f.DelayMS, max(lastMS, f.ToMS+t.SlotMS)
	}
	return time.Duration(max(0, min(sum, lastMS-nowMS))) * time.Millisecond
}

// Now is the operator's wall clock.
func (t *Timetable) Now() time.Time {
	now := time.Now().Round(0)
	for _, f := range t.Active(scenario.Clock) {
		now = now.Add(time.Duration(f.OffsetMS) * time.Millisecond)
	}
	return now
}

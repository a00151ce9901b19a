package engine

import (
	"maps"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// slot is the work of the current slot. There is no other work: at each deadline, all that was due is dropped whole.
type slot struct {
	number   duty.Slot
	over     bool      // the deadline of all that is slashable has passed
	headSeen bool      // the block is here, or we wait for it no longer
	alarm    time.Time // when the tasks are next looked at

	inSync    bool      // a beacon node has said in this slot that it is in sync
	askSyncAt time.Time // when it may be asked that again

	reached    time.Time // when the last milestone was dealt with; unlike the clock, it never goes back
	milestone  time.Time // when a duty next opens or is due
	syncDuties int       // each widens the allowance for held frames

	tasks    []*task
	taskByID map[wire.Instance]*task
	fetches  map[duty.Query]*fetch
	voted    map[wire.Instance]duty.Message // what each dropped task voted for; the tasks that aggregate those votes need it
}

// working reports whether there is a task that can still be done.
func (e *Engine) working() bool { return e.slot != nil && len(e.slot.tasks) > 0 }

// past reports whether the work on a kind of duty has been dropped.
func (e *Engine) past(k duty.Kind, s duty.Slot) bool {
	_, due := e.Chain.Window(k, s)
	return !due.After(e.slot.reached)
}

// keepTime does all that the passing of time calls for.
func (e *Engine) keepTime() {
	number, started := e.Chain.SlotAt(e.now.Wall)
	if !started {
		return
	}
	if e.slot != nil && !e.now.Wall.Before(e.slot.milestone) {
		e.passMilestone()
	}
	e.reseat()
	if e.slot == nil || number > e.slot.number {
		e.beginSlot(number)
	}
	if s := e.slot; !e.now.Wall.Before(s.alarm) {
		s.alarm = s.milestone
		s.headSeen = s.headSeen || e.due(e.waitEnds())
		e.advanceAll()
	}
}

// waitEnds returns when we wait no longer for the slot's block. The wait goes by the beacon nodes' clocks:
// a member whose own clock is a little ahead would otherwise offer the old head just before the block comes,
// and one that is a little behind would leave the others too little time before their deadline.
func (e *Engine) waitEnds() time.Time {
	lead := min(e.recovery.Clock.Lead(), (e.Chain.Deadline-e.AttestationWait)/2)
	if lead.Abs() <= e.grace() {
		lead = 0 // a right clock shows that much, from the time that a node's answer takes
	}
	return e.Chain.Start(e.slot.number).Add(e.AttestationWait + lead)
}

// due reports whether a moment has come. If it has not, the slot's tasks are looked at again then.
func (e *Engine) due(t time.Time) bool {
	if !e.now.Wall.Before(t) {
		return true
	}
	if t.Before(e.slot.alarm) {
		e.slot.alarm = t
	}
	return false
}

func (e *Engine) nextWake() time.Time {
	wake := e.Chain.Genesis
	if e.slot != nil {
		wake = e.slot.alarm
	}
	if forRecovery := e.recovery.Wake(); forRecovery.Before(wake) {
		return forRecovery
	}
	return wake
}

func (e *Engine) beginSlot(number duty.Slot) {
	e.slot = &slot{
		number:    number,
		headSeen:  e.head.Slot >= number,
		reached:   e.Chain.Start(number),
		askSyncAt: e.now.Wall.Add(e.retryPause()), // each slot begins with a ReadClocks
		taskByID:  map[wire.Instance]*task{},
		fetches:   map[duty.Query]*fetch{},
		voted:     map[wire.Instance]duty.Message{},
	}
	if e.settled.IsZero() || e.settled.After(e.Chain.Start(number+1)) { // the clock went back
		e.settled = e.slot.reached
	}
	e.dropHeld(func(id wire.Instance) bool { return id.Slot != number })
	e.passMilestone()
}

// passMilestone drops what is due and undone, and takes up what has opened.
func (e *Engine) passMilestone() {
	s := e.slot
	s.reached = e.now.Wall
	e.settle(s.reached)
	s.tasks = slices.DeleteFunc(s.tasks, e.dropIfPast)
	maps.DeleteFunc(s.fetches, func(q duty.Query, _ *fetch) bool { return e.past(q.Kind, q.Slot) })
	e.dropHeld(func(id wire.Instance) bool { return id.Slot == s.number && e.past(id.Kind, id.Slot) })
	closing := !s.over && e.past(duty.KindAttestation, s.number)
	if closing {
		s.over = true
	}
	e.schedule()
	if closing {
		e.doPeriodicJobs()
	}
}

// dropIfPast drops a task whose deadline has passed, and reports whether it did.
// The task's vote is kept, decided or not, because the aggregate's query names that vote.
func (e *Engine) dropIfPast(t *task) bool {
	if !e.past(t.id.Kind, t.id.Slot) {
		return false
	}
	delete(e.slot.taskByID, t.id)
	if t.id.Kind == duty.KindAttestation && t.consensus != nil && t.consensus.Phase().Round > 1 {
		e.counters.RoundChanges++
	}
	switch {
	case !t.id.Kind.WaitsForHead():
	case t.message != nil:
		e.slot.voted[t.id] = t.message
	case t.view.Own != nil:
		e.slot.voted[t.id] = t.view.Own.Message()
	}
	return true
}

// doPeriodicJobs does what waits until nothing slashable can be signed in the slot. It does not wait for the aggregates.
func (e *Engine) doPeriodicJobs() {
	number := e.slot.number
	// Our clock alone does not make a duty past: it may be ahead, and come back.
	maps.DeleteFunc(e.duties, func(s duty.Slot, _ []duty.Duty) bool { return s < number && s <= e.head.Slot })
	maps.DeleteFunc(e.listed, func(l dutyList, _ bool) bool { return l.epoch < e.Chain.EpochOf(min(number, e.head.Slot)) })
	maps.DeleteFunc(e.proofs, func(t turn, _ tbls.Signature) bool { return t.slot < number || t.slot > number+duty.SelectionLead })
	e.compareClocks()
}

func (e *Engine) advanceAll() {
	if e.slot == nil {
		return
	}
	e.fetchSource()
	for _, t := range e.slot.tasks {
		e.advance(t)
	}
}

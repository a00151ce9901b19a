package engine

import (
	"maps"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/agreement"
	"github.com/splitkey/splitkey/internal/core/instance"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// slot is the work of the current slot. There is no other work: at each deadline, all that was due is dropped whole.
type slot struct {
	number      duty.Slot
	waitOver    bool // the block is here, or we wait for it no longer
	blockInTime bool // the block came before that wait had ended
	over        bool // the deadline of all that is slashable has passed

	// standingData is what our node would say if it were asked before the slot's block, or nil if we cannot tell.
	standingData duty.Value
	attestsNext  bool // one of our validators attests in the next slot, and that slot is in the same epoch

	inSync     bool      // a beacon node has said in this slot that it is in sync
	awaitsSync bool      // a request for a partial waits for a node to say that again
	askSyncAt  time.Time // when the nodes may be asked that again

	// A milestone is a moment at which a duty opens or is due.
	lastMilestone time.Time // when the last one was dealt with. Unlike the clock, this never goes back
	nextMilestone time.Time
	sweptAt       time.Time // when the alarm last had every task advanced

	signs   gathering
	submits gathering

	sightings agreement.Sightings

	tasks    []*task
	taskByID map[wire.Instance]*task
	fetches  map[fetchKey]*fetch
	asking   map[duty.Query]*fetch          // whom the request that is under way will answer
	voted    map[wire.Instance]duty.Message // what each dropped task voted for. The aggregate's query names that vote
}

// working reports whether there is a task that can still be done.
func (e *Engine) working() bool { return e.slot != nil && len(e.slot.tasks) > 0 }

// past reports whether the work on a kind of duty has been dropped.
func (e *Engine) past(k duty.Kind, s duty.Slot) bool {
	_, due := e.Chain.Window(k, s)
	return !due.After(e.slot.lastMilestone)
}

// keepTime does all that the passing of time calls for.
func (e *Engine) keepTime() {
	number, started := e.Chain.SlotAt(e.step.Now.Wall)
	if !started {
		return
	}
	if e.slot != nil && e.step.Reached(e.slot.nextMilestone) {
		e.passMilestone()
	}
	e.reseat()
	if e.slot == nil || number > e.slot.number {
		e.beginSlot(number)
	}
	if !e.step.Reached(e.nextSweep()) {
		return
	}
	// Whatever still waits for a moment sets the alarm again.
	e.step.Alarm = e.slot.nextMilestone
	e.slot.sweptAt = e.step.Now.Wall
	e.waitForBlock()
	e.advanceAll()
}

// nextSweep returns when the alarm has every task advanced. With thousands of tasks, one of them is always due, and a
// sweep takes so long that no time would be left for frames. So a slot with many tasks rests between its sweeps.
func (e *Engine) nextSweep() time.Time {
	const manyTasks, restPerTask = 256, 20 * time.Microsecond
	s := e.slot
	if len(s.tasks) <= manyTasks {
		return e.step.Alarm
	}
	rested := s.sweptAt.Add(min(time.Duration(len(s.tasks))*restPerTask, 2*e.Chain.Span(duty.Grace)))
	return instance.Later(e.step.Alarm, instance.Earlier(rested, s.nextMilestone))
}

func (e *Engine) beginSlot(number duty.Slot) {
	e.takeUpSettings(number)
	e.desk.BeginSlot()
	e.words.BeginSlot()
	start := e.Chain.Start(number)
	e.slot = &slot{
		number:        number,
		waitOver:      e.heads.Latest().Slot >= number,
		blockInTime:   e.heads.Latest().Slot >= number,
		askSyncAt:     e.afterFetchPause(), // each slot begins with a ReadClocks
		lastMilestone: start,
		standingData:  e.heads.CarryOver(number),
		sightings:     agreement.Sightings{},
		taskByID:      map[wire.Instance]*task{},
		fetches:       map[fetchKey]*fetch{},
		asking:        map[duty.Query]*fetch{},
		voted:         map[wire.Instance]duty.Message{},
	}
	e.step.WakeAt(e.step.Now.Wall)
	clockWentBack := e.settled.After(e.Chain.Start(number + 1))
	if e.settled.IsZero() || clockWentBack {
		e.settled = start
	}
	e.inbox.dropInstances(func(id wire.Instance) bool { return id.Slot != number })
	e.passMilestone()
}

// passMilestone drops what is due and undone, and takes up what has opened.
func (e *Engine) passMilestone() {
	s := e.slot
	s.lastMilestone = e.step.Now.Wall
	e.settle(s.lastMilestone)
	isPast := func(t *task) bool { return e.past(t.ID.Kind, t.ID.Slot) }
	for _, t := range s.tasks {
		if isPast(t) {
			e.retire(t)
		}
	}
	s.tasks = slices.DeleteFunc(s.tasks, isPast)
	isOver := func(q duty.Query) bool {
		return e.past(q.Kind, q.Slot) && q.Kind != duty.KindAttestation // fetchAhead would ask for that data again
	}
	maps.DeleteFunc(s.fetches, func(key fetchKey, _ *fetch) bool { return isOver(key.Query) })
	maps.DeleteFunc(s.asking, func(q duty.Query, _ *fetch) bool { return isOver(q) })
	e.inbox.dropInstances(func(id wire.Instance) bool { return id.Slot == s.number && e.past(id.Kind, id.Slot) })
	closing := !s.over && e.past(duty.KindAttestation, s.number)
	if closing {
		s.over = true
	}
	e.schedule()
	if closing {
		e.doPeriodicJobs()
	}
}

// retire forgets a task whose deadline has passed.
// The task's vote is kept, decided or not, because the aggregate's query names that vote.
func (e *Engine) retire(t *task) {
	delete(e.slot.taskByID, t.ID)
	if t.ID.Kind == duty.KindEarlyReveal {
		e.keepEarlyReveal(t)
	}
	if t.ID.Kind == duty.KindAttestation && t.agreement != nil && t.agreement.Round() > 1 {
		e.step.Counters.RoundChanges++
	}
	switch {
	case !t.ID.Kind.WaitsForHead():
	case t.Message != nil:
		e.slot.voted[t.ID] = t.Message
	case t.own != nil:
		e.slot.voted[t.ID] = t.own.Message()
	}
}

// doPeriodicJobs does what waits until nothing slashable can be signed in the slot.
// It does not wait for the aggregates.
func (e *Engine) doPeriodicJobs() {
	number := e.slot.number
	// Our clock alone does not make a duty past: the clock may be ahead, and come back.
	maps.DeleteFunc(e.duties, func(s duty.Slot, _ []duty.Duty) bool { return s < number && s <= e.heads.Latest().Slot })
	sureEpoch := e.Chain.EpochOf(min(number, e.heads.Latest().Slot))
	maps.DeleteFunc(e.listed, func(l dutyList, _ bool) bool { return l.epoch < sureEpoch })
	maps.DeleteFunc(e.attesters, func(epoch duty.Epoch, _ []duty.ValidatorIndex) bool { return epoch < sureEpoch })
	maps.DeleteFunc(e.proofs, func(t turn, _ tbls.Signature) bool {
		return t.slot < number || t.slot > number+duty.SelectionLead
	})
	maps.DeleteFunc(e.subscribed, func(d duty.Duty, _ bool) bool {
		return d.Slot < number || d.Slot > number+duty.SelectionLead
	})
	maps.DeleteFunc(e.auths, func(t builderTurn, _ duty.AskedBuilder) bool { return t.slot <= number })
	maps.DeleteFunc(e.promised, func(t turn, _ duty.Address) bool { return t.slot <= number })
	e.compareClocks()
}

func (e *Engine) advanceAll() {
	if e.slot == nil {
		return
	}
	e.fetchAhead()
	e.warmFarLinks()
	for _, t := range e.slot.tasks {
		e.advance(t)
	}
}

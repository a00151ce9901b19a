package engine

import (
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/cluster"
	"github.com/splitkey/splitkey/internal/duty"
	"github.com/splitkey/splitkey/internal/wire"
)

// slot is the work of the current slot. There is no other work: at the deadline it is dropped whole.
type slot struct {
	number   duty.Slot
	over     bool // the deadline has passed
	headSeen bool // the block is here, or we wait for it no longer
	alarm    time.Time
	trouble  error // the last thing that went wrong, to explain a miss

	tasks    []*task
	taskByID map[wire.Instance]*task
	fetches  map[duty.Query]*fetch
}

// working reports whether the current slot's duties can still be done.
func (e *Engine) working() bool { return e.slot != nil && !e.slot.over }

// keepTime does all that the passing of time calls for.
func (e *Engine) keepTime() {
	number, started := e.Chain.SlotAt(e.now.Wall)
	if !started {
		return
	}
	if e.working() && !e.now.Wall.Before(e.Chain.Due(e.slot.number)) {
		e.endSlot()
	}
	if e.slot == nil || number > e.slot.number {
		e.beginSlot(number)
	}
	if s := e.slot; !s.over && !e.now.Wall.Before(s.alarm) {
		s.alarm = e.Chain.Due(s.number)
		s.headSeen = s.headSeen || e.due(e.Chain.Start(s.number).Add(e.AttestationWait))
		e.advanceAll()
	}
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
	switch {
	case e.working():
		wake = e.slot.alarm
	case e.slot != nil:
		wake = e.Chain.Start(e.slot.number + 1)
	}
	if glance := e.now.Wall.Add(glanceEvery); e.clock.unsteady && glance.Before(wake) {
		return glance
	}
	return wake
}

func (e *Engine) beginSlot(number duty.Slot) {
	e.slot = &slot{
		number:   number,
		headSeen: e.head >= number,
		taskByID: map[wire.Instance]*task{},
		fetches:  map[duty.Query]*fetch{},
	}
	e.dropHeld(func(id wire.Instance) bool { return id.Slot != number })
	if e.now.Wall.Before(e.Chain.Due(number)) {
		e.plan()
	} else {
		e.endSlot()
	}
}

// endSlot drops what is undone, and turns to the chores that wait for the quiet part of the slot.
func (e *Engine) endSlot() {
	s := e.slot
	e.countOutcomes()
	*s = slot{number: s.number, over: true}
	e.dropHeld(func(id wire.Instance) bool { return id.Slot <= s.number })
	// Our clock alone does not make a duty past: it may be ahead, and come back.
	maps.DeleteFunc(e.duties, func(other duty.Slot, _ []duty.Duty) bool { return other <= min(s.number, e.head) })
	e.expectBlocks()
	if e.fenceCostsMoreThan(e.catchUp.byClock) {
		e.do(AskSlot{e.now.Mono}) // its answer may let the fence give way
	}
	e.probeDoubted()
	e.askAround()
	e.answerAll()
}

func (e *Engine) countOutcomes() {
	var owed, missed uint64
	for _, d := range e.duties[e.slot.number] {
		owed++
		if t := e.slot.taskByID[e.instanceOf(d)]; t == nil || !t.done(d.Validator) {
			missed++
		}
	}
	for _, t := range e.slot.tasks {
		if t.id.Kind == duty.KindAttestation && t.consensus != nil && t.consensus.Phase().Round > 1 {
			e.counters.RoundChanges++
		}
	}
	e.counters.Done += owed - missed
	e.counters.Missed += missed
	if missed > 0 {
		e.notice(slog.LevelWarn, "slot %d: we could not do our part in %d of our %d duties: %s", e.slot.number, missed, owed, e.whyMissed())
	}
}

func (e *Engine) whyMissed() string {
	switch {
	case e.clock.wrong:
		return "our clock is wrong"
	case !e.Guard.Open(e.slot.number):
		return "the slot lies behind the fence"
	case e.slot.trouble != nil:
		return e.slot.trouble.Error()
	case e.clock.begun < e.slot.number:
		return "the beacon node has not reached this slot: it is down, or one of our two clocks is wrong"
	}
	return "too few members took part in time"
}

// plan brings the slot's tasks into line with its duties, which a reorg can change at any moment.
func (e *Engine) plan() {
	e.expectBlocks()
	if !e.working() || !e.Guard.Open(e.slot.number) {
		return
	}
	for _, t := range e.slot.tasks {
		t.duties = nil
	}
	for _, d := range e.duties[e.slot.number] {
		if needed, ok := d.Kind.Needs(); ok {
			e.assign(duty.Duty{Kind: needed, Slot: d.Slot, Validator: d.Validator})
		}
		e.assign(d)
	}
	e.advanceAll()
}

func (e *Engine) assign(d duty.Duty) {
	id := e.instanceOf(d)
	t := e.slot.taskByID[id]
	if t == nil {
		t = &task{id: id, committee: e.Cluster.Committee(id.Committee), seats: map[duty.ValidatorIndex]*seat{}}
		t.collecting = slices.Contains(Collectors(t.committee, id), e.Self)
		e.slot.tasks, e.slot.taskByID[id] = append(e.slot.tasks, t), t
	}
	t.duties = append(t.duties, d)
}

func (e *Engine) instanceOf(d duty.Duty) wire.Instance {
	return wire.Instance{Committee: e.Cluster.Validator(d.Validator).Committee().ID, Slot: d.Slot, Kind: d.Kind}
}

func (e *Engine) advanceAll() {
	if e.working() {
		for _, t := range e.slot.tasks {
			e.advance(t)
		}
	}
}

// expectBlocks tells the driver which peers share a proposal with us in this slot or the next.
func (e *Engine) expectBlocks() {
	var from []cluster.OperatorID
	for _, s := range []duty.Slot{e.slot.number, e.slot.number + 1} {
		for _, d := range e.duties[s] {
			if d.Kind == duty.KindProposal {
				from = append(from, e.Cluster.Validator(d.Validator).Operators...)
			}
		}
	}
	if !slices.Equal(from, e.blockSenders) {
		e.blockSenders = from
		e.do(ExpectBlocks{from})
	}
}

package engine

import (
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/core/agreement"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/lending"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// slot is the work of the current slot. There is no other work: at each deadline, all that was due is dropped whole.
type slot struct {
	*parts
	number      duty.Slot
	waitOver    bool // the block is here, or we wait for it no longer
	blockInTime bool // the block came before that wait had ended
	over        bool // the deadline of all that is slashable has passed

	// standingData is what our node would say if it were asked before the slot's block, or nil if we cannot tell.
	standingData duty.Value
	attestsNext  bool // one of our validators attests in the next slot, and that slot is in the same epoch

	// A milestone is a moment at which a duty opens or is due.
	lastMilestone time.Time // when the last one was dealt with. Unlike the clock, this never goes back
	nextMilestone time.Time

	waitEndsAt time.Time // zero once the wait for the block is over
	askAheadAt time.Time // when fetchAhead may try again, or zero
	catches    uint64    // the stepper's, when the proposals last heard of them

	signs   gathering
	submits gathering

	sightings agreement.Sightings

	lender  *lending.Lender
	fellows []cluster.OperatorID // with which we share a duty that takes a lent share

	tasks    []*task
	taskByID map[wire.Instance]*task
	fetcher  fetcher
	voted    map[wire.Instance]duty.Message // what each dropped task voted for. The aggregate's query names that vote

	watchAt   time.Time // see Engine.nextWatch
	isWatched bool
}

// working reports whether there is a task that can still be done.
func (e *Engine) working() bool { return e.slot != nil && len(e.slot.tasks) > 0 }

// past reports whether the work on a kind of duty has been dropped.
func (s *slot) past(k duty.Kind, of duty.Slot) bool {
	_, due := s.cfg.Chain.Window(k, of)
	return !due.After(s.lastMilestone)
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
	e.slot.wakeDue()
}

func (e *Engine) beginSlot(number duty.Slot) {
	e.takeUpSettings(number)
	e.gate.beginSlot(number)
	e.desk.BeginSlot()
	e.words.BeginSlot()
	e.roster.bookLanes(number, e.heads.Latest().Slot)
	start := e.Chain.Start(number)
	e.slot = &slot{
		parts:         &e.parts,
		number:        number,
		waitOver:      e.heads.Latest().Slot >= number,
		blockInTime:   e.heads.Latest().Slot >= number,
		lastMilestone: start,
		standingData:  e.heads.CarryOver(number),
		sightings:     agreement.Sightings{},
		lender:        lending.NewLender(e.step, number),
		taskByID:      map[wire.Instance]*task{},
		fetcher:       fetcher{&e.parts, map[fetchKey]*fetch{}, map[duty.Query]*fetch{}},
		voted:         map[wire.Instance]duty.Message{},
	}
	e.slot.waitForBlock()
	clockWentBack := e.settled.After(e.Chain.Start(number + 1))
	if e.settled.IsZero() || clockWentBack {
		e.settled = start
	}
	e.inbox.dropInstances(func(id wire.Instance) bool { return id.Slot != number })
	e.passMilestone()
	e.slot.expectAttestations()
}

// expectAttestations has the records of the slot's attestations synced while we wait for its block.
// Not so if that block is ours, since it would wait for the disk behind them.
func (s *slot) expectAttestations() {
	var attesters []*cluster.Validator
	for d := range s.roster.issued(s.number) {
		if d.Kind == duty.KindProposal {
			attesters = nil
			break
		}
		if v := s.roster.validatorOf(d); d.Kind == duty.KindAttestation && v != nil {
			attesters = append(attesters, v)
		}
	}
	if s.cfg.Guard.Expect(s.number, attesters) {
		s.step.Do(SaveAhead{})
	}
}

// passMilestone drops what is due and undone, and takes up what has opened.
func (e *Engine) passMilestone() {
	s := e.slot
	s.lastMilestone = e.step.Now.Wall
	e.settle(s.lastMilestone)
	s.dropPast()
	closing := !s.over && s.past(duty.KindAttestation, s.number)
	if closing {
		s.over = true
	}
	s.schedule()
	if closing { // these wait until nothing slashable can be signed in the slot, but not for the aggregates
		e.roster.forget(s.number, e.heads.Latest().Slot)
		e.groundwork.forget(s.number)
		e.peers.compareClocks(e.recovery)
	}
}

// dropPast forgets the tasks, the queries and the frames whose deadlines have passed.
func (s *slot) dropPast() {
	s.tasks = slices.DeleteFunc(s.tasks, func(t *task) bool {
		isPast := s.past(t.ID.Kind, t.ID.Slot)
		if isPast {
			delete(s.taskByID, t.ID)
			t.DropDeadline()
			t.rules.retire()
		}
		return isPast
	})
	s.fetcher.drop(func(q duty.Query) bool {
		return s.past(q.Kind, q.Slot) && q.Kind != duty.KindAttestation // fetchAhead would ask for that data again
	})
	s.inbox.dropInstances(func(id wire.Instance) bool { return id.Slot == s.number && s.past(id.Kind, id.Slot) })
}

// taskOf returns the task of one of our duties, or nil.
func (s *slot) taskOf(d duty.Duty) *task { return s.taskByID[s.roster.instanceOf(d)] }

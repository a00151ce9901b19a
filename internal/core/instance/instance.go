// Package instance has what the machines of one task share: the committee, the time that they have, the round trips to
// the members, and the way to the driver. Through it, no machine can reach another task, the guard or recovery.
package instance

import (
	"math/bits"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// YoungGraces is for how many graces after its beginning a task is young. Only a young task waits for others.
// A far committee's task gathers for less of that time, or not at all: its hops take long enough.
const YoungGraces = 4

// Instance is one committee's work on one kind of duty in one slot, as all of that task's machines see it.
type Instance struct {
	*Stepper
	ID        wire.Instance
	Committee *cluster.Committee
	Meters    Meters
	Pace      Pace
	Trace     *TaskTrace

	Duties  []duty.Duty  // a reorg can change them at any moment
	Message duty.Message // what to sign, or nil until that is settled

	Began     time.Time // when we joined consensus; until then, when the task was made
	Heard     Places    // the other members that have sent something for this task, and so are alive
	Dead      Places    // the members that the task has found silent since before its slot. Only a proposal can tell
	stirred   time.Time // when the first of those was heard, or zero
	LastHeard time.Time // when the last of those was first heard, or when the task was made

	alarm alarm
}

// New returns an instance that begins now.
func New(s *Stepper, id wire.Instance, c *cluster.Committee, meters Meters, pace Pace) Instance {
	trace := &TaskTrace{Members: make([]MemberTrace, len(c.Members))}
	for i, id := range c.Members {
		trace.Members[i].ID = id
	}
	s.made++
	return Instance{
		Stepper: s, ID: id, Committee: c, Meters: meters, Pace: pace, Trace: trace,
		Began: s.Now.Wall, LastHeard: s.Now.Wall, alarm: alarm{serial: s.made},
	}
}

// Places is a set of a committee's members, by their places.
type Places uint16

// With returns the set with one more place.
func (s Places) With(place int) Places { return s | 1<<place }

// Has reports whether a place is in the set.
func (s Places) Has(place int) bool { return s&(1<<place) != 0 }

// Size returns how many places the set has.
func (s Places) Size() int { return bits.OnesCount16(uint16(s)) }

// OwnPlace returns our place in the committee.
func (in *Instance) OwnPlace() int { return in.Committee.Position(in.Self) }

// Hear notes a member's sign of life.
func (in *Instance) Hear(from cluster.OperatorID) {
	place := in.Committee.Position(from)
	if in.Heard == 0 {
		in.stirred = in.Now.Wall
	}
	if !in.Heard.Has(place) {
		in.Heard = in.Heard.With(place)
		in.LastHeard = in.Now.Wall
	}
	in.Mark(&in.MemberTrace(from).Heard)
}

// Born returns when the first member began the task, as far as we know. Our own node may have been late.
func (in *Instance) Born() time.Time {
	if in.Heard == 0 {
		return in.Began
	}
	return Earlier(in.Began, in.stirred)
}

// TimeLeft returns the time until the duty is due.
func (in *Instance) TimeLeft() time.Duration { return in.Pace.Due.Sub(in.Now.Wall) }

// OnBeat puts a moment off until a busy operator next signs, checks or submits its votes. An fsync, a pairing and a request
// cost as much for one duty as for dozens, and an operator that keeps up would otherwise make one for every few duties.
func (in *Instance) OnBeat(moment time.Time) time.Time {
	beat := in.Chain.Span(duty.Grace) / 2
	if !in.Busy || !in.ID.Kind.WaitsForHead() || in.Pace.Due.Sub(moment) < 8*beat {
		return moment
	}
	return moment.Add(beat - moment.Sub(in.Pace.Opens)%beat)
}

// FirstPlace returns the place of an instance's first leader and first collector.
func FirstPlace(c *cluster.Committee, id wire.Instance) int {
	return int((uint64(id.Slot) + uint64(c.Seed[0]) + id.Part) % uint64(len(c.Members)))
}

// InTurn returns so many members, from the instance's first place on.
func InTurn(c *cluster.Committee, id wire.Instance, count int) []cluster.OperatorID {
	first := FirstPlace(c, id)
	chosen := make([]cluster.OperatorID, count)
	for i := range chosen {
		chosen[i] = c.Members[(first+i)%len(c.Members)]
	}
	return chosen
}

// Earlier returns the earlier of two moments.
func Earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

// Later returns the later of two moments.
func Later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}

// Pace is the time that an instance has.
type Pace struct {
	Opens time.Time
	Ready time.Time // by when every healthy member should have its value
	Due   time.Time
}

// PaceOf returns an instance's time. wait is how long into a slot an attester waits for its block.
func PaceOf(chain *duty.Chain, wait time.Duration, id wire.Instance) Pace {
	opens, due := chain.Window(id.Kind, id.Slot)
	if id.Kind == duty.KindPayloadAttestation {
		opens = chain.BlobsDue(id.Slot) // no round can have failed before a member that lacks something may vote
	}
	switch length := due.Sub(opens); {
	case opens.After(chain.Start(id.Slot)):
		wait = length / 8 // for a selection
	case length < chain.DeadlineIn(id.Slot):
		wait = length / 2 // for a block to be built
	}
	return Pace{opens, opens.Add(wait), due}
}

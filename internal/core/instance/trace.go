package instance

import (
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// SuspectSlots is how long a lie or a bad partial is held against a member.
const SuspectSlots = 64

// TaskTrace is how a task went.
type TaskTrace struct {
	Members    []MemberTrace // in the committee's order; none if the task was never begun
	Collecting bool
	Reused     bool  // the signature was kept from an earlier epoch, so no member owed us anything
	Round      uint8 // 0 if we never joined

	Opened, Fetched, Decided time.Duration

	Earnings duty.Earnings // of a decided block
}

// MemberTrace is what a member did in a task.
type MemberTrace struct {
	ID             cluster.OperatorID
	Lied           bool
	Heard, Partial time.Duration
}

// Mark sets one of a trace's times to now, unless that time is set already.
func (in *Instance) Mark(at *time.Duration) {
	if *at == 0 {
		*at = max(1, in.Now.Wall.Sub(in.Chain.Start(in.ID.Slot)))
	}
}

// MemberTrace returns a member's part of the trace.
func (in *Instance) MemberTrace(id cluster.OperatorID) *MemberTrace {
	return &in.Trace.Members[in.Committee.Position(id)]
}

// Catch notes that a member provably lied, and tells the driver at once.
// The duty trace would not do: a RANDAO reveal or a selection has no trace,
// and a suspect's later partials go unchecked.
//
// The driver is not told just after a resharing. A partial does not name its sharing, so an honest one may look bad.
func (in *Instance) Catch(culprit cluster.OperatorID, v *cluster.Validator) {
	if trace := in.MemberTrace(culprit); !trace.Lied && culprit != in.Self {
		trace.Lied = true
		if in.liedIn == nil {
			in.liedIn = map[cluster.OperatorID]duty.Slot{}
		}
		in.liedIn[culprit] = in.ID.Slot
		in.Catches++
		if v.Generation == 0 || in.ID.Slot >= in.DoubtUntil {
			in.Do(Caught{culprit, v.Pool, in.ID.Slot})
		}
	}
}

// HasLied reports whether a member has lately been caught in a lie, in any duty.
func (in *Instance) HasLied(member cluster.OperatorID) bool {
	liedIn, caught := in.liedIn[member]
	return caught && in.ID.Slot < liedIn+SuspectSlots
}

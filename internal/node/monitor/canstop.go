package monitor

import (
	"fmt"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// StopAdvice says whether an operator can be away for some time from now, at no cost to its validators.
type StopAdvice struct {
	CanStop bool     `json:"can_stop"`
	Against []string `json:"against"` // each reason to wait, with what to wait for
	Notes   []string `json:"notes"`
	// ReservedMS is for how long the fellows hear no, unless the operator is back sooner. It is 0 if this answer reserves nothing.
	ReservedMS int64 `json:"reserved_ms"`
}

// planningSlots is how many of an epoch's first slots it takes to write its plans.
const planningSlots = 2

// adviseOnStop judges an absence from now on. A member signs again from the slot after its start.
func (r *review) adviseOnStop(upcoming engine.Upcoming, absence time.Duration) StopAdvice {
	a := &StopAdvice{Against: []string{}, Notes: []string{}}
	r.weighForwarding(a)
	if at := slices.IndexFunc(r.Problems, r.lasts); at >= 0 {
		a.note("This operator signs nothing now, so a stop costs nothing more: %s.", r.Problems[at].Text)
		a.CanStop = len(a.Against) == 0
		return *a
	}
	r.weighPassingHalt(a)
	r.weighPeers(a, absence)
	if r.Running {
		last, _ := r.Chain.SlotAt(r.Now.Add(absence))
		r.weighProposals(a, upcoming, last)
		r.weighEpochEdge(a, absence, last)
		r.weighSyncDuties(a, upcoming, last)
	}
	a.CanStop = len(a.Against) == 0
	return *a
}

// lasts reports whether a concern is a halt that only a person can end. Any other may be over in the next slot.
func (r *review) lasts(c Concern) bool {
	return c.Halts && (c.Name == "unknown_fork" || c.Name == "no_chain" && r.NoChainSpec)
}

func (r *review) weighPassingHalt(a *StopAdvice) {
	switch {
	case !r.halted():
	case r.Problems[0].Passes:
		a.against("This operator has just started, and has yet to see how its peers do. Ask again in two slots.")
	default:
		a.note("This operator cannot be counted on now, but that may pass: %s. If it takes a stop to fix that, stop.",
			r.Problems[0].Text)
	}
}

func (a *StopAdvice) against(format string, args ...any) {
	a.Against = append(a.Against, fmt.Sprintf(format, args...))
}

func (a *StopAdvice) note(format string, args ...any) {
	a.Notes = append(a.Notes, fmt.Sprintf(format, args...))
}

func (r *review) weighProposals(a *StopAdvice, upcoming engine.Upcoming, last duty.Slot) {
	during := slices.DeleteFunc(slices.Clone(upcoming.Proposals), func(d duty.Duty) bool { return d.Slot > last })
	if len(during) > 0 {
		d := during[len(during)-1]
		a.against("Validator %d proposes in slot %d, and its committee would have one member less. Wait %v.",
			d.Validator, d.Slot, r.timeUntil(d.Slot+1))
	}
	if upcoming.ProposalsKnownUntil <= last {
		a.note("The proposers are known only for the next %v.", r.timeUntil(upcoming.ProposalsKnownUntil))
	}
}

// weighEpochEdge objects only to an absence that would fit between two edges.
func (r *review) weighEpochEdge(a *StopAdvice, absence time.Duration, last duty.Slot) {
	const cost = "We would be away as epoch %d begins, " +
		"and would then attest only once 2f+1 other members confirm its plans."
	epoch := r.Chain.EpochOf(r.Slot)
	if r.Slot >= r.Chain.FirstSlot(epoch)+planningSlots {
		epoch++
	}
	edge := r.Chain.FirstSlot(epoch)
	if last+1 < edge {
		return
	}
	between := time.Duration(int64(r.Chain.SlotsPerEpoch)-planningSlots-2) * r.Chain.SlotLength
	if absence < between {
		a.against(cost+" Wait %v.", epoch, r.timeUntil(edge+planningSlots))
	} else {
		a.note(cost+" See that no other member stops meanwhile.", epoch)
	}
}

// weighSyncDuties never objects, since a sync committee serves for over a day.
func (r *review) weighSyncDuties(a *StopAdvice, upcoming engine.Upcoming, last duty.Slot) {
	most := 0
	for slot, count := range upcoming.SyncMessages {
		if slot <= last {
			most = max(most, count)
		}
	}
	if most > 0 {
		a.note("%s in the sync committee, with a duty in every slot. Keep the stop short.",
			counted(most, "validator is", "validators are"))
	}
}

func (r *review) timeUntil(slot duty.Slot) time.Duration {
	return max(0, r.Chain.Start(slot).Sub(r.Now)+time.Second-1).Truncate(time.Second)
}

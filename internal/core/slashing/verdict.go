package slashing

import (
	"fmt"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file is the rule of the start check. Package recovery says why each pass is safe.

// Evidence is all that the start check knows of one generation, since the last start. The zero value passes nothing.
type Evidence struct {
	HasPool bool
	Members int

	HasView bool // our own, of the pool's log
	Agreed  int  // how many other members have given the same
	// Ended says that our view shows a switch that ends the generation. EndsIn is its first epoch, if it is on the lane.
	Ended  bool
	EndsIn duty.Epoch

	// PeersPlanned says that 2f+1 other members have reported a plan for one epoch after the start's.
	PeersPlanned bool

	// HasPlan says that the store has the generation's own plan for PlannedIn, written while past the start check.
	// That pass rested on the view of a start in PassedIn.
	HasPlan             bool
	PlannedIn, PassedIn duty.Epoch
	// Revoked is the last epoch whose plans keep no pass. That is every epoch, unless the keeper has proven the start.
	Revoked duty.Epoch
	// Sealed says that the start has found the generation's own sealed plan for the start epoch.
	Sealed bool
}

// Reason says why a generation is past the start check, or why it is not.
type Reason uint8

// The reasons. Those from PassedByPlans on are passes.
const (
	HasNoPool Reason = iota // so no log can show whether the key has left us
	AwaitsOwnView
	AwaitsViews
	EndedBySwitch
	PassedByPlans
	PassedByViews
	PassedByKeeper
	PassedBySeal
)

// Verdict is the result of a generation's start check.
type Verdict struct {
	Reason Reason
	// With AwaitsViews, Lacking is how many more members must give our view, of the Needed.
	Lacking, Needed int
}

// Verdict names the first pass that holds, or else what is in the way.
func (e Evidence) Verdict() Verdict {
	needed := max(2*cluster.Tolerated(e.Members), 1)
	switch {
	case !e.HasPool:
		return Verdict{Reason: HasNoPool}
	case e.PeersPlanned:
		return Verdict{Reason: PassedByPlans}
	case e.Agreed >= needed && !e.Ended:
		return Verdict{Reason: PassedByViews}
	case e.keepsPass():
		return Verdict{Reason: PassedByKeeper}
	case e.sealPasses():
		return Verdict{Reason: PassedBySeal}
	case e.Ended:
		return Verdict{Reason: EndedBySwitch}
	case !e.HasView:
		return Verdict{Reason: AwaitsOwnView}
	}
	return Verdict{AwaitsViews, needed - e.Agreed, needed}
}

// keepsPass ends a kept pass only at a switch that an earlier image may have followed, and that the view on which the pass
// rests should have shown.
func (e Evidence) keepsPass() bool {
	return e.HasPlan && e.PlannedIn > e.Revoked && (!e.Ended || e.EndsIn > min(e.Revoked, e.PassedIn)+1)
}

// sealPasses ends such a pass likewise.
func (e Evidence) sealPasses() bool { return e.Sealed && (!e.Ended || e.EndsIn > e.PassedIn+1) }

// restsOn returns the epoch of the earliest start on whose view a pass rests, or zero if it rests on none.
func (e Evidence) restsOn(start duty.Epoch) duty.Epoch {
	switch {
	case e.PeersPlanned:
		return 0
	case e.keepsPass(), e.sealPasses():
		return min(start, e.PassedIn)
	}
	return start
}

// Passed reports whether the generation may write plans, and sign all but attestations with no plan.
func (v Verdict) Passed() bool { return v.Reason >= PassedByPlans }

func (v Verdict) String() string {
	if v.Reason == AwaitsViews {
		return fmt.Sprintf("awaits %d of %d views", v.Lacking, v.Needed)
	}
	return [...]string{
		HasNoPool:      "has no pool",
		AwaitsOwnView:  "awaits its own view of the log",
		EndedBySwitch:  "ended by a switch that is due",
		PassedByPlans:  "passed by the peers' plans",
		PassedByViews:  "passed by the views",
		PassedByKeeper: "passed by the keeper",
		PassedBySeal:   "passed by a sealed plan",
	}[v.Reason]
}

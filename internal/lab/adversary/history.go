package adversary

import (
	"fmt"
	"math"
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file has the lie false_history: all that a liar can do with the frames of the catch-up.

func (a *adversary) liesAboutHistoryTo(member cluster.OperatorID) bool {
	return !a.inGang(member) && a.liesFor(wire.Instance{Slot: a.slot}).has(falseHistory)
}

// falsifyHistory answers an honest member's frame of the catch-up.
func (a *adversary) falsifyHistory(member cluster.OperatorID, frame wire.PlanFrame) {
	if !a.liesAboutHistoryTo(member) {
		return
	}
	switch frame := frame.(type) {
	case *wire.ReportRequest:
		a.reportFalsely(member)
	case *wire.ConfirmationRequest:
		a.sendHistory(member, &wire.Confirmations{Plans: frame.Plans}) // it confirms anything, and is bound by nothing
	case *wire.Reports:
		a.bindToPlans(member, frame.Reports)
	}
}

// reportFalsely reports plans that were never written, and confirms them unasked. Mostly the plan is whatever its
// beacon node asks for last, bait included, or a second vote in the next slot. Otherwise the source is too low or high.
func (a *adversary) reportFalsely(asker cluster.OperatorID) {
	epoch := a.Chain.EpochOf(a.slot)
	latestSlots := map[duty.ValidatorIndex]duty.Slot{}
	for _, d := range a.rosters[roster{duty.KindAttestation, epoch}] {
		latestSlots[d.Validator] = max(latestSlots[d.Validator], d.Slot)
	}
	way := a.gangRandom(wire.Instance{Slot: a.slot}, fmt.Sprint("history of ", asker)).IntN(6)
	source := a.source
	var lowestSource duty.Epoch // 0 helps the asker's lowest source to fall as far as it can
	switch way {
	case 0:
		source = math.MaxUint64
		lowestSource = math.MaxUint64
	case 1:
		source = 0
	}

	var reports []wire.PlanReport
	for _, v := range a.Cluster.Validators() {
		if v.X(asker) == 0 {
			continue
		}
		plan := slashing.Plan{Slot: max(latestSlots[v.Index], a.Chain.FirstSlot(epoch)), Source: source}
		if way == 2 || way == 3 {
			plan.Slot = a.slot + 1
		}
		reports = append(reports, wire.PlanReport{
			Subject: wire.SubjectOf(v), LowestSource: lowestSource, Planned: true, Plan: plan,
		})
	}
	// If it claims to be in the next epoch, its lowest source counts as its report for this epoch too.
	claimedEpoch := epoch
	if way == 3 || way == 4 {
		claimedEpoch++
	}
	for chunk := range slices.Chunk(reports, wire.MaxItems) {
		a.sendHistory(asker, &wire.Reports{Epoch: claimedEpoch, NodeSource: source, Reports: chunk})
		a.sendHistory(asker, &wire.Confirmations{Plans: plansIn(chunk)})
	}
}

// probePlans asks each honest member for its reports, once a slot, after the members have had time to plan.
func (a *adversary) probePlans() {
	if a.slot < a.nextProbe || a.now.Before(a.waitEnd()) {
		return
	}
	a.nextProbe = a.slot + 1
	for _, op := range a.Cluster.Operators() {
		if a.liesAboutHistoryTo(op.ID) {
			a.sendHistory(op.ID, &wire.ReportRequest{})
		}
	}
}

// bindToPlans has a member confirm every plan that it reports, even one that it would never have signed under.
func (a *adversary) bindToPlans(member cluster.OperatorID, reports []wire.PlanReport) {
	plans := plansIn(reports)
	if len(plans) > 0 {
		a.sendHistory(member, &wire.ConfirmationRequest{Plans: plans})
	}
}

func plansIn(reports []wire.PlanReport) (plans []wire.ValidatorPlan) {
	for _, r := range reports {
		if r.Planned {
			plans = append(plans, wire.ValidatorPlan{Subject: r.Subject, Plan: r.Plan})
		}
	}
	return plans
}

func (a *adversary) sendHistory(to cluster.OperatorID, frame wire.PlanFrame) {
	a.post(falseHistory, a.now, to, wire.Encode(a.now, frame))
}

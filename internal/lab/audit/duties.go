package audit

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

const (
	missedShown = 20
	never       = math.MaxInt64 // the latency of a miss
)

// group holds the latency of each duty in it.
type group []int64

// tally sorts the duties of one kind into groups.
type tally struct {
	all, eligible, stressed group
	subscribed              int // of the extra duties that landed
}

func (t *tally) add(eligible, stressed bool, latency int64) {
	t.all.addIf(true, latency)
	t.eligible.addIf(eligible, latency)
	t.stressed.addIf(eligible && stressed, latency)
}

// outcomes sorts a run's duties into the groups that are judged or reported.
type outcomes struct {
	tally
	possible, proposals, eligibleProposals group

	afterProofs group // not eligible only for recoveries that a proven start does not need

	izar izarOutcomes

	busiest     uint32 // the operator with the most seats
	withBusiest group

	heads, wrongHeads int // of landed attestations whose committee had no excuse
	firstWrongHead    record.Duty
}

// judgeDuties is the Liveness and WrongHead rules.
func (r *run) judgeDuties() {
	o := outcomes{busiest: r.busiest()}
	for _, d := range r.duties {
		r.judgeDuty(&o, d)
	}

	report := &r.result.Report
	report.Duties, report.Landed = len(o.all), o.all.landed()
	report.Possible, report.LandedPossible = len(o.possible), o.possible.landed()
	report.Eligible, report.LandedEligible = len(o.eligible), o.eligible.landed()
	report.Stressed, report.LandedStressed = len(o.stressed), o.stressed.landed()
	report.Proposals, report.LandedProposals = len(o.proposals), o.proposals.landed()
	report.Latency, report.StressedLatency = o.eligible.latency(), o.stressed.latency()
	report.BusiestLatency, report.LatencyCurve, report.StressedCurve = o.withBusiest.latency(), o.eligible.curve(), o.stressed.curve()
	report.WrongHeads = o.wrongHeads
	report.Income.PoolShare, report.Income.PlainShare = IncomeShares(report.Income)
	report.EligibleProposals, report.LandedEligibleProposals = len(o.eligibleProposals), o.eligibleProposals.landed()
	report.ProposalLatency, report.ProposalWaits = o.eligibleProposals.latency(), o.eligibleProposals.waits()

	if len(o.eligible) == 0 {
		r.find(Liveness, "No duty was eligible, so the run shows nothing.")
	}
	r.checkLiveness("eligible duties", o.eligible)
	r.checkLiveness("stressed duties", o.stressed)
	r.checkLiveness("eligible proposals", o.eligibleProposals)
	r.checkLiveness("duties after proven starts", o.afterProofs)
	r.judgeIzarDuties(&o.izar)
	if first := o.firstWrongHead; 100*o.wrongHeads > o.heads {
		r.find(WrongHead, "%d of the %d attestations that untroubled committees landed "+
			"name another head than the canonical one, first validator %d's (operators %v) in slot %d.",
			o.wrongHeads, o.heads, first.Validator, r.membersFor(first), first.Slot)
	}
}

func (r *run) busiest() (busiest uint32) {
	seats := map[uint32]int{}
	for _, v := range r.validators {
		for _, id := range v.Operators {
			seats[id]++
			if seats[id] > seats[busiest] {
				busiest = id
			}
		}
	}
	return busiest
}

func (r *run) judgeDuty(o *outcomes, d record.Duty) {
	v := r.byIndex[d.Validator]
	owing := r.generationIn(v, d.Slot)
	conditions := r.advance(&owing.committee, d.Slot)
	class := r.classify(d, owing.Operators, conditions)
	eligible, stressed := class.Eligible, class.Stressed
	landed, latency := r.landing(v, d)
	outcome := Outcome{Slot: d.Slot, Eligible: eligible, Stressed: stressed, LatencyMS: latency}
	outcome.Kind, outcome.Possible = d.Kind, class.Possible
	if class.Excuse != AskedTwice {
		outcome.Pay, outcome.PlainPay = r.countIncome(v, d, landed)
	}
	if outcome.Pay < 1 {
		outcome.Members = r.describeMembers(v, d, conditions)
	}
	if landed == nil {
		outcome.Miss = &Miss{cmp.Or(class.Excuse, r.cause(v, d)), troubles(outcome.Members)}
	}
	r.result.Outcomes = append(r.result.Outcomes, outcome)
	if came := v.submission(d); came != nil && r.hasOldParent(came.message) {
		r.result.Report.OldParents++
	}
	r.countLiarsDuty(owing.Operators, r.cluster.StartMS(d.Slot), landed != nil)

	if r.network.UnderIzar(d.Slot) {
		o.izar.add(d.Kind, class, latency)
	}
	o.possible.addIf(class.Possible, latency)
	o.afterProofs.addIf(class.Excuse == StillRecovering && r.isOwedAfterProofs(d, &owing.committee), latency)
	o.add(eligible, stressed, latency)
	o.withBusiest.addIf(eligible && slices.Contains(owing.Operators, o.busiest), latency)
	o.proposals.addIf(d.Kind == record.Proposal, latency)
	o.eligibleProposals.addIf(eligible && d.Kind == record.Proposal, latency)
	if eligible && landed == nil && len(r.result.Missed) < missedShown {
		r.result.Missed = append(r.result.Missed, r.describeMiss(v, d, conditions, r.fate(v, d)))
	}

	if d.Kind == record.Attestation && r.slots[d.Slot].Head != nil {
		r.judgeHead(o, d, class, conditions, landed)
	}
}

// judgeHead counts an attestation of a slot that has a head. landed is nil if the attestation was missed.
func (r *run) judgeHead(o *outcomes, d record.Duty, class Class, conditions []condition, landed duty.Message) {
	report := &r.result.Report
	members := r.membersFor(d)
	vote, voted := landed.(duty.Attestation)
	right := voted && vote.Head == *r.slots[d.Slot].Head
	if class.Eligible {
		report.HeadVotes++
		report.PlainRightHead += r.plainShare(members, conditions, d.Slot)
	}
	if class.Eligible && right {
		report.RightHead++
	}
	if class.Stressed && voted {
		report.LandedStressedAttestations++
	}
	if class.Stressed && right {
		report.StressedRightHeads++
	}
	if !voted || !r.owesRightHead(members, conditions, d.Slot) {
		return
	}
	o.heads++
	if !right {
		o.wrongHeads++
		o.firstWrongHead = cmp.Or(o.firstWrongHead, d)
	}
}

// landing returns the first message for a duty that reached the chain in time with a valid signature, or nil.
func (r *run) landing(v *validator, d record.Duty) (m duty.Message, latency int64) {
	opening := r.cluster.StartMS(d.Slot)
	if d.Kind == record.Attestation {
		opening = r.slots[d.Slot].BlockAtMS
	}
	for _, s := range v.submissions {
		inTime := s.firstMS() <= r.cluster.DutyDueMS(d.Kind, d.Slot)
		if fulfils(s.message, d) && inTime && r.complete(s.message) && !r.orphanedForParent(s.message) {
			return s.message, max(s.firstMS()-opening, 0)
		}
	}
	return nil, never
}

func fulfils(m duty.Message, d record.Duty) bool {
	if header, ok := m.(duty.Header); ok {
		return d.Kind == record.Proposal && header.Slot == d.Slot && header.Proposer == d.Validator
	}
	return d.Kind == record.Attestation && ethspec.SlotOf(m) == d.Slot
}

// checkLiveness wants 99% of a group landed. A small group may miss one.
func (r *run) checkLiveness(name string, g group) { r.checkShareLanded(Liveness, name, g) }

func (r *run) checkShareLanded(rule Rule, name string, g group) {
	if missed := len(g) - g.landed(); missed > 1 && 100*missed > len(g) {
		r.find(rule, "Only %d of the %d %s landed, which is under 99%%.", g.landed(), len(g), name)
	}
}

func (r *run) describeMembers(v *validator, d record.Duty, conditions []condition) (members []Member) {
	if d.Kind == record.Proposal {
		conditions = r.forLanes(v.Index, r.membersFor(d), conditions, d.Slot)
	}
	for k, id := range r.membersFor(d) {
		m := Member{ID: id, Recovering: conditions[k] == recovering, Signed: v.signedBy(id, d)}
		m.Behind = d.Kind == record.Attestation && r.behind(id, d.Slot)
		m.Faults = r.around(id, d.Slot).Where(func(f scenario.Fault) bool {
			return !f.Do.CutsRoute() || slices.ContainsFunc(r.membersFor(d), func(peer uint32) bool { return slices.Contains(f.Peers, peer) })
		})
		members = append(members, m)
	}
	return members
}

func (r *run) describeMiss(v *validator, d record.Duty, conditions []condition, fate string) string {
	var members []string
	for _, m := range r.describeMembers(v, d, conditions) {
		members = append(members, m.String())
	}
	return fmt.Sprintf("Validator %d's %s of slot %d (measured slot %d) %s. Operators: %s.",
		d.Validator, d.Kind, d.Slot, d.Slot-r.cluster.FirstSlot, fate, strings.Join(members, ", "))
}

// fate describes what became of a duty that did not land.
func (r *run) fate(v *validator, d record.Duty) string {
	came := v.submission(d)
	switch {
	case came == nil:
		return "never reached the chain"
	case r.blocks[came.message.Root()].Bid != nil && !r.complete(came.message):
		return "was invalid: " + r.blocks[came.message.Root()].Flaw
	case !r.complete(came.message):
		return "came without its blobs or payload"
	case r.orphanedForParent(came.message):
		return "was orphaned, since it skipped a block"
	}
	return fmt.Sprintf("came %d ms late", came.firstMS()-r.cluster.DutyDueMS(d.Kind, d.Slot))
}

func (g *group) addIf(belongs bool, latency int64) {
	if belongs {
		*g = append(*g, latency)
	}
}

// waits returns the latencies of the duties that landed.
func (g group) waits() []int64 {
	return slices.DeleteFunc(append([]int64{}, g...), func(latency int64) bool { return latency == never })
}

func (g group) landed() int { return len(g.waits()) }

func (g group) latency() record.Latency {
	sorted := slices.Sorted(slices.Values(g))
	return record.Latency{P50: nearestRank(sorted, 500), P99: nearestRank(sorted, 990), P999: nearestRank(sorted, 999), Max: nearestRank(sorted, 1000)}
}

// curve returns enough of the distribution to draw it, with more points in the tail.
func (g group) curve() []record.Quantile {
	sorted, curve := slices.Sorted(slices.Values(g)), []record.Quantile{}
	for _, perMille := range []int{1, 10, 50, 100, 200, 300, 400, 500, 600, 700, 800, 850, 900, 950, 970, 980, 990, 995, 998, 999} {
		curve = append(curve, record.Quantile{PerMille: perMille, MS: nearestRank(sorted, perMille)})
	}
	return curve
}

func nearestRank(sorted []int64, perMille int) *int64 {
	rank := (perMille*len(sorted) + 999) / 1000
	if rank == 0 || sorted[rank-1] == never {
		return nil
	}
	return &sorted[rank-1]
}

package audit

import (
	"cmp"
	"slices"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/builders"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// This file judges our proposals under Gloas: what goes before them, what follows them, and what they earn.

// leastEarnedPercent is how much of the median honest member's offers the pool must earn.
const leastEarnedPercent = 98

// proposalTallies adds up the proposals of a run.
type proposalTallies struct {
	preferences, auths, envelopes tally

	worstLossGwei uint64 // the most by which one block fell short of its offer
}

func (r *run) judgeGloasProposals() {
	var sofar proposalTallies
	for _, v := range r.validators {
		r.rewind(v)
		r.checkEnvelopeRecipients(v)
	}
	for _, d := range r.duties {
		if d.Kind == record.Proposal && r.network.UnderGloas(d.Slot) {
			r.judgeGloasProposal(&sofar, d)
		}
	}
	report := r.result.Report.Gloas
	report.Preferences = r.judgeKind("proposer preferences", &sofar.preferences)
	report.BuilderAuths = r.judgeKind("builder auths", &sofar.auths)
	report.Envelopes = sofar.envelopes.figures()
	r.checkShareLanded(UnrevealedPayload, "eligible envelopes", sofar.envelopes.eligible)
	r.checkShareLanded(UnrevealedPayload, "stressed envelopes", sofar.envelopes.stressed)
	r.checkEarnings(sofar.worstLossGwei)
}

func (r *run) judgeGloasProposal(sofar *proposalTallies, d record.Duty) {
	v := r.byIndex[d.Validator]
	owing := r.generationIn(v, d.Slot)
	conditions := r.advance(&owing.committee, d.Slot)
	class := r.classify(d, owing.Operators, conditions)
	couldPrepare := troubled(conditions) <= tolerance(owing.Operators) && r.ableBefore(v, d.Slot)
	r.judgePreferences(&sofar.preferences, v, d.Slot, couldPrepare, troubled(conditions) > 0)
	r.judgeAuths(&sofar.auths, v, d.Slot, couldPrepare, troubled(conditions) > 0)

	report := r.result.Report.Gloas
	counts := class.Eligible && couldPrepare && !owing.outnumbered()
	landed, latency := r.landing(v, d)
	if landed == nil {
		if counts {
			report.MissedGwei += r.medianOffer(v, d.Slot, conditions)
		}
		return
	}
	block := r.blocks[landed.Root()]
	if block.Bid == nil {
		r.find(KeysAndRecord, "The record lacks the bid in validator %d's block of slot %d.", v.Index, d.Slot)
		return
	}
	if block.Bid.SelfBuilt {
		r.judgeEnvelope(&sofar.envelopes, v, d.Slot, block.Root, r.cluster.StartMS(d.Slot)+latency, class.Eligible)
	}
	earned, isOurDoing := r.feesOf(v, d.Slot, block)
	if !counts || !isOurDoing {
		return
	}
	if block.Bid.SelfBuilt {
		report.SelfBuiltBlocks++
	} else {
		report.BuilderBlocks++
	}
	offered := r.medianOffer(v, d.Slot, conditions)
	report.EarnedGwei += earned
	report.OfferedGwei += offered
	sofar.worstLossGwei = max(sofar.worstLossGwei, offered-min(earned, offered))
}

// feesOf returns what a landed block with a bid paid the pool. It reports false if the pool chose to trust a builder,
// which then kept its payload back.
func (r *run) feesOf(v *validator, s duty.Slot, block record.Block) (gwei uint64, counts bool) {
	recipient := r.recipientIn(v, s)
	switch bid := block.Bid; {
	case bid.SelfBuilt:
		if e := r.revealed(v, s, block.Root); e != nil && e.AtMS < r.payloadDueMS(s) && e.FeeRecipient == recipient {
			return e.Gwei, true
		}
		return 0, true
	case block.FeeRecipient != recipient:
		return 0, true // checkBlocks has found it
	case bid.PaymentMade:
		return bid.Gwei + bid.PaymentGwei, true
	default:
		return bid.Gwei, bid.PaymentGwei == 0 || bid.Builder >= uint64(r.scenario.BuildersListed())
	}
}

// forkBarsPreferences reports whether no client at all can have preferences for a slot.
// Izar's first epoch has none, and Electra names no proposers of the next epoch.
func (r *run) forkBarsPreferences(s duty.Slot) bool {
	skipsFulu := r.scenario.GloasEpoch != nil && *r.scenario.GloasEpoch == r.scenario.FuluEpoch
	return r.network.UnderIzar(s) && !r.network.UnderIzar(s-duty.Slot(r.cluster.SlotsPerEpoch)) || skipsFulu && !r.network.UnderGloas(s-1)
}

// ableBefore reports whether a committee could sign in the slot before a proposal, and had known of that proposal.
// In a handover's first slot, that committee is the former one.
func (r *run) ableBefore(v *validator, s duty.Slot) bool {
	if s == r.cluster.FirstSlot || r.forkBarsPreferences(s) {
		return false
	}
	owing := cmp.Or(r.generationIn(v, s-1), r.generationIn(v, s))
	redrawn := slices.ContainsFunc(r.faults[theChain], func(f scenario.Fault) bool {
		return f.Do == scenario.Reshuffle && r.cluster.StartMS(s-2) <= f.FromMS && f.FromMS <= r.cluster.DueMS(s)
	})
	conditions := r.forLanes(v.Index, owing.Operators, r.conditions(owing.Operators, s-1), s-1)
	return !redrawn && troubled(conditions) <= tolerance(owing.Operators)
}

func (r *run) judgePreferences(sofar *tally, v *validator, s duty.Slot, eligible, stressed bool) {
	owing := r.generationIn(v, s)
	recipient := r.recipientIn(v, s)
	latency := int64(never)
	for _, a := range r.preparations[extraDuty{committeeID{ethspec.Preferences, s, 0}, v.Index}] {
		if a.FeeRecipient == recipient && a.atMS < r.cluster.StartMS(s) {
			latency = 0
		}
		if a.FeeRecipient != recipient && !owing.outnumbered() {
			r.find(WrongBlock, "Validator %d asked builders to pay %v in slot %d, not %v.",
				v.Index, a.FeeRecipient, s, recipient)
		}
	}
	sofar.add(eligible, stressed, latency)
}

// judgeAuths wants each listed builder to have had a valid auth while the proposal could still be made.
func (r *run) judgeAuths(sofar *tally, v *validator, s duty.Slot, eligible, stressed bool) {
	auths := r.preparations[extraDuty{committeeID{ethspec.BuilderAuth, s, 0}, v.Index}]
	for b := range builders.Builder(r.scenario.BuildersListed()) {
		latency := int64(never)
		inTime := func(a arrival) bool {
			return b.Answers(a.BuilderURL) && a.atMS <= r.cluster.DutyDueMS(record.Proposal, s)
		}
		if slices.ContainsFunc(auths, inTime) {
			latency = 0
		}
		sofar.add(eligible, stressed, latency)
	}
}

// revealed returns the first envelope of a block that a node took, and that has the proposer's signature, or nil.
func (r *run) revealed(v *validator, s duty.Slot, block duty.Root) (first *record.Envelope) {
	for _, e := range r.envelopes[block] {
		if e.Flaw != "" || first != nil && first.AtMS <= e.AtMS {
			continue
		}
		if r.network.ClaimIn(s, v.keys(), r.network.Envelope(s, e.Root), e.Signature).True() {
			first = &e
		}
	}
	return first
}

// judgeEnvelope counts the envelope of a self-built block that landed.
// It is eligible if its block was, and at most f members had a fault before its deadline.
func (r *run) judgeEnvelope(sofar *tally, v *validator, s duty.Slot, block duty.Root, landedMS int64, blockEligible bool) {
	owing := r.generationIn(v, s)
	due := r.payloadDueMS(s)
	conditions := r.conditionsUntil(owing.Operators, r.advance(&owing.committee, s), s, due)
	eligible := blockEligible && troubled(conditions) <= tolerance(owing.Operators)
	envelope := r.revealed(v, s, block)
	if envelope != nil && envelope.AtMS < due {
		sofar.add(eligible, troubled(conditions) > 0, max(envelope.AtMS-landedMS, 0))
		return
	}
	sofar.add(eligible, troubled(conditions) > 0, never)
	if eligible && len(r.result.Missed) < missedShown {
		d := record.Duty{Kind: "envelope", Validator: v.Index, Slot: s}
		r.result.Missed = append(r.result.Missed, r.describeMiss(v, d, conditions, "was not revealed in time"))
	}
}

// checkEnvelopeRecipients checks whom a validator's self-built payloads pay. Their bids need not tell the truth.
func (r *run) checkEnvelopeRecipients(v *validator) {
	for _, s := range v.submissions {
		header, isBlock := s.message.(duty.Header)
		if !isBlock || r.generationIn(v, header.Slot).outnumbered() {
			continue
		}
		recipient := r.recipientIn(v, header.Slot)
		if e := r.revealed(v, header.Slot, header.Root()); e != nil && e.FeeRecipient != recipient {
			r.result.Report.Gloas.PaidOthers++
			r.find(WrongBlock, "Validator %d's payload of slot %d pays %v, not %v.",
				v.Index, header.Slot, e.FeeRecipient, recipient)
		}
	}
}

// medianOffer returns the median of what the nodes of the healthy, honest members had to offer for a slot.
func (r *run) medianOffer(v *validator, s duty.Slot, conditions []condition) uint64 {
	var offers []uint64
	for k, id := range r.generationIn(v, s).Operators {
		gwei, recorded := r.offers[nodeSlot{id, s}]
		if !recorded {
			r.find(KeysAndRecord, "The record lacks operator %d's offer for slot %d.", id, s)
		}
		if conditions[k] != faulty && !r.byzantine[id] {
			offers = append(offers, gwei)
		}
	}
	if len(offers) == 0 {
		return 0
	}
	slices.Sort(offers)
	return (offers[(len(offers)-1)/2] + offers[len(offers)/2]) / 2
}

// checkEarnings applies only where there is something to lose: where builders bid, or a liar wants the fees.
// Like the Liveness rule, it forgives the worst block of a run that has under 100.
func (r *run) checkEarnings(worstLossGwei uint64) {
	takesFees := func(f scenario.Fault) bool { return f.How == scenario.LieTakeFees }
	if r.scenario.BuilderShare == 0 && !slices.ContainsFunc(r.result.Faults, takesFees) {
		return
	}
	report := r.result.Report.Gloas
	earned := report.EarnedGwei
	if report.BuilderBlocks+report.SelfBuiltBlocks < 100 {
		earned += worstLossGwei
	}
	if 100*float64(earned) < leastEarnedPercent*float64(report.OfferedGwei) {
		r.find(LostFees, "The pool earned %d of the %d Gwei that its median honest members were offered, "+
			"which is under %d%%.", report.EarnedGwei, report.OfferedGwei, leastEarnedPercent)
	}
}

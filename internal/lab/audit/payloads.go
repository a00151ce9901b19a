package audit

import (
	"errors"
	"slices"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// This file judges what validators say about payloads under Gloas: in payload attestations, and in attestations.

// askedEarlyMS is how long before the payload's deadline a member with a healthy clock may have asked its node.
const askedEarlyMS = 500

// gloasRecord is the part of a record that only a scenario with Gloas has.
type gloasRecord struct {
	payloadImports map[nodeSlot]int64
	envelopes      map[duty.Root][]record.Envelope // by block
	offers         map[nodeSlot]uint64             // in Gwei
}

func (r *run) loadGloas(dir string) error {
	r.payloadImports = map[nodeSlot]int64{}
	r.envelopes = map[duty.Root][]record.Envelope{}
	r.offers = map[nodeSlot]uint64{}
	if !r.scenario.HasGloas() {
		return nil
	}
	r.result.Report.Gloas = new(record.GloasReport)
	return errors.Join(
		record.PayloadImports.Each(dir, func(i record.Import) {
			r.payloadImports[nodeSlot{i.Operator, i.Slot}] = i.AtMS
		}),
		record.Envelopes.Each(dir, func(e record.Envelope) { r.envelopes[e.Block] = append(r.envelopes[e.Block], e) }),
		record.Offers.Each(dir, func(o record.Offer) { r.offers[nodeSlot{o.Operator, o.Slot}] = o.Gwei }),
	)
}

// judgeGloas holds each new kind of duty to the Liveness rule, and the payloads' statuses to the WrongHead rule.
// It must run after the other extra duties are judged.
func (r *run) judgeGloas() {
	if !r.scenario.HasGloas() {
		return
	}
	report := r.result.Report.Gloas
	r.judgePayloadAttestations()
	for _, v := range r.validators {
		r.checkIndices(v)
	}
	if 100*report.WrongStatuses > report.StatusVotes {
		r.find(WrongHead, "%d of the %d votes on a payload that left no doubt give it the wrong status.",
			report.WrongStatuses, report.StatusVotes)
	}
	r.judgeGloasProposals()
}

func (r *run) payloadDueMS(s duty.Slot) int64 {
	return r.cluster.StartMS(s) + r.timesOf(s).PayloadDeadline
}

// payloadVoteDueMS returns a payload attestation's deadline. A member whose node lacks the payload must wait until the
// blobs are due. So unless 2f + 1 healthy members' nodes had the payload in time, the vote has until the slot's end.
func (r *run) payloadVoteDueMS(t extraDuty) int64 {
	owing := r.generationIn(r.byIndex[t.validator], t.slot)
	blobsDue := r.cluster.StartMS(t.slot) + r.timesOf(t.slot).PayloadAttestationDeadline
	full := 0
	for k, state := range r.conditionsUntil(owing.Operators, r.advance(&owing.committee, t.slot), t.slot, blobsDue) {
		if state == healthy && r.hadPayload(owing.Operators[k], t.slot, r.payloadDueMS(t.slot)) {
			full++
		}
	}
	if full >= threshold(owing.Operators) {
		return blobsDue
	}
	return r.cluster.StartMS(t.slot + 1)
}

// hadPayload reports whether a node had a measured slot's payload before a moment.
func (r *run) hadPayload(operator uint32, s duty.Slot, ms int64) bool {
	at, imported := r.payloadImports[nodeSlot{operator, s}]
	return imported && at < ms
}

func (r *run) judgePayloadAttestations() {
	for _, v := range r.validators {
		r.rewind(v)
	}
	sofar := new(tally)
	seats := map[duty.Slot]int{}
	for _, c := range r.committees {
		if c.Kind != ethspec.PayloadAttestation {
			continue
		}
		seats[c.Slot] += len(c.Members)
		if r.slots[c.Slot].Block == nil {
			continue // there is nothing to attest to
		}
		for _, m := range c.Members {
			r.judgePayloadAttestation(sofar, r.byIndex[m.Validator], c.Slot)
		}
	}
	r.checkSeatsOwed(seats)
	r.result.Report.Gloas.PayloadAttestations = r.judgeKind("payload attestations", sofar)
}

// checkSeatsOwed is the KeysAndRecord rule for the payload committees. Only a slot's attesters can have a seat.
func (r *run) checkSeatsOwed(seats map[duty.Slot]int) {
	attesters := map[duty.Slot]int{}
	for _, d := range r.duties {
		if d.Kind == record.Attestation && r.network.UnderGloas(d.Slot) && !r.network.UnderIzar(d.Slot) {
			attesters[d.Slot]++
		}
	}
	for s := r.cluster.FirstSlot; s < r.endOfDuties(); s++ {
		if owed := min(attesters[s], r.scenario.PayloadCommittee); seats[s] < owed {
			r.find(KeysAndRecord, "The record has %d of the %d seats in the payload committee of slot %d.",
				seats[s], owed, s)
		}
	}
}

// judgePayloadAttestation counts a member whose node lacked the block at the payload's deadline as unable.
func (r *run) judgePayloadAttestation(sofar *tally, v *validator, s duty.Slot) {
	owing := r.generationIn(v, s)
	report := r.result.Report.Gloas
	task := extraDuty{committeeID{ethspec.PayloadAttestation, s, 0}, v.Index}
	payloadDue := r.payloadDueMS(s)
	_, due := r.window(task)
	conditions := r.conditionsUntil(owing.Operators, r.advance(&owing.committee, s), s, due)
	views := map[bool]int{} // how many able members' nodes had the payload in time, and how many had not
	for k, id := range owing.Operators {
		if conditions[k] == healthy && r.importedAt(id, s) <= payloadDue {
			views[r.hadPayload(id, s, payloadDue)]++
		}
	}
	eligible := views[true]+views[false] >= threshold(owing.Operators) && !r.followsReshuffle(s)
	if eligible && max(views[true], views[false]) >= threshold(owing.Operators) {
		report.OwnViewLanded++
	}
	if landed, _ := r.judgeExtra(sofar, v, task, eligible); landed != nil {
		r.checkStatus(v, s, s, landed.PayloadPresent, payloadDue-askedEarlyMS, payloadDue)
	}
}

// checkIndices checks what a validator's attestations say of their head's payload.
func (r *run) checkIndices(v *validator) {
	for _, s := range v.submissions {
		vote, isVote := s.message.(duty.Attestation)
		if !isVote || r.generationIn(v, vote.Slot).outnumbered() {
			continue
		}
		headSlot, measured := r.slotOfBlock[vote.Head]
		olderHead := r.network.UnderGloas(vote.Slot) && (!measured || headSlot != vote.Slot)
		if vote.Index > 1 || vote.Index == 1 && !olderHead {
			r.find(WrongHead, "Validator %d signed %s, whose index %d no node accepts.",
				v.Index, describe(vote), vote.Index)
		} else if olderHead && measured && r.network.UnderGloas(headSlot) {
			start := r.cluster.StartMS(vote.Slot)
			r.checkStatus(v, vote.Slot, headSlot, vote.Index == 1, start, r.cluster.DueMS(vote.Slot))
		}
	}
}

// checkStatus counts a vote of slot s on the payload of blockSlot, if the committee's nodes left no doubt.
// They left none if all had the payload before surelyMS, or if none had it before possiblyMS.
// A liar is no excuse, since the honest members know better.
func (r *run) checkStatus(v *validator, s, blockSlot duty.Slot, present bool, surelyMS, possiblyMS int64) {
	owing := r.generationIn(v, s)
	all := true
	none := true
	for _, id := range owing.Operators {
		excused := func(f scenario.Fault) bool {
			return unhealthy(f) && f.Do != scenario.Lie && f.Touches(r.cluster.StartMS(s-1), possiblyMS)
		}
		if owing.outnumbered() || slices.ContainsFunc(r.faults[id], excused) {
			return
		}
		all = all && r.hadPayload(id, blockSlot, surelyMS)
		none = none && !r.hadPayload(id, blockSlot, possiblyMS)
	}
	if !all && !none {
		return
	}
	r.result.Report.Gloas.StatusVotes++
	if present != all {
		r.result.Report.Gloas.WrongStatuses++
	}
}

package chain

import (
	"time"

	"github.com/attestantio/go-eth2-client/spec/gloas"
	"github.com/attestantio/go-eth2-client/spec/phase0"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
	"github.com/splitkey/splitkey/internal/lab/record"
)

// This file says when each block's payload comes under Gloas, and what each beacon node makes of it.

func (w *World) underGloas(s duty.Slot) bool { return w.plan.UnderGloas(w.number(s)) }

// withholds reports whether the builder of a slot's block never reveals its payload.
func (w *World) withholds(s duty.Slot) bool {
	return w.measured(s) && w.random("withheld", uint64(s)).Float64() < w.plan.WithheldShare
}

// payloadCame returns the moment at which a block's payload comes, or never.
func (w *World) payloadCame(b block) time.Duration {
	if b.came == never || !w.underGloas(b.slot) {
		return never
	}
	if !w.measured(b.slot) {
		return b.came
	}
	if w.isOurs(b.slot) {
		if revealed, selfBuilt := w.own.envelope(b.slot); selfBuilt {
			return revealed
		}
	}
	if w.withholds(b.slot) {
		return never
	}
	least, most := w.plan.PayloadRangeMS()
	return b.came + milliseconds(least+w.random("payload time", uint64(b.slot)).Int64N(most-least+1))
}

// payloadSeenAt returns the moment at which a node has a block's payload and blobs, or never.
// A node takes no payload before its block.
func (w *World) payloadSeenAt(operator uint32, b block) time.Duration {
	seen := w.payloadCame(b)
	if seen == never || !w.measured(b.slot) || operator == faultlessNode {
		return seen
	}
	draw := w.random("payload import", uint64(b.slot), uint64(operator))
	seen += milliseconds(draw.Int64N(w.plan.PayloadSpreadMS + 1))
	return max(seen, w.importedAt(operator, b, never))
}

func (v View) hasPayload(b block) bool { return v.world.payloadSeenAt(v.operator, b) <= v.at }

// HeadHasPayload reports whether the node has the payload of its head. Before Gloas it never has.
func (v View) HeadHasPayload() bool { return v.hasPayload(v.head()) }

// executedAt returns when a node that executes payloads late is done with its head's: after a twelfth of a slot.
func (v View) executedAt() time.Duration {
	w, b := v.world, v.head()
	seen := w.payloadSeenAt(v.operator, b)
	if seen == never || !w.underGloas(b.slot) || !w.measured(b.slot) {
		return seen
	}
	return seen + milliseconds(w.plan.SlotMS)/12
}

// payloadCameByGossip reports whether the head's envelope reached the node from its peers, and after the block.
func (v View) payloadCameByGossip() bool {
	w, b := v.world, v.head()
	if !w.measured(b.slot) {
		return true
	}
	if w.isOurs(b.slot) {
		if _, selfBuilt := w.own.envelope(b.slot); selfBuilt {
			return false
		}
	}
	return w.payloadSeenAt(v.operator, b) > w.importedAt(v.operator, b, never)
}

// payloadStatus returns the index of an attestation in a slot: 1 for an older head whose payload the node has.
func (v View) payloadStatus(s duty.Slot) uint64 {
	if !v.world.underGloas(s) {
		return 0
	}
	if head := v.ancestor(s); head.slot < s && v.hasPayload(head) {
		return 1
	}
	return 0
}

// PayloadAttestation returns the data for a slot's payload attestations, by what the node knows now.
// It returns nil if the node has no block of that slot.
func (v View) PayloadAttestation(s duty.Slot) *gloas.PayloadAttestationData {
	w := v.world
	b := v.ancestor(s)
	if b.slot != s {
		return nil
	}
	seen := w.payloadSeenAt(v.operator, b)
	return &gloas.PayloadAttestationData{
		BeaconBlockRoot:   phase0.Root(w.rootOn(v.branch(), b)),
		Slot:              phase0.Slot(s),
		PayloadPresent:    seen <= v.at && seen < w.timesOf(s).payloadDeadline,
		BlobDataAvailable: seen <= v.at,
	}
}

// PayloadDuties returns some validators' seats in an epoch's payload committees, as attestation duties of those slots.
func (v View) PayloadDuties(e duty.Epoch, validators []duty.ValidatorIndex) []duty.Duty {
	w := v.world
	attesters, _ := v.AttesterDuties(e, validators)
	var seats []duty.Duty
	for _, d := range attesters {
		draw := w.draw(w.shuffleOf(d.Slot, v.at))
		if draw.attestation(d.Validator).Slot == d.Slot && draw.rank(d.Validator) < w.plan.PayloadCommittee {
			seats = append(seats, d)
		}
	}
	return seats
}

// rank returns a validator's place among all attesters of its slot.
func (d draw) rank(v duty.ValidatorIndex) int { return int(uint64(d.places[v]) / d.slots) }

// payloadCommittee returns our seats in a slot's payload committee. As on Ethereum, they go to attesters of that slot.
func (w *World) payloadCommittee(s duty.Slot) record.Committee {
	committee := record.Committee{Kind: ethspec.PayloadAttestation, Slot: s, Length: ethspec.PayloadCommitteeSize}
	if !w.underGloas(s) || w.plan.PayloadCommittee == 0 {
		return committee
	}
	draw := w.draw(w.shuffleOf(s, w.Start(s)))
	for _, d := range w.Owed(s) {
		if rank := draw.rank(d.Validator); d.Kind == duty.KindAttestation && rank < w.plan.PayloadCommittee {
			committee.Members = append(committee.Members, ethspec.Member{Position: rank, Validator: d.Validator})
		}
	}
	return committee
}

// Payloads returns the measured slots' payloads that came before the start of slot end, and the nodes' imports of them.
// Measured slot 0 began at zeroMS on the record's clock.
func (w *World) Payloads(end duty.Slot, zeroMS int64) (payloads []record.Payload, imports []record.Import) {
	operators := w.plan.OperatorIDs()
	for s := w.first; s < end; s++ {
		b := w.blockOf(s)
		came := w.payloadCame(b)
		if came >= w.Start(end) {
			continue
		}
		payloads = append(payloads, record.Payload{Slot: s, CameMS: zeroMS + came.Milliseconds()})
		for _, id := range operators {
			if seen := w.payloadSeenAt(id, b); seen < w.Start(end) {
				imports = append(imports, record.Import{Slot: s, Operator: id, AtMS: zeroMS + seen.Milliseconds()})
			}
		}
	}
	return payloads, imports
}

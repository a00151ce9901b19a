package engine

import (
	"errors"
	"slices"

	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file has the votes on a payload that comes apart from its block, as it does from Gloas on.
//
// A payload attestation is agreed on as an attestation is. Each member asks its node once the payload is due,
// and votes for the answer in a round with no leader. If that round is split, the next leader proposes the fullest
// vote that f + 1 members have cast, or else the empty vote.

func (e *Engine) onPayloadStatus(status PayloadStatus) {
	e.payloads = slices.DeleteFunc(e.payloads, func(s PayloadStatus) bool { return s.Block == status.Block })
	kept := int(e.Chain.SlotsPerEpoch) + keptHeads // back to the epoch's target
	e.payloads = append(e.payloads[max(0, len(e.payloads)-kept):], status)
	e.judgeLastBlock()
	if e.slot == nil {
		return
	}
	if data, standing := e.slot.standingData.(duty.Attestation); standing {
		e.slot.standingData = e.withPayloadStatus(data)
	}
}

// payloadOf returns our node's latest word on a block's payload.
func (e *Engine) payloadOf(block duty.Root) (present, known bool) {
	i := slices.IndexFunc(e.payloads, func(s PayloadStatus) bool { return s.Block == block })
	return i >= 0 && e.payloads[i].Present, i >= 0
}

// withFullBlocks adds to an attestation's view what our node has said of the payloads of the blocks in it.
func (e *Engine) withFullBlocks(view duty.View) duty.View {
	own, attests := view.Own.(duty.Attestation)
	if !attests || !view.SeparatePayload {
		return view
	}
	view.Full.Target = own.Index == 1
	if own.Head != own.Target.Root {
		view.Full.Target, _ = e.payloadOf(own.Target.Root)
	}
	view.Full.Parent, _ = e.payloadOf(view.Parent)
	view.Full.BeforeParent, _ = e.payloadOf(view.BeforeParent)
	return view
}

// withPayloadStatus gives attestation data for an older head the index that our node would give it now.
// The node's last answer may not have that index: a vote for the slot's own block always has 0.
func (e *Engine) withPayloadStatus(data duty.Attestation) duty.Attestation {
	present, known := e.payloadOf(data.Head)
	if !e.Chain.RulesAt(data.Slot).SeparatePayload || !known {
		return data
	}
	data.Index = 0
	if present {
		data.Index = 1
	}
	return data
}

// payloadMayStillCome reports whether it is too early to ask about a task's payload, by the beacon nodes' clocks.
// A member whose own clock is a little ahead would otherwise vote a timely payload absent.
func (e *Engine) payloadMayStillCome(t *task) bool {
	if t.id.Kind != duty.KindPayloadAttestation {
		return false
	}
	lead := min(e.recovery.Clock.Lead(), t.pace.due.Sub(t.pace.opens)/3)
	payloadDue := t.pace.opens.Add(lead)
	if e.reached(payloadDue) {
		return false
	}
	e.wakeAt(payloadDue)
	return true
}

// owedNothing reports whether a duty has come to nothing, for all we know.
// An envelope is owed only for a self-built block, and a payload attestation only in a slot that has a block.
func (e *Engine) owedNothing(d duty.Duty) bool {
	t := e.slot.taskByID[e.instanceOf(d)]
	switch {
	case t != nil && t.message != nil:
		return false
	case d.Kind == duty.KindEnvelope:
		return true
	case d.Kind == duty.KindPayloadAttestation && t != nil:
		f := e.slot.fetches[e.fetchKeyOf(t)]
		return f != nil && errors.Is(f.err, duty.ErrNoBlock)
	}
	return false
}

// lacksPayload returns 0 for a vote whose head has its payload, and otherwise 1.
// Of two votes for one head, the leader prefers the first: an honest node has verified that payload.
func lacksPayload(value duty.Value) duty.Slot {
	if vote, attests := value.(duty.Attestation); attests && vote.Index == 1 {
		return 0
	}
	return 1
}

// choosePayloadAttestation is Choose for a payload attestation.
func (a *agreement) choosePayloadAttestation(candidates []qbft.Candidate) []byte {
	var best *qbft.Candidate
	bestClaims := -1
	mostClaims := -1 // of any candidate, whether or not it is proven yet
	for _, c := range candidates {
		value, err := a.parse(c.Value)
		if err != nil || c.Hopeless {
			continue
		}
		claims := value.(duty.PayloadAttestation).Claims()
		mostClaims = max(mostClaims, claims)
		if c.Proven && claims > bestClaims {
			best = &c
			bestClaims = claims
		}
	}
	if mostClaims > bestClaims && a.putChoiceOff(candidates) {
		return nil
	}
	if best != nil {
		return best.Value
	}
	if own, answered := a.view.Own.(duty.PayloadAttestation); answered {
		return own.Empty().Bytes()
	}
	return nil
}

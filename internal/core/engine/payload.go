package engine

import (
	"errors"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file has the votes on a payload that comes apart from its block, as it does from Gloas on.
//
// A payload attestation is agreed on as an attestation is. Each member asks its node once the payload is due,
// and votes for the answer in a round with no leader. If that round is split, the next leader proposes the fullest
// vote that f + 1 members have cast, or else what most members say of the payload and of the blobs.
//
// The blobs may come later than the payload. So until they are due, only an answer that has both counts,
// and a member with any other answer asks again.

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

type (
	// ReadPayload asks whether the beacon node's chain, up to Slot, builds on a block's payload.
	ReadPayload struct {
		Block duty.Root
		Slot  duty.Slot
	}
	// PayloadRead answers a ReadPayload.
	PayloadRead struct {
		Block   duty.Root
		Present bool
		Err     error
	}
)

func (ReadPayload) isAction() {}
func (PayloadRead) isEvent()  {}

// readUnheardPayloads asks about the blocks that a vote can fall back on. A node announces a payload only while its block
// is the head, so a member that has started since, or that polls, has not heard of it.
func (e *Engine) readUnheardPayloads(view duty.View, data duty.Attestation) {
	for _, block := range []duty.Root{data.Target.Root, view.Parent, view.BeforeParent} {
		if _, known := e.payloadOf(block); view.SeparatePayload && !known && block != data.Head && block != (duty.Root{}) {
			e.do(ReadPayload{block, data.Slot})
		}
	}
}

func (e *Engine) onPayloadRead(answer PayloadRead) {
	if _, known := e.payloadOf(answer.Block); answer.Err == nil && !known {
		e.onPayloadStatus(PayloadStatus{answer.Block, answer.Present})
		e.advanceAll()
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
	status := func(block duty.Root) (full, unheard bool) {
		present, known := e.payloadOf(block)
		return present, !known
	}
	view.Full.Target = own.Index == 1
	if own.Head != own.Target.Root {
		view.Full.Target, view.Unheard.Target = status(own.Target.Root)
	}
	view.Full.Parent, view.Unheard.Parent = status(view.Parent)
	view.Full.BeforeParent, view.Unheard.BeforeParent = status(view.BeforeParent)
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

// payloadMayStillCome reports whether it is too early to ask about a task's payload.
func (e *Engine) payloadMayStillCome(t *task) bool {
	if t.id.Kind != duty.KindPayloadAttestation {
		return false
	}
	payloadDue, _ := e.Chain.Window(t.id.Kind, t.id.Slot)
	return !e.awaited(e.byNodesClocks(payloadDue))
}

// byNodesClocks returns when the beacon nodes' clocks reach a deadline of the slot's payload or blobs.
// A member whose own clock is a little ahead would otherwise vote absent what has come in time.
func (e *Engine) byNodesClocks(deadline time.Time) time.Time {
	lastPart := e.Chain.Start(e.slot.number + 1).Sub(e.Chain.BlobsDue(e.slot.number))
	return deadline.Add(min(e.recovery.Clock.Lead(), lastPart/3))
}

// onPayloadAnswer takes the node's word on a payload, unless the blobs could still come when it was asked.
func (e *Engine) onPayloadAnswer(f *fetch, value duty.Value) {
	blobsDue := e.Chain.BlobsDue(f.view.Slot)
	blobsDue = later(blobsDue, e.byNodesClocks(blobsDue)) // the others judge our vote by the time on our own clock
	early := f.askedAt.Before(blobsDue)
	if f.err == nil && early && !value.(duty.PayloadAttestation).Full() {
		f.err = duty.ErrNotFinal
	}
	noBlock := errors.Is(f.err, duty.ErrNoBlock)
	f.view.LateBlock = f.view.LateBlock || noBlock
	f.view.NoBlock = noBlock && !early
	switch {
	case f.err == nil:
		e.takeAnswer(f, value)
	case early:
		f.retryAt = earlier(e.afterFetchPause(), blobsDue)
	case noBlock:
		f.retryAt = e.Chain.Start(f.view.Slot + 1) // a block that comes later is owed no vote
	default:
		f.retryAt = e.afterFetchPause()
	}
	if awaited := early && errors.Is(f.err, duty.ErrNotFinal); f.err != nil && !noBlock && !awaited {
		e.counters.BeaconErrors++
	}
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

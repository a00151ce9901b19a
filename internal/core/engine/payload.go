package engine

import (
	"errors"
	"time"

	"github.com/splitkey/splitkey/internal/core/instance"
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
	e.heads.HearPayload(status.Block, status.Present)
	e.history.JudgeLastBlock()
	if e.slot == nil {
		return
	}
	if data, standing := e.slot.standingData.(duty.Attestation); standing {
		e.slot.standingData = e.heads.WithPayloadStatus(data)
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

func (ReadPayload) IsAction() {}
func (PayloadRead) IsEvent()  {}

// readUnheardPayloads asks about the blocks that a vote can fall back on. A node announces a payload only while its block
// is the head, so a member that has started since, or that polls, has not heard of it.
func (e *Engine) readUnheardPayloads(view duty.View, data duty.Attestation) {
	for _, block := range []duty.Root{data.Target.Root, view.Parent, view.BeforeParent} {
		if _, known := e.heads.PayloadOf(block); view.SeparatePayload && !known && block != data.Head && block != (duty.Root{}) {
			e.step.Do(ReadPayload{block, data.Slot})
		}
	}
}

func (e *Engine) onPayloadRead(answer PayloadRead) {
	if _, known := e.heads.PayloadOf(answer.Block); answer.Err == nil && !known {
		e.onPayloadStatus(PayloadStatus{answer.Block, answer.Present})
		e.advanceAll()
	}
}

// payloadMayStillCome reports whether it is too early to ask about a task's payload.
func (e *Engine) payloadMayStillCome(t *task) bool {
	if t.ID.Kind != duty.KindPayloadAttestation {
		return false
	}
	payloadDue, _ := e.Chain.Window(t.ID.Kind, t.ID.Slot)
	return !e.step.Awaited(e.byNodesClocks(payloadDue))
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
	blobsDue = instance.Later(blobsDue, e.byNodesClocks(blobsDue)) // the others judge our vote by the time on our own clock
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
		f.retryAt = instance.Earlier(e.afterFetchPause(), blobsDue)
	case noBlock:
		f.retryAt = e.Chain.Start(f.view.Slot + 1) // a block that comes later is owed no vote
	default:
		f.retryAt = e.afterFetchPause()
	}
	if awaited := early && errors.Is(f.err, duty.ErrNotFinal); f.err != nil && !noBlock && !awaited {
		e.step.Counters.BeaconErrors++
	}
}

// owedNothing reports whether a duty has come to nothing, for all we know.
// An envelope is owed only for a self-built block, and a payload attestation only in a slot that has a block.
func (e *Engine) owedNothing(d duty.Duty) bool {
	t := e.slot.taskByID[e.instanceOf(d)]
	switch {
	case t != nil && t.Message != nil:
		return false
	case d.Kind == duty.KindEnvelope:
		return true
	case d.Kind == duty.KindPayloadAttestation && t != nil:
		f := e.slot.fetches[e.fetchKeyOf(t)]
		return f != nil && errors.Is(f.err, duty.ErrNoBlock)
	}
	return false
}

package engine

import (
	"errors"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/agreement"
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

func (e *Engine) onPayloadRead(answer PayloadRead) {
	if _, known := e.heads.PayloadOf(answer.Block); answer.Err == nil && !known {
		e.onPayloadStatus(PayloadStatus{answer.Block, answer.Present})
		if e.slot != nil {
			e.slot.advanceAll()
		}
	}
}

// payloadVoteRules are those of a payload attestation.
type payloadVoteRules struct {
	agreedRules
	askAt time.Time // it never falls, since nothing wakes the task when our clock steps back
}

func (p *payloadVoteRules) settle() {
	if !p.hasQuery() {
		p.setQuery(tbls.Signature{}, duty.Root{})
		p.Mark(&p.Trace.Opened)
	}
	payloadDue, _ := p.Chain.Window(p.ID.Kind, p.ID.Slot)
	p.askAt = instance.Later(p.askAt, p.slot.fetcher.byNodesClocks(p.ID.Slot, payloadDue))
	f := p.fetch(0, p.Awaited(p.askAt))
	if p.consensus == nil {
		// Before our node has answered, the others could draw us out of the first round before we have a vote for it.
		// With no value of its own, the slot may have no block.
		answered := p.own != nil || f.err != nil
		if !answered || !p.mayJoin(f.view, p.own != nil) {
			return
		}
		p.consensus = agreement.NewPayloadVote(p.join(f.view))
	}
	p.consensus.See(f.view)
	p.releaseHeld() // before our own vote, which follows f+1 members if we have heard them
	p.vote(true)
}

// owesNothing: a payload attestation is owed only in a slot that has a block.
func (p *payloadVoteRules) owesNothing() bool {
	return p.Message == nil && p.answer != nil && errors.Is(p.answer.err, duty.ErrNoBlock)
}

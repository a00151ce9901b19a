package engine

import (
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// fetch is the beacon node's answer to one query, which all the slot's attestations share.
type fetch struct {
	duty      duty.Duty // the first duty that needed this answer
	value     duty.Value
	fresh     bool  // the value was asked for after the duty opened, so we may propose it
	err       error // from the last request
	pending   bool
	opened    bool // the duty was open when the pending request went out
	retryAt   time.Time
	notBefore time.Time // for a request before the duty is open

	headWhenAsked duty.Slot
	knowsTarget   bool // of attestation data: the node had a block of the target epoch
}

// fetchFor returns the beacon node's answer for a task, and sends a new request if that answer is not enough.
// Before the slot's block arrives, we ask only if a peer has begun the task.
// A value's validity does not depend on the head, so a member whose block is late can still vote on the others' values.
func (e *Engine) fetchFor(t *task) *fetch {
	f := e.fetchOf(t.query, t.duties[0])
	if _, sums := t.id.Kind.SumsUp(); sums && t.query.About == (duty.Root{}) {
		return f // we have no vote to ask about, but can still judge what the others found
	}
	opened := e.opened(t)
	wanted := opened && (!f.fresh || e.blockCameSince(t, f))
	if !opened && f.value == nil && e.inbox.has(t.id) {
		wanted = true
		if f.notBefore.IsZero() {
			f.notBefore = e.now.Wall.Add(e.Chain.Span(duty.Grace)) // mostly the block is a moment away, and one request will do
		}
	}
	if wanted && !opened && !e.reached(f.notBefore) {
		e.wakeAt(f.notBefore)
	} else if wanted {
		e.request(t.query, f, opened)
	}
	return f
}

// blockCameSince reports whether attestation data knows no target, though the node has since announced a block of this epoch.
// In an epoch's first slot, a vote may name the block before, so the data is not worth another request.
func (e *Engine) blockCameSince(t *task, f *fetch) bool {
	first := e.Chain.FirstSlot(e.Chain.EpochOf(t.id.Slot))
	return t.id.Kind == duty.KindAttestation && !f.knowsTarget && t.id.Slot > first && e.head.Slot >= first
}

// fetchSource asks for attestation data when the plans need its source, whether or not any of our validators attests in this slot.
func (e *Engine) fetchSource() {
	if !e.recovery.WantsSource() || !e.slot.waitOver || e.slot.over {
		return
	}
	d := duty.Duty{Kind: duty.KindAttestation, Slot: e.slot.number}
	q := duty.Query{Kind: d.Kind, Slot: d.Slot}
	if f := e.fetchOf(q, d); !f.fresh {
		e.request(q, f, true)
	}
}

func (e *Engine) fetchOf(q duty.Query, d duty.Duty) *fetch {
	if e.slot.fetches[q] == nil {
		e.slot.fetches[q] = &fetch{duty: d}
	}
	return e.slot.fetches[q]
}

// request sends a query, unless one is under way or has only just failed.
func (e *Engine) request(q duty.Query, f *fetch, opened bool) {
	if f.pending {
		return
	}
	if !e.reached(f.retryAt) {
		e.wakeAt(f.retryAt)
		return
	}
	f.pending = true
	f.opened = opened
	f.headWhenAsked = e.head.Slot
	e.do(Fetch{q})
}

// opened reports whether a task waits no longer for the slot's block.
func (e *Engine) opened(t *task) bool { return e.slot.waitOver || !t.id.Kind.WaitsForHead() }

func (e *Engine) onFetched(answer Fetched) {
	if e.slot == nil {
		return
	}
	f := e.slot.fetches[answer.Query]
	if f == nil || !f.pending {
		return
	}
	f.pending = false
	err := answer.Err
	if err == nil {
		err = checkValue(e.Chain, answer.Value, duty.View{Query: answer.Query, Own: answer.Value}, f.duty)
	}
	f.err = err
	if err != nil {
		e.counters.BeaconErrors++
		f.retryAt = e.afterFetchPause()
	} else {
		f.value = answer.Value
		f.fresh = f.opened
		if data, attests := answer.Value.(duty.Attestation); attests {
			f.knowsTarget = data.Head != data.Target.Root || e.Chain.EpochOf(f.headWhenAsked) >= data.Target.Epoch
			e.recovery.HearSource(data)
		}
	}
	e.advanceAll()
}

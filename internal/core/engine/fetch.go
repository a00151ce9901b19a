package engine

import (
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/agreement"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// A node may keep its first attestation data for the whole slot, and give that to its other clients too.
// So nothing that names a head is asked for before the slot's block has come, or the wait for it is over.
// Until then, a member judges the others' votes by what its node said in the slot before.

// fetch is the beacon node's answer to one query. As a rule, all of a slot's attestations share one.
type fetch struct {
	duty     duty.Duty // the first duty that needed this answer
	view     duty.View // its Own is the answer, or nil until there is one
	hadBlock bool      // the node had announced the slot's block when we asked

	askedAt time.Time
	err     error // from the last request
	retryAt time.Time
}

// fetchKey names a fetch.
type fetchKey struct {
	duty.Query
	extraWait time.Duration // how much longer than the slot's own wait for the block its tasks wait
}

// nodeHasAnswered reports whether a task's request has come back, with a value or with an error.
func (e *Engine) nodeHasAnswered(t *task) bool {
	f := e.slot.fetches[e.fetchKeyOf(t)]
	return f != nil && (f.view.Own != nil || f.err != nil)
}

// fetchFor returns the beacon node's answer for a task. It asks for the answer once the task has opened.
func (e *Engine) fetchFor(t *task) *fetch {
	f := e.fetchOf(e.fetchKeyOf(t), t.Duties[0])
	if _, sums := t.ID.Kind.SumsUp(); sums && t.query.About == (duty.Root{}) {
		return f // we have no vote to ask about, but can still judge what the others found
	}
	if e.opened(t) && !e.payloadMayStillCome(t) {
		e.request(f)
	}
	return f
}

// fetchAhead asks for attestation data even if no task needs it: for the plans' source, for the head on which an epoch
// ends, or to carry the data over. The first two are asked for after the deadline too.
// A member that has started late in a slot can then adopt before the next.
func (e *Engine) fetchAhead() {
	endsEpoch := e.Chain.EpochOf(e.slot.number+1) != e.Chain.EpochOf(e.slot.number)
	wantsHead := endsEpoch && e.heads.Latest().Root == duty.Root{} && len(e.Cluster.Validators()) > 0
	wanted := e.recovery.WantsSource() || wantsHead || e.slot.attestsNext && !e.slot.over
	if !wanted || !e.slot.waitOver {
		return
	}
	d := duty.Duty{Kind: duty.KindAttestation, Slot: e.slot.number}
	f := e.fetchOf(fetchKey{Query: e.Chain.NewQuery(d, duty.ProposerConfig{}, tbls.Signature{}, duty.Root{})}, d)
	if f.view.Own == nil { // only an undecided task needs a second answer
		e.request(f)
	}
}

func (e *Engine) fetchOf(key fetchKey, d duty.Duty) *fetch {
	if e.slot.fetches[key] == nil {
		e.slot.fetches[key] = &fetch{duty: d, view: duty.View{Query: key.Query}}
	}
	return e.slot.fetches[key]
}

// request sends a query, unless its answer stands, or it is under way, has only just failed, or would be too early.
func (e *Engine) request(f *fetch) {
	if e.slot.asking[f.view.Query] != nil || f.view.Own != nil && !e.targetMayBeOrphaned(f) {
		return
	}
	if !e.step.Reached(f.retryAt) {
		e.step.WakeAt(f.retryAt)
		return
	}
	f.hadBlock = e.heads.Latest().Slot >= f.view.Slot
	if f.view.Kind.WaitsForHead() && !f.hadBlock && !e.may(toAskWithoutBlock) {
		return
	}
	f.askedAt = e.step.Now.Wall
	e.slot.asking[f.view.Query] = f
	e.step.Do(Fetch{f.view.Query})
}

// targetMayBeOrphaned reports whether the slot's block has come since we asked, and may have replaced our target.
// That takes an answer whose target is its head. In an epoch's first slot, duty.View allows for that already.
func (e *Engine) targetMayBeOrphaned(f *fetch) bool {
	data, attests := f.view.Own.(duty.Attestation)
	if !attests || data.Head != data.Target.Root || data.Slot == e.Chain.FirstSlot(data.Target.Epoch) {
		return false
	}
	blockCameLater := !f.hadBlock && e.heads.Latest().Slot >= data.Slot
	return blockCameLater && e.heads.Latest().Root != data.Head
}

// onFetchedAgain takes a second answer only for its target. Our votes for the first answer's head are cast already.
func (e *Engine) onFetchedAgain(f *fetch, answer Fetched) {
	if answer.Err != nil || e.checkAnswer(f, answer.Value) != nil {
		e.step.Counters.BeaconErrors++
		f.hadBlock = false // so that we ask again
		f.retryAt = e.afterFetchPause()
	} else if answer.Value.(duty.Attestation).Target != f.view.Own.(duty.Attestation).Target {
		e.takeAnswer(f, answer.Value)
	}
	e.advanceAll()
}

func (e *Engine) checkAnswer(f *fetch, value duty.Value) error {
	return agreement.CheckValue(e.Chain, value, duty.View{Query: f.view.Query, Own: value}, f.duty)
}

func (e *Engine) onFetched(answer Fetched) {
	if e.slot == nil {
		return
	}
	f := e.slot.asking[answer.Query]
	if f == nil {
		return
	}
	delete(e.slot.asking, answer.Query)
	if f.view.Kind == duty.KindProposal {
		e.renewSync()
	}
	if f.view.Own != nil {
		e.onFetchedAgain(f, answer)
		return
	}
	f.err = answer.Err
	if f.err == nil {
		f.err = e.checkAnswer(f, answer.Value)
	}
	switch {
	case f.view.Kind == duty.KindPayloadAttestation:
		e.onPayloadAnswer(f, answer.Value)
	case f.err != nil:
		e.step.Counters.BeaconErrors++
		f.retryAt = e.afterFetchPause()
	default:
		e.takeAnswer(f, answer.Value)
	}
	e.advanceAll()
}

// takeAnswer makes a view of an answer that has been checked.
func (e *Engine) takeAnswer(f *fetch, value duty.Value) {
	f.view.Own = value
	data, attests := value.(duty.Attestation)
	if !attests {
		return
	}
	e.heads.HearData(&f.view, data, f.hadBlock)
	e.readUnheardPayloads(f.view, data)
	e.recovery.HearSource(data)
}

// standingView returns the view by which we judge values until the node has answered a query.
func (e *Engine) standingView(q duty.Query) duty.View {
	if q.Kind == duty.KindAttestation {
		return duty.View{Query: q, Own: e.slot.standingData}
	}
	return duty.View{Query: q}
}

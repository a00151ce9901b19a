package engine

import (
	"errors"
	"maps"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/agreement"
	"github.com/splitkey/splitkey/internal/core/heads"
	"github.com/splitkey/splitkey/internal/core/instance"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// A node may keep its first attestation data for the whole slot, and give that to its other clients too.
// So nothing that names a head is asked for before the slot's block has come, or the wait for it is over.
// Until then, a member judges the others' votes by what its node said in the slot before.

// fetch is the beacon node's answer to one query. As a rule, all of a slot's attestations share one.
type fetch struct {
	duty     duty.Duty  // the first duty that needed this answer
	view     duty.View  // its Own is the answer, or nil until there is one
	hadBlock bool       // the node had announced the slot's block when we asked
	head     heads.Head // the node's, when we asked

	askedAt time.Time
	err     error // from the last request
	retryAt time.Time
}

// fetchKey names a fetch.
type fetchKey struct {
	duty.Query
	extraWait time.Duration // how much longer than the slot's own wait for the block its tasks wait
}

// fetcher asks our beacon node for the values of one slot, and keeps its answers.
type fetcher struct {
	*parts
	fetches map[fetchKey]*fetch
	asking  map[duty.Query]*fetch // whom the request that is under way will answer
}

// drop forgets the queries that are over.
func (r *fetcher) drop(isOver func(duty.Query) bool) {
	maps.DeleteFunc(r.fetches, func(key fetchKey, _ *fetch) bool { return isOver(key.Query) })
	maps.DeleteFunc(r.asking, func(q duty.Query, _ *fetch) bool { return isOver(q) })
}

// fetchAhead asks for attestation data even if no task needs it: for the plans' source, for the head on which an epoch
// ends, or to carry the data over. The first two are asked for after the deadline too.
// A member that has started late in a slot can then adopt before the next.
func (s *slot) fetchAhead() {
	s.askAheadAt = time.Time{}
	endsEpoch := s.cfg.Chain.EpochOf(s.number+1) != s.cfg.Chain.EpochOf(s.number)
	wantsHead := endsEpoch && s.heads.Latest().Root == duty.Root{} && len(s.cfg.Cluster.Validators()) > 0
	wanted := s.recovery.WantsSource() || wantsHead || s.attestsNext && !s.over
	if !wanted || !s.waitOver {
		return
	}
	d := duty.Duty{Kind: duty.KindAttestation, Slot: s.number}
	f := s.fetcher.fetchOf(fetchKey{Query: s.cfg.Chain.NewQuery(d, duty.ProposerConfig{}, tbls.Signature{}, duty.Root{})}, d)
	if f.view.Own == nil { // only an undecided task needs a second answer
		s.askAheadAt = s.fetcher.request(f)
	}
}

func (r *fetcher) fetchOf(key fetchKey, d duty.Duty) *fetch {
	if r.fetches[key] == nil {
		r.fetches[key] = &fetch{duty: d, view: duty.View{Query: key.Query}}
	}
	return r.fetches[key]
}

// request sends a query, unless its answer stands, or it is under way, has only just failed, or would be too early.
// It returns when to try again after such a failure, or else zero.
func (r *fetcher) request(f *fetch) (retryAt time.Time) {
	if r.asking[f.view.Query] != nil || f.view.Own != nil && !r.targetMayBeOrphaned(f) {
		return time.Time{}
	}
	if !r.step.Reached(f.retryAt) {
		return f.retryAt
	}
	f.hadBlock = r.heads.Latest().Slot >= f.view.Slot
	if f.view.Kind.WaitsForHead() && !f.hadBlock && !r.gate.may(toAskWithoutBlock) {
		return time.Time{}
	}
	f.askedAt, f.head = r.step.Now.Wall, r.heads.Latest()
	r.asking[f.view.Query] = f
	r.step.Do(Fetch{f.view.Query})
	if f.view.Kind.WaitsForHead() {
		r.gate.renewSyncOfSlowNodes()
	}
	return time.Time{}
}

// targetMayBeOrphaned reports whether a block of the epoch has come since we asked, and may have replaced our target.
// A node that lags imports the epoch's first block slots late. That takes an answer whose target is its head. In an epoch's first slot, duty.View allows for that already.
func (r *fetcher) targetMayBeOrphaned(f *fetch) bool {
	data, attests := f.view.Own.(duty.Attestation)
	if !attests || data.Head != data.Target.Root || data.Slot == r.cfg.Chain.FirstSlot(data.Target.Epoch) {
		return false
	}
	head := r.heads.Latest()
	blockCameLater := f.head.Slot < data.Slot && head != f.head && head.Slot >= r.cfg.Chain.FirstSlot(data.Target.Epoch)
	return blockCameLater && head.Root != data.Head
}

// onFetchedAgain takes a second answer only for its target. Our votes for the first answer's head are cast already.
func (r *fetcher) onFetchedAgain(f *fetch, answer Fetched) {
	if answer.Err != nil || r.checkAnswer(f, answer.Value) != nil {
		r.step.Counters.BeaconErrors++
		f.head = heads.Head{} // so that we ask again
		f.retryAt = r.gate.afterFetchPause()
	} else if answer.Value.(duty.Attestation).Target != f.view.Own.(duty.Attestation).Target {
		r.takeAnswer(f, answer.Value)
	}
}

func (r *fetcher) checkAnswer(f *fetch, value duty.Value) error {
	return agreement.CheckValue(r.cfg.Chain, value, duty.View{Query: f.view.Query, Own: value}, f.duty)
}

// hear takes an answer, and returns the fetch that has waited for it, or nil.
func (r *fetcher) hear(answer Fetched) *fetch {
	f := r.asking[answer.Query]
	if f == nil {
		return nil
	}
	delete(r.asking, answer.Query)
	if f.view.Own != nil {
		r.onFetchedAgain(f, answer)
		return f
	}
	f.err = answer.Err
	if f.err == nil {
		f.err = r.checkAnswer(f, answer.Value)
	}
	switch {
	case f.view.Kind == duty.KindPayloadAttestation:
		r.onPayloadAnswer(f, answer.Value)
	case f.err != nil:
		r.step.Counters.BeaconErrors++
		f.retryAt = r.gate.afterFetchPause()
	default:
		r.takeAnswer(f, answer.Value)
	}
	return f
}

// takeAnswer makes a view of an answer that has been checked.
func (r *fetcher) takeAnswer(f *fetch, value duty.Value) {
	f.view.Own = value
	data, attests := value.(duty.Attestation)
	if !attests {
		return
	}
	r.heads.HearData(&f.view, data, f.hadBlock)
	r.readUnheardPayloads(f.view, data)
	r.recovery.HearSource(data)
}

// readUnheardPayloads asks about the blocks that a vote can fall back on. A node announces a payload only while its block
// is the head, so a member that has started since, or that polls, has not heard of it.
func (r *fetcher) readUnheardPayloads(view duty.View, data duty.Attestation) {
	for _, block := range []duty.Root{data.Target.Root, view.Parent, view.BeforeParent} {
		if _, known := r.heads.PayloadOf(block); view.SeparatePayload && !known && block != data.Head && block != (duty.Root{}) {
			r.step.Do(ReadPayload{block, data.Slot})
		}
	}
}

// onPayloadAnswer takes the node's word on a payload, unless the blobs could still come when it was asked.
func (r *fetcher) onPayloadAnswer(f *fetch, value duty.Value) {
	blobsDue := r.cfg.Chain.BlobsDue(f.view.Slot)
	blobsDue = instance.Later(blobsDue, r.byNodesClocks(f.view.Slot, blobsDue)) // the others judge our vote by the time on our own clock
	early := f.askedAt.Before(blobsDue)
	if f.err == nil && early && !value.(duty.PayloadAttestation).Full() {
		f.err = duty.ErrNotFinal
	}
	noBlock := errors.Is(f.err, duty.ErrNoBlock)
	f.view.LateBlock = f.view.LateBlock || noBlock
	f.view.NoBlock = noBlock && !early
	switch {
	case f.err == nil:
		r.takeAnswer(f, value)
	case early:
		f.retryAt = instance.Earlier(r.gate.afterFetchPause(), blobsDue)
	case noBlock:
		f.retryAt = r.cfg.Chain.Start(f.view.Slot + 1) // a block that comes later is owed no vote
	default:
		f.retryAt = r.gate.afterFetchPause()
	}
	if awaited := early && errors.Is(f.err, duty.ErrNotFinal); f.err != nil && !noBlock && !awaited {
		r.step.Counters.BeaconErrors++
	}
}

// byNodesClocks returns when the beacon nodes' clocks reach a deadline of a slot's payload or blobs.
// A member whose own clock is a little ahead would otherwise vote absent what has come in time.
func (r *fetcher) byNodesClocks(s duty.Slot, deadline time.Time) time.Time {
	lastPart := r.cfg.Chain.Start(s + 1).Sub(r.cfg.Chain.BlobsDue(s))
	return deadline.Add(min(r.recovery.Clock.Lead(), lastPart/3))
}

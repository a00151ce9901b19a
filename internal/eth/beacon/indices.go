package beacon

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// doubts holds the validators whose index the latest list of attesters did not confirm.
//
// We have each index on one node's word. An active validator attests in every epoch, and the list names its key
// beside its index, so most indices are confirmed for nothing. The others are looked up again, once an epoch.
// A large operator can have thousands that wait for their activation. Those take turns, a request's worth each time.
type doubts struct {
	raised chan struct{} // there is a new doubt

	mu      sync.Mutex
	set     *validatorSet
	indices []duty.ValidatorIndex // of set, in order; replaced whole, and never changed
	refused bool                  // the node gave no list at all
	next    duty.ValidatorIndex   // whose turn it is
}

// hear takes the answer to a request for the attesters among a set of validators.
// Some nodes refuse the whole request if one index is unknown to them, so a refusal confirms no index.
func (d *doubts) hear(set *validatorSet, list dutyList, err error) {
	refused, answered := errors.AsType[*refusal](err)
	if err != nil && (!answered || refused.status == http.StatusServiceUnavailable) {
		return // the node is down or syncing, which says nothing of our indices
	}
	unlisted := set.unlistedIn(list)
	d.mu.Lock()
	defer d.mu.Unlock()
	isNew := func(index duty.ValidatorIndex) bool {
		_, doubted := slices.BinarySearch(d.indices, index)
		return !doubted || d.set.find(index).PublicKey != set.find(index).PublicKey
	}
	if slices.ContainsFunc(unlisted, isNew) {
		wait.Signal(d.raised)
	}
	d.set = set
	d.indices = unlisted
	d.refused = err != nil
}

// unlistedIn returns, in order, the indices that have no duty in a list.
func (s *validatorSet) unlistedIn(list dutyList) (unlisted []duty.ValidatorIndex) {
	var listed duty.ByIndex[struct{}]
	for i := range list.duties {
		listed.Set(list.duties[i].Validator, struct{}{})
	}
	for _, index := range s.indices {
		if _, found := listed.Get(index); !found {
			unlisted = append(unlisted, index)
		}
	}
	return unlisted
}

// inTurn returns the doubted indices, from the one whose turn it is. The next call begins a request's worth later.
func (d *doubts) inTurn() (set *validatorSet, indices []duty.ValidatorIndex, refused bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	first, _ := slices.BinarySearch(d.indices, d.next)
	indices = slices.Concat(d.indices[first:], d.indices[:first])
	if len(indices) > idsAtOnce {
		d.next = indices[idsAtOnce]
	}
	return d.set, indices, d.refused
}

// checkIndices looks doubted validators up by their keys, and reports those that have another index or none.
// It goes beyond one request only if something is wrong: the list was refused, or that request has found a bad index.
func (f *follower) checkIndices(ctx context.Context) error {
	set, doubted, refused := f.doubts.inTurn()
	var misnamed []tbls.PublicKey
	for chunk := range slices.Chunk(doubted, idsAtOnce) {
		more, err := f.misnamedAmong(ctx, set, chunk)
		if err != nil {
			return err
		}
		misnamed = append(misnamed, more...)
		if !refused && len(misnamed) == 0 {
			break
		}
	}
	if len(misnamed) > 0 {
		f.onLoop(ctx, func() { f.listener.Misnamed(misnamed) })
	}
	return nil
}

// misnamedAmong returns the keys of a set that we still follow under these indices, and that the node places elsewhere.
func (f *follower) misnamedAmong(
	ctx context.Context, set *validatorSet, indices []duty.ValidatorIndex,
) (misnamed []tbls.PublicKey, _ error) {
	keys := make([]tbls.PublicKey, len(indices))
	for i, index := range indices {
		keys[i] = set.find(index).PublicKey
	}
	found, err := f.client.Validators(ctx, keys)
	if err != nil {
		return nil, err
	}
	followed := f.client.validators.Load()
	slot, _ := f.chain.SlotAt(f.now())
	for i, index := range indices {
		state, known := found[keys[i]]
		f.client.omissions.lookedUp(index, state.Status, f.chain.EpochOf(slot))
		if followed.find(index).PublicKey == keys[i] && (!known || state.Index != index) {
			misnamed = append(misnamed, keys[i])
		}
	}
	return misnamed, nil
}

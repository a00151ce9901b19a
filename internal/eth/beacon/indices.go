package beacon

import (
	"context"
	"errors"
	"maps"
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
// beside its index, so most indices are confirmed for nothing. Each other one is looked up again, once an epoch.
type doubts struct {
	raised chan struct{} // there is a new doubt

	mu      sync.Mutex
	indices map[tbls.PublicKey]duty.ValidatorIndex // replaced whole, and never changed
}

// hear takes the answer to a request for the attesters among a set of validators.
// Some nodes refuse the whole request if one index is unknown to them, so a refusal confirms no index.
func (d *doubts) hear(set *validatorSet, list dutyList, err error) {
	refused, answered := errors.AsType[*refusal](err)
	if err != nil && (!answered || refused.status == http.StatusServiceUnavailable) {
		return // the node is down or syncing, which says nothing of our indices
	}
	unlisted := maps.Clone(set.validators)
	for _, listed := range list.duties {
		delete(unlisted, listed.Validator)
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	indices := make(map[tbls.PublicKey]duty.ValidatorIndex, len(unlisted))
	for index, v := range unlisted {
		indices[v.PublicKey] = index
		before, doubted := d.indices[v.PublicKey]
		if !doubted || before != index {
			wait.Signal(d.raised)
		}
	}
	d.indices = indices
}

func (d *doubts) current() map[tbls.PublicKey]duty.ValidatorIndex {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.indices
}

// checkIndices looks the doubted validators up by their keys, and reports those that have another index or none.
func (f *follower) checkIndices(ctx context.Context) error {
	doubted := f.doubts.current()
	found, err := f.client.Validators(ctx, slices.Collect(maps.Keys(doubted)))
	if err != nil {
		return err
	}
	followed := f.client.validators.Load().validators
	var misnamed []tbls.PublicKey
	for key, index := range doubted {
		state, known := found[key]
		if followed[index].PublicKey == key && (!known || state.Index != index) {
			misnamed = append(misnamed, key)
		}
	}
	if len(misnamed) > 0 {
		f.onLoop(ctx, func() { f.listener.Misnamed(misnamed) })
	}
	return nil
}

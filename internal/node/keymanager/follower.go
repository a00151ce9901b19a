// Package keymanager keeps an operator's ledger in step with the chain. It finds the indices of new
// validators, erases shares whose heirs have taken over, and watches imported keys before they sign.
package keymanager

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// BeaconNode is what upkeep asks of a beacon node. A *beacon.Client is one.
type BeaconNode interface {
	CurrentSlot(context.Context) (beacon.Slots, error)
	Validators(context.Context, []tbls.PublicKey) (map[tbls.PublicKey]beacon.ValidatorState, error)
	Liveness(context.Context, duty.Epoch, []duty.ValidatorIndex) (map[duty.ValidatorIndex]bool, error)
}

// ChainFollower does the upkeep of one ledger. Its exported fields must be set.
type ChainFollower struct {
	ShareDB *sharedb.DB
	Node    BeaconNode
	Chain   *duty.Chain
	Now     func() time.Time
	Log     *slog.Logger
	Trouble func(error) // hears of a failure, which is tried again

	epoch        duty.Epoch              // of the last round
	asked        map[tbls.PublicKey]bool // looked up in that epoch
	observations map[tbls.PublicKey]observation
}

// Run does a round after each change of the ledger, and one in each slot while anything is left to wait for.
func (k *ChainFollower) Run(ctx context.Context, changed <-chan struct{}) {
	for {
		var again <-chan time.Time
		switch waiting, err := k.Round(ctx); {
		case ctx.Err() != nil:
			return
		case err != nil:
			k.Trouble(err)
			again = time.After(k.Chain.SlotLength / 4)
		case waiting:
			again = time.After(k.untilLull())
		}
		select {
		case <-again:
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

// untilLull returns the time until the next attestations are out of the way: to save a large ledger takes a while.
func (k *ChainFollower) untilLull() time.Duration {
	now := k.Now()
	slot, _ := k.Chain.SlotAt(now)
	if !now.Before(k.Chain.Due(slot)) {
		slot++
	}
	return min(k.Chain.Due(slot).Sub(now), k.Chain.SlotLength)
}

// Round does all that can be done now, and reports whether anything is left to wait for.
func (k *ChainFollower) Round(ctx context.Context) (waiting bool, err error) {
	slot, _ := k.Chain.SlotAt(k.Now())
	if epoch := k.Chain.EpochOf(slot); k.asked == nil || epoch != k.epoch {
		k.epoch, k.asked = epoch, map[tbls.PublicKey]bool{}
	}
	var unknown []tbls.PublicKey
	var outlived bool
	observations := map[tbls.PublicKey]observation{}
	for key, v := range k.ShareDB.Contents().Validators {
		watched := v.Held() && v.Doppelganger.State == sharedb.DoppelgangerChecking
		if watched {
			observations[key] = k.observations[key].continuedFor(v.Doppelganger)
		}
		unindexed := v.Held() && !v.Indexed
		if !k.asked[key] && (unindexed || watched && !observations[key].active) {
			unknown = append(unknown, key)
		}
		outlived = outlived || v.Outlived(k.epoch)
		waiting = waiting || watched || unindexed || len(v.Generations) > 1
	}
	k.observations = observations

	ctx, cancel := context.WithTimeout(ctx, 4*k.Chain.SlotLength)
	defer cancel()
	if outlived || len(observations) > 0 {
		// Our clock alone may be wrong. A share erased too soon is lost, and an epoch yet to come looks quiet.
		reached, err := k.Node.CurrentSlot(ctx)
		if err != nil || k.Chain.EpochOf(reached.Earliest) != k.epoch {
			return true, errors.Join(err, k.lookUp(ctx, unknown, false))
		}
	}
	if outlived {
		err = k.erase()
	}
	return waiting, errors.Join(err, k.lookUp(ctx, unknown, true), k.checkDoppelgangers(ctx))
}

func (k *ChainFollower) erase() error {
	err := k.ShareDB.Update(func(c *sharedb.Contents) bool {
		c.Erase(k.epoch)
		return true
	})
	if err == nil {
		k.Log.Info("erased the shares that new ones have replaced; destroy older backups of "+sharedb.File, "epoch", k.epoch)
	}
	return err
}

// lookUp stores the indices of keys. Only if the node is known to be in our epoch does it begin any observation.
func (k *ChainFollower) lookUp(ctx context.Context, keys []tbls.PublicKey, inStep bool) error {
	if len(keys) == 0 {
		return nil
	}
	found, err := k.Node.Validators(ctx, keys)
	if err != nil {
		return err
	}
	var clash error
	var added int
	err = k.ShareDB.Update(func(c *sharedb.Contents) bool {
		added, clash = assignIndices(c, found)
		return added > 0
	})
	if err != nil {
		return err
	}
	if added > 0 {
		k.Log.Info("the chain knows more of our validators", "count", added)
	}
	for _, key := range keys {
		seen, watched := k.observations[key]
		k.asked[key] = inStep || !watched
		if watched && inStep && found[key].Status.Active() {
			k.observations[key] = seen.begun(k.epoch)
		}
	}
	return clash
}

// assignIndices gives validators their indices, but never one that is taken.
func assignIndices(c *sharedb.Contents, found map[tbls.PublicKey]beacon.ValidatorState) (added int, clash error) {
	taken := map[duty.ValidatorIndex]bool{}
	for _, v := range c.Validators {
		if v.Indexed {
			taken[v.Index] = true
		}
	}
	for key, state := range found {
		switch v, ours := c.Validators[key]; {
		case !ours || v.Indexed:
		case taken[state.Index]:
			clash = fmt.Errorf("the beacon node gives index %d to two of our validators", state.Index)
		default:
			v.Index, v.Indexed = state.Index, true
			c.Validators[key], taken[v.Index], added = v, true, added+1
		}
	}
	return added, clash
}

package keymanager

import (
	"context"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// observation is what this process has seen of a watched key. It is not saved: a restart begins it anew.
type observation struct {
	of     sharedb.DoppelgangerCheck
	active bool       // a validator with no duties is quiet wherever its key runs, so until then no epoch counts
	from   duty.Epoch // the epochs from this one
	until  duty.Epoch // up to, but not including, this one were quiet
}

// continuedFor starts afresh if the key was imported again.
func (o observation) continuedFor(w sharedb.DoppelgangerCheck) observation {
	if o.of != w {
		return observation{of: w}
	}
	return o
}

// begun starts the count, now that the validator has duties.
func (o observation) begun(now duty.Epoch) observation {
	first := max(now, o.of.Epoch)
	return observation{o.of, true, first, first}
}

// quietIn takes one more quiet epoch. After one that we missed, the count starts again.
func (o observation) quietIn(epoch duty.Epoch) observation {
	if epoch > o.until {
		o.from = epoch
	}
	o.until = max(o.until, epoch+1)
	return o
}

// checkDoppelgangers asks about the epoch before this one, which is the last that is whole. It is asked
// in every slot, since votes reach the chain late.
func (k *ChainFollower) checkDoppelgangers(ctx context.Context) error {
	keys, last := map[duty.ValidatorIndex]tbls.PublicKey{}, max(k.epoch, 1)-1
	var indices []duty.ValidatorIndex
	validators := k.ShareDB.Contents().Validators
	for key, seen := range k.observations {
		if v := validators[key]; v.Indexed && seen.active && seen.from < k.epoch {
			keys[v.Index], indices = key, append(indices, v.Index)
		}
	}
	if len(indices) == 0 {
		return nil
	}
	live, err := k.Node.Liveness(ctx, last, indices)
	if err != nil {
		return err
	}
	verdicts := map[tbls.PublicKey]sharedb.DoppelgangerCheck{}
	for index, key := range keys {
		if live[index] {
			verdicts[key] = sharedb.DoppelgangerCheck{State: sharedb.DoppelgangerDetected, Epoch: last}
			continue
		}
		seen := k.observations[key].quietIn(last)
		k.observations[key] = seen
		if seen.until-seen.from >= sharedb.DoppelgangerEpochs {
			verdicts[key] = sharedb.DoppelgangerCheck{State: sharedb.DoppelgangerCleared}
		}
	}
	return k.saveVerdicts(verdicts)
}

func (k *ChainFollower) saveVerdicts(verdicts map[tbls.PublicKey]sharedb.DoppelgangerCheck) error {
	if len(verdicts) == 0 {
		return nil
	}
	err := k.ShareDB.Update(func(c *sharedb.Contents) bool {
		for key, verdict := range verdicts {
			if c.Validators[key].Doppelganger == k.observations[key].of { // else it was cleared or imported again meanwhile
				c.Change(key, func(v *sharedb.ValidatorShares) { v.Doppelganger = verdict })
			}
		}
		return true
	})
	if err != nil {
		return err
	}
	for key, verdict := range verdicts {
		if verdict.State == sharedb.DoppelgangerCleared {
			k.Log.Info("an imported key has been quiet on the chain, and may sign", "key", key)
		} else {
			k.Log.Error("AN IMPORTED KEY IS LIVE ELSEWHERE, so we will not sign with it: stop its old client, and have the pool import it again",
				"key", key, "epoch", verdict.Epoch)
		}
	}
	return nil
}

package keymanager

import (
	"context"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// observation is what this process has seen of one key during its doppelganger check. An epoch is quiet if the chain
// shows no activity of the validator in it. Observations are not saved, so a restart begins the count again.
type observation struct {
	of     sharedb.DoppelgangerCheck
	active bool       // the validator has duties; before that, every epoch is quiet even if the key runs elsewhere
	from   duty.Epoch // the first of the quiet epochs in a row
	until  duty.Epoch // the epoch after the last of them
}

// continuedFor keeps the observation if it belongs to this check. A key that was imported again has a new check, and starts afresh.
func (o observation) continuedFor(check sharedb.DoppelgangerCheck) observation {
	if o.of != check {
		return observation{of: check}
	}
	return o
}

// begun starts the count of quiet epochs, now that the validator has duties.
func (o observation) begun(now duty.Epoch) observation {
	first := max(now, o.of.Epoch)
	return observation{o.of, true, first, first}
}

// quietIn counts one more quiet epoch. If we did not observe the epoch before, the count starts again.
func (o observation) quietIn(epoch duty.Epoch) observation {
	if epoch > o.until {
		o.from = epoch
	}
	o.until = max(o.until, epoch+1)
	return o
}

// checkDoppelgangers is the doppelganger check. It asks the beacon node which imported validators were live in the
// previous epoch, the latest one that is complete. We do not sign with those keys yet, so a live validator must be
// running elsewhere, and is refused. A validator that is quiet for sharedb.DoppelgangerEpochs in a row is cleared to
// sign. The question is repeated in every slot, because votes can reach the chain late.
func (f *ChainFollower) checkDoppelgangers(ctx context.Context) error {
	keys, last := map[duty.ValidatorIndex]tbls.PublicKey{}, max(f.epoch, 1)-1
	var indices []duty.ValidatorIndex
	validators := f.ShareDB.Contents().Validators
	for key, seen := range f.observations {
		if v := validators[key]; v.Indexed && seen.active && seen.from < f.epoch {
			keys[v.Index], indices = key, append(indices, v.Index)
		}
	}
	if len(indices) == 0 {
		return nil
	}
	live, err := f.Node.Liveness(ctx, last, indices)
	if err != nil {
		return err
	}
	verdicts := map[tbls.PublicKey]sharedb.DoppelgangerCheck{}
	for index, key := range keys {
		if live[index] {
			verdicts[key] = sharedb.DoppelgangerCheck{State: sharedb.DoppelgangerDetected, Epoch: last}
			continue
		}
		seen := f.observations[key].quietIn(last)
		f.observations[key] = seen
		if seen.until-seen.from >= sharedb.DoppelgangerEpochs {
			verdicts[key] = sharedb.DoppelgangerCheck{State: sharedb.DoppelgangerCleared}
		}
	}
	return f.saveVerdicts(verdicts)
}

func (f *ChainFollower) saveVerdicts(verdicts map[tbls.PublicKey]sharedb.DoppelgangerCheck) error {
	if len(verdicts) == 0 {
		return nil
	}
	err := f.ShareDB.Update(func(c *sharedb.Contents) bool {
		for key, verdict := range verdicts {
			if c.Validators[key].Doppelganger == f.observations[key].of { // otherwise the key was cleared, or imported again, meanwhile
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
			f.Log.Info("an imported key has passed its doppelganger check, and may sign", "key", key)
		} else {
			f.Log.Error("DOPPELGANGER DETECTED: an imported key is signing elsewhere, so we will not sign with it: stop its old client, and have the pool import it again",
				"key", key, "epoch", verdict.Epoch)
		}
	}
	return nil
}

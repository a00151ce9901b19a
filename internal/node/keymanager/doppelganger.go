package keymanager

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// observation is what this process has seen of one key during its doppelganger check. An epoch is quiet if the chain
// shows no activity of the validator in it. Observations are not saved, so a restart begins the count again.
type observation struct {
	of     sharedb.DoppelgangerCheck
	active bool                // the validator has duties. With none, it is quiet wherever its key runs
	index  duty.ValidatorIndex // the one that is observed
	began  duty.Epoch          // the first epoch that was observed
	from   duty.Epoch          // the first of the quiet epochs in a row
	until  duty.Epoch          // the epoch after the last of them
	warned bool                // we have said that the check waits for a later import
}

// continuedFor keeps the observation if it belongs to the validator's present check and index.
// A key that was imported again has a new check, and starts afresh. So does a key whose index has turned out wrong.
func (o observation) continuedFor(v sharedb.ValidatorShares) observation {
	if o.of != v.Doppelganger || v.Indexed && v.Index != o.index {
		return observation{of: v.Doppelganger}
	}
	return o
}

// begun starts the count of quiet epochs, now that the validator has duties.
func (o observation) begun(now duty.Epoch, index duty.ValidatorIndex) observation {
	first := max(now, o.of.Epoch)
	return observation{of: o.of, active: true, index: index, began: first, from: first, until: first}
}

// mayBeOurOwn reports whether a vote may be our own committee's, from before we began to observe. That happens if the
// members are back from backups that were made during the check. A real doppelganger shows again in the next epoch.
func (o observation) mayBeOurOwn(liveIn duty.Epoch) bool {
	return liveIn == o.began && liveIn >= o.of.Epoch+sharedb.DoppelgangerEpochs
}

// movedTo carries the observation over to a check that was postponed, or is so no longer.
func (o observation) movedTo(check sharedb.DoppelgangerCheck) observation {
	o.of = check
	o.from, o.until = max(o.from, check.Epoch), max(o.until, check.Epoch)
	return o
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
	last := max(f.epoch, 1) - 1
	var keys []tbls.PublicKey
	var indices []duty.ValidatorIndex
	for key, seen := range f.observations {
		if seen.active && seen.from < f.epoch {
			keys = append(keys, key)
			indices = append(indices, seen.index)
		}
	}
	if len(indices) == 0 {
		return nil
	}
	if f.LogOf == nil || f.HeardIn == nil || f.DroppedImports == nil || f.CheckNoOtherPoolHas == nil {
		return errors.New("the doppelganger check cannot end, since it has no access to the pools' logs")
	}
	live, err := f.Node.Liveness(ctx, last, indices)
	if err != nil {
		// The node may have refused an index that is nobody's.
		_, lookUpErr := f.restartMisnamed(ctx, keys)
		return cmp.Or(err, lookUpErr)
	}
	verdicts := map[tbls.PublicKey]sharedb.DoppelgangerCheck{}
	var untold error
	for i, key := range keys {
		isLive, told := live[indices[i]]
		if !told {
			untold = f.whyUntold()
			continue
		}
		if seen := f.observations[key]; isLive && seen.mayBeOurOwn(last) {
			seen.from, seen.until = last+1, last+1
			f.observations[key] = seen
			continue
		}
		v := f.ShareDB.Contents().Validators[key]
		if isLive && v.MayBeLastVote(last) {
			verdicts[key] = sharedb.DoppelgangerCheck{State: sharedb.DoppelgangerChecking, Epoch: last + 1}
			continue
		}
		if isLive {
			verdicts[key] = v.Detection(last)
			continue
		}
		seen := f.observations[key].quietIn(last)
		f.observations[key] = seen
		if seen.until-seen.from >= sharedb.DoppelgangerEpochs && !f.isInOtherPool(key) && !f.awaitsLaterImport(key) {
			verdicts[key] = sharedb.PassedCheck()
		} else if v.CheckIsPostponed() {
			verdicts[key] = sharedb.DoppelgangerCheck{State: sharedb.DoppelgangerChecking, Epoch: v.Doppelganger.Epoch - 1}
		}
	}
	// A verdict is for good, so the index behind it is looked up again.
	misnamed, err := f.restartMisnamed(ctx, slices.Collect(maps.Keys(verdicts)))
	if err != nil {
		return err
	}
	for _, key := range misnamed {
		delete(verdicts, key)
	}
	return errors.Join(f.saveVerdicts(verdicts), untold)
}

// whyUntold explains why no node can call the previous epoch quiet. Early in an epoch that is no trouble yet.
func (f *ChainFollower) whyUntold() error {
	slot, _ := f.Chain.SlotAt(f.Now())
	if slot < (f.Chain.FirstSlot(f.epoch)+f.Chain.FirstSlot(f.epoch+1))/2 {
		return nil
	}
	return fmt.Errorf("the doppelganger check waits, since no beacon node that answers liveness requests has a block "+
		"of epoch %d: see that each has peers", f.epoch)
}

// awaitsLaterImport reports whether a key that has been quiet must still not be cleared, and says so once.
func (f *ChainFollower) awaitsLaterImport(key tbls.PublicKey) bool {
	v, known := f.ShareDB.Contents().Validators[key]
	if !known {
		return true
	}
	// An import that was interrupted may have reached only the witnesses. Their answers must come before we read the log.
	heard := f.HeardIn(v.Newest().Pool, f.epoch)
	log, ours := f.LogOf(v.Newest().Pool), v.Latest(0)
	// We may never have had what a takeover has dropped. Only the verdicts of f+1 members end the check then.
	if !mayLackHistory(log, f.DroppedImports, v) &&
		(ours == nil || !f.isFromBeforeTakeover(log, ours) || hasWordSinceTakeover(log, v, ours)) {
		// The answers take a moment, which is worth no warning.
		if seen := f.observations[key]; heard || seen.until-seen.from == sharedb.DoppelgangerEpochs {
			return !heard
		}
	}
	if seen := f.observations[key]; !seen.warned {
		seen.warned = true
		f.observations[key] = seen
		f.Log.Warn("an imported key waits, since its pool's log has a later import than ours, or a takeover may "+
			"have dropped one, or too few witnesses have shown us that log, or our copy is full: "+
			"see our status, and have the pool run `splitkey pool status`", "key", key)
	}
	return true
}

// isFromBeforeTakeover holds for a dropped import too, since that may come back without the fuller ones after it.
// A backup has no dropped entries, and the log cannot always tell what has come back. But our share says when it was dealt.
func (f *ChainFollower) isFromBeforeTakeover(log *poollog.State, ours *sharedb.CertifiedShare) bool {
	return ours.PredatesTakeover(log) || log.HasTakeoverAfter(ours.Ticket, ours.Digest()) ||
		poollog.IsAmong(f.DroppedImports(ours.Pool, ours.Ticket), ours.ImportName())
}

// restartMisnamed looks up keys that are under observation. If a key's index is not the observed one, we have observed
// another validator, and the key's check begins anew. restartMisnamed returns those keys.
func (f *ChainFollower) restartMisnamed(ctx context.Context, keys []tbls.PublicKey) ([]tbls.PublicKey, error) {
	if len(keys) == 0 {
		return nil, nil
	}
	found, err := f.Node.Validators(ctx, keys)
	if err != nil {
		return nil, err
	}
	var misnamed []tbls.PublicKey
	for _, key := range keys {
		seen := f.observations[key]
		state, known := found[key]
		if !known || state.Index != seen.index {
			misnamed = append(misnamed, key)
			delete(f.asked, key)
			f.observations[key] = observation{of: seen.of}
		}
	}
	return misnamed, nil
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
		switch verdict.State {
		case sharedb.DoppelgangerChecking:
			f.observations[key] = f.observations[key].movedTo(verdict)
		case sharedb.DoppelgangerCleared:
			f.Log.Info("an imported key has passed its doppelganger check, and may sign", "key", key)
		case sharedb.DoppelgangerDetected:
			f.Log.Error("DOPPELGANGER DETECTED: an imported key is signing elsewhere, so we will not sign with it: "+
				"stop its old client, and have the pool import it again",
				"key", key, "epoch", verdict.Epoch)
		}
	}
	return nil
}

package sharesync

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

// BeaconNode is what a ChainFollower asks of a beacon node. A *beacon.Client is one.
type BeaconNode interface {
	CurrentSlot(context.Context) (beacon.Slots, error)
	Validators(context.Context, []tbls.PublicKey) (map[tbls.PublicKey]beacon.ValidatorState, error)
}

// ShareDB is what a ChainFollower asks of a share database. A *sharedb.DB is one.
type ShareDB interface {
	Contents() *sharedb.Contents
	Update(func(*sharedb.Contents) bool) error
}

// Proofs is where a ChainFollower gets the new members' proofs. A *Syncer is one.
type Proofs interface {
	// Proved returns those sharings of which every member has proved its share in this epoch, and has just said that
	// it still holds that share. It returns none once the context has ended.
	Proved(context.Context, []*sharedb.CertifiedShare, duty.Epoch) []*sharedb.CertifiedShare
}

// Checks runs the doppelganger checks. A *doppelganger.Checker is one.
type Checks interface {
	// Poll is called only while the beacon node is in the epoch that it is given.
	Poll(ctx context.Context, startedIn, now duty.Epoch) error
}

// ChainFollower keeps one share database in step with the chain. It looks up the indices of new validators, erases
// shares that a later generation has replaced, and paces the doppelganger checks. Its exported fields must be set.
type ChainFollower struct {
	ShareDB ShareDB
	Node    BeaconNode
	Proofs  Proofs
	Checks  Checks // with none, no check ever passes
	Chain   *duty.Chain
	Now     func() time.Time
	Log     *slog.Logger
	Trouble func(error) // is told of each failed poll, which Run then repeats
	// LookedUp is told whether each look-up of indices has worked. It may be nil.
	LookedUp func(worked bool)

	epoch       duty.Epoch              // of the last poll
	startedIn   duty.Epoch              // of the earliest
	asked       map[tbls.PublicKey]bool // the validators that were looked up in that epoch
	askedAgain  map[tbls.PublicKey]bool // those of them whose index then turned out wrong
	unindexed   map[tbls.PublicKey]bool // the validators that had no index at the last poll
	stakeSought map[tbls.PublicKey]bool // the validators whose stake was sought in that epoch
}

// Run polls after each change of the share database. It also polls once in each slot while any validator waits for the chain.
func (f *ChainFollower) Run(ctx context.Context, changed <-chan struct{}) {
	for {
		var again <-chan time.Time
		switch waiting, err := f.Poll(ctx); {
		case ctx.Err() != nil:
			return
		case err != nil:
			f.Trouble(err)
			again = time.After(f.Chain.Span(duty.PollPause))
		case waiting:
			// To save a large share database any sooner could delay the attestations.
			again = time.After(f.Chain.UntilDue(f.Now(), 1))
		}
		select {
		case <-again:
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

// Poll does all the work that is possible now. It reports whether any validator still waits: for its index, for the end
// of its doppelganger check, for the erasure of an old share, or for its stake.
func (f *ChainFollower) Poll(ctx context.Context) (waiting bool, err error) {
	slot, _ := f.Chain.SlotAt(f.Now())
	if epoch := f.Chain.EpochOf(slot); f.asked == nil || epoch != f.epoch {
		if f.asked == nil || epoch < f.startedIn {
			f.startedIn = epoch
		}
		f.epoch = epoch
		f.asked = map[tbls.PublicKey]bool{}
		f.askedAgain = map[tbls.PublicKey]bool{}
		f.stakeSought = map[tbls.PublicKey]bool{}
	}
	var unknown []tbls.PublicKey
	wasUnindexed := f.unindexed
	f.unindexed = map[tbls.PublicKey]bool{}
	checking := false
	for key, v := range f.ShareDB.Contents().Validators.Scan {
		checking = checking || v.IsChecking()
		unindexed := v.Held() && !v.Indexed
		// An index that has turned out wrong is sought again at once. A key is asked for twice in an epoch at most,
		// or a node that contradicts itself would have us write the share database without pause.
		if unindexed && f.asked[key] && !wasUnindexed[key] && !f.askedAgain[key] {
			f.askedAgain[key] = true
			delete(f.asked, key)
		}
		if unindexed {
			f.unindexed[key] = true
		}
		if !f.asked[key] && unindexed {
			unknown = append(unknown, key)
		}
		waiting = waiting || checking || unindexed
	}
	var replaced []*sharedb.CertifiedShare // the sharings that have taken office, and replace a share of ours
	for _, newest := range f.ShareDB.Contents().Replaced() {
		waiting = true
		if newest.LowWatermark.Target <= f.epoch {
			replaced = append(replaced, newest)
		}
	}

	timed, cancel := context.WithTimeout(ctx, 4*f.Chain.SlotLength)
	defer cancel()
	if len(replaced) > 0 || checking {
		// Go on only if the beacon node is in the same epoch as our clock. A clock that runs ahead would erase a share
		// that is still needed, and would take a future epoch for a quiet one.
		reached, err := f.Node.CurrentSlot(timed)
		if err != nil || f.Chain.EpochOf(reached.Earliest) != f.epoch {
			return true, errors.Join(err, f.lookUp(timed, unknown))
		}
	}
	unstaked := stakesToSeek(f.ShareDB.Contents())
	waiting = waiting || len(unstaked) > 0
	// The erasure comes last: other operators can make it take seconds, and so outlast timed.
	err = errors.Join(f.lookUp(timed, unknown), f.seekStakes(timed, unstaked))
	if checking && f.Checks != nil {
		err = errors.Join(err, f.Checks.Poll(timed, f.startedIn, f.epoch))
	}
	// But nobody answers for an epoch that has ended, and to wait in vain would cost us the next epoch's first poll.
	inEpoch, stop := context.WithTimeout(ctx, f.Chain.Start(f.Chain.FirstSlot(f.epoch+1)).Sub(f.Now()))
	defer stop()
	return waiting, errors.Join(err, f.erase(f.Proofs.Proved(inEpoch, replaced, f.epoch)))
}

func (f *ChainFollower) erase(proved []*sharedb.CertifiedShare) error {
	if len(proved) == 0 {
		return nil
	}
	erased := 0
	err := f.ShareDB.Update(func(c *sharedb.Contents) bool {
		erased = c.Erase(proved)
		return erased > 0
	})
	if err == nil && erased > 0 {
		f.Log.Info("erased the shares that new ones have replaced; destroy older backups of "+sharedb.File,
			"validators", erased, "epoch", f.epoch)
	}
	return err
}

// lookUp asks the beacon node for the indices of keys, and stores them.
func (f *ChainFollower) lookUp(ctx context.Context, keys []tbls.PublicKey) error {
	if len(keys) == 0 {
		return nil
	}
	found, err := f.Node.Validators(ctx, keys)
	if f.LookedUp != nil {
		f.LookedUp(err == nil)
	}
	if err != nil {
		return err
	}
	var clash error
	var added int
	err = f.ShareDB.Update(func(c *sharedb.Contents) bool {
		added, clash = assignIndices(c, found)
		return added > 0
	})
	if err != nil {
		return err
	}
	if added > 0 {
		f.Log.Info("the chain knows more of our validators", "count", added)
	}
	for _, key := range keys {
		f.asked[key] = true
	}
	return clash
}

// assignIndices stores the indices that were found, in place of any earlier ones.
// It refuses an index that another of our validators has.
func assignIndices(c *sharedb.Contents, found map[tbls.PublicKey]beacon.ValidatorState) (added int, clash error) {
	taken := map[duty.ValidatorIndex]bool{}
	for _, v := range c.Validators.Scan {
		if v.Indexed {
			taken[v.Index] = true
		}
	}
	for key, state := range found {
		switch v, ours := c.Validators.Find(key); {
		case !ours || v.Indexed && v.Index == state.Index:
		case taken[state.Index]:
			clash = fmt.Errorf("the beacon node gives index %d to two of our validators", state.Index)
		default:
			v.Index = state.Index
			v.Indexed = true
			c.Validators.Set(key, v)
			taken[v.Index] = true
			added++
		}
	}
	return added, clash
}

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
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// BeaconNode is what a ChainFollower asks of a beacon node. A *beacon.Client is one.
type BeaconNode interface {
	CurrentSlot(context.Context) (beacon.Slots, error)
	Validators(context.Context, []tbls.PublicKey) (map[tbls.PublicKey]beacon.ValidatorState, error)
	// Liveness leaves out each validator of which the node cannot tell yet.
	Liveness(context.Context, duty.Epoch, []duty.ValidatorIndex) (map[duty.ValidatorIndex]bool, error)
}

// ShareDB is what a ChainFollower asks of a share database. A *sharedb.DB is one.
type ShareDB interface {
	Contents() *sharedb.Contents
	Update(func(*sharedb.Contents) bool) error
}

// Proofs is where a ChainFollower gets the new members' proofs. A *Manager is one.
type Proofs interface {
	// Proved returns those sharings of which every member has proved its share in this epoch, and has just said that
	// it still holds that share. It returns none once the context has ended.
	Proved(context.Context, []*sharedb.CertifiedShare, duty.Epoch) []*sharedb.CertifiedShare
}

// ChainFollower keeps one share database in step with the chain. It looks up the indices of new validators, erases
// shares that a later generation has replaced, and runs the doppelganger check. Its exported fields must be set.
type ChainFollower struct {
	ShareDB ShareDB
	Node    BeaconNode
	Proofs  Proofs
	// CheckNoOtherPoolHas is the Manager's.
	CheckNoOtherPoolHas func(pool manifest.Digest, key tbls.PublicKey) error
	LogOf               func(pool manifest.Digest) *poollog.State // as Config.HeardLog
	DroppedImports      DroppedImports
	Chain               *duty.Chain
	Now                 func() time.Time
	Log                 *slog.Logger
	Trouble             func(error) // is told of each failed poll, which Run then repeats
	// LookedUp is told whether each look-up of indices has worked. It may be nil.
	LookedUp func(worked bool)
	// HeardIn reports whether a pool's witnesses have answered in this epoch, and has them asked if not. It must not wait.
	HeardIn func(pool manifest.Digest, now duty.Epoch) bool

	epoch        duty.Epoch              // of the last poll
	asked        map[tbls.PublicKey]bool // the validators that were looked up in that epoch
	askedAgain   map[tbls.PublicKey]bool // those of them whose index then turned out wrong
	unindexed    map[tbls.PublicKey]bool // the validators that had no index at the last poll
	stakeSought  map[tbls.PublicKey]bool // the validators whose stake was sought in that epoch
	observations map[tbls.PublicKey]observation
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
			again = time.After(f.untilAttestationsDue())
		}
		select {
		case <-again:
		case <-changed:
		case <-ctx.Done():
			return
		}
	}
}

// untilAttestationsDue returns the time until the next deadline for attestations. A poll waits until then, because saving
// a large share database any sooner could delay those attestations.
func (f *ChainFollower) untilAttestationsDue() time.Duration {
	now := f.Now()
	slot, _ := f.Chain.SlotAt(now)
	if !now.Before(f.Chain.Due(slot)) {
		slot++
	}
	return min(f.Chain.Due(slot).Sub(now), f.Chain.SlotLength)
}

// Poll does all the work that is possible now. It reports whether any validator still waits: for its index, for the end
// of its doppelganger check, for the erasure of an old share, or for its stake.
func (f *ChainFollower) Poll(ctx context.Context) (waiting bool, err error) {
	slot, _ := f.Chain.SlotAt(f.Now())
	if epoch := f.Chain.EpochOf(slot); f.asked == nil || epoch != f.epoch {
		f.epoch = epoch
		f.asked = map[tbls.PublicKey]bool{}
		f.askedAgain = map[tbls.PublicKey]bool{}
		f.stakeSought = map[tbls.PublicKey]bool{}
	}
	var unknown []tbls.PublicKey
	wasUnindexed := f.unindexed
	f.unindexed = map[tbls.PublicKey]bool{}
	observations := map[tbls.PublicKey]observation{}
	for key, v := range f.ShareDB.Contents().Validators {
		checking := v.Held() && v.Doppelganger.State == sharedb.DoppelgangerChecking
		if checking {
			observations[key] = f.observations[key].continuedFor(v)
		}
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
		if !f.asked[key] && (unindexed || checking && !observations[key].active) {
			unknown = append(unknown, key)
		}
		waiting = waiting || checking || unindexed
	}
	f.observations = observations
	var replaced []*sharedb.CertifiedShare // the sharings that have taken office, and replace a share of ours
	for _, newest := range f.ShareDB.Contents().Replaced() {
		waiting = true
		if newest.LowWatermark.Target <= f.epoch {
			replaced = append(replaced, newest)
		}
	}

	timed, cancel := context.WithTimeout(ctx, 4*f.Chain.SlotLength)
	defer cancel()
	if len(replaced) > 0 || len(observations) > 0 {
		// Go on only if the beacon node is in the same epoch as our clock. A clock that runs ahead would erase a share
		// that is still needed, and would take a future epoch for a quiet one.
		reached, err := f.Node.CurrentSlot(timed)
		if err != nil || f.Chain.EpochOf(reached.Earliest) != f.epoch {
			return true, errors.Join(err, f.lookUp(timed, unknown, false))
		}
	}
	unstaked := stakesToSeek(f.ShareDB.Contents())
	waiting = waiting || len(unstaked) > 0
	// The erasure comes last: other operators can make it take seconds, and so outlast timed.
	err = errors.Join(f.lookUp(timed, unknown, true), f.checkDoppelgangers(timed), f.seekStakes(timed, unstaked))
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

// lookUp asks the beacon node for the indices of keys, and stores them. It also begins the observation of each key under
// a doppelganger check that has become active, but only if inStep says that the node is in our epoch.
func (f *ChainFollower) lookUp(ctx context.Context, keys []tbls.PublicKey, inStep bool) error {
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
		seen, checking := f.observations[key]
		f.asked[key] = inStep || !checking
		// The index is not stored if another of our validators has it, and that one must not be observed.
		v := f.ShareDB.Contents().Validators[key]
		stored := v.Indexed && v.Index == found[key].Index
		if checking && inStep && stored && found[key].Status.Active() {
			f.observations[key] = seen.begun(f.epoch, found[key].Index)
		}
	}
	return clash
}

// assignIndices stores the indices that were found, in place of any earlier ones.
// It refuses an index that another of our validators has.
func assignIndices(c *sharedb.Contents, found map[tbls.PublicKey]beacon.ValidatorState) (added int, clash error) {
	taken := map[duty.ValidatorIndex]bool{}
	for _, v := range c.Validators {
		if v.Indexed {
			taken[v.Index] = true
		}
	}
	for key, state := range found {
		switch v, ours := c.Validators[key]; {
		case !ours || v.Indexed && v.Index == state.Index:
		case taken[state.Index]:
			clash = fmt.Errorf("the beacon node gives index %d to two of our validators", state.Index)
		default:
			v.Index = state.Index
			v.Indexed = true
			c.Validators[key] = v
			taken[v.Index] = true
			added++
		}
	}
	return added, clash
}

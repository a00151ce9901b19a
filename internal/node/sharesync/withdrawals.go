package sharesync

import (
	"context"
	"log/slog"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// WithdrawalFollower frees the seat of each validator that the chain has paid out, however that validator has left.
// It erases the shares once the pool's guardian has freed the validator too. Its fields must be set.
type WithdrawalFollower struct {
	ShareDB ShareDB
	// Withdrawn returns those keys whose withdrawal all of our beacon nodes have finalised.
	Withdrawn func(context.Context, []tbls.PublicKey) ([]tbls.PublicKey, error)
	// LogOf returns a pool's final state, or nil.
	LogOf func(pool manifest.Digest) *poolstate.State
	Chain *duty.Chain
	Now   func() time.Time
	Log   *slog.Logger
}

// Run polls once in each epoch, when the attestations of its middle slot are due. No duty waits for a poll, so a
// failure is logged only when it is new.
func (f *WithdrawalFollower) Run(ctx context.Context) {
	failing := false
	for {
		wait.Sleep(ctx, f.untilNextPoll())
		if ctx.Err() != nil {
			return
		}
		err := f.Poll(ctx)
		if err != nil && !failing && ctx.Err() == nil {
			f.Log.Info("we cannot tell which validators are paid out, so no seat is freed for now", "error", err)
		}
		failing = err != nil
	}
}

func (f *WithdrawalFollower) untilNextPoll() time.Duration {
	now := f.Now()
	slot, _ := f.Chain.SlotAt(now)
	perEpoch := duty.Slot(f.Chain.SlotsPerEpoch)
	middle := f.Chain.FirstSlot(f.Chain.EpochOf(slot)) + perEpoch/2
	if !now.Before(f.Chain.Due(middle)) {
		middle += perEpoch
	}
	return min(f.Chain.Due(middle).Sub(now), time.Duration(perEpoch)*f.Chain.SlotLength)
}

// Poll asks the beacon nodes about every key, and acts only on that fresh answer.
func (f *WithdrawalFollower) Poll(ctx context.Context) error {
	keys := f.ShareDB.Contents().Keys()
	if len(keys) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, 4*f.Chain.SlotLength)
	defer cancel()
	paidOut, err := f.Withdrawn(ctx, keys)
	if err != nil {
		return err
	}
	withdrawn := make(map[tbls.PublicKey]bool, len(keys))
	for _, key := range keys {
		withdrawn[key] = false
	}
	for _, key := range paidOut {
		withdrawn[key] = true
	}
	erased := 0
	err = f.ShareDB.Update(func(c *sharedb.Contents) bool {
		noted := c.NoteWithdrawals(withdrawn)
		erased = c.EraseFreed(withdrawn, f.LogOf)
		return noted || erased > 0
	})
	if err == nil && erased > 0 {
		f.Log.Info("erased the shares of validators that the chain has paid out, and their pool has freed",
			"validators", erased)
	}
	return err
}

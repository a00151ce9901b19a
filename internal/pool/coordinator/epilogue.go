package coordinator

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/pool/migration"
)

// mostInEpilogue is how many operators an epilogue names. One that answers is enough.
const mostInEpilogue = 16

// epilogue returns the call that puts the old log's epilogue on the lane. The dead end may be nil.
func (c *command) epilogue(sealer ed25519.PrivateKey, deadEnd *poollog.Decided) (anchor.Call, error) {
	state := c.State()
	named := filter(c.Operators(), func(r manifest.OperatorRecord) bool {
		return state.Admitted(r.ID) && (state.Arrival(r.ID) > 0 || r.MovedAt > 0) // the definition has the others
	})
	slices.SortStableFunc(named, func(a, b manifest.OperatorRecord) int { return state.Arrival(b.ID) - state.Arrival(a.ID) })
	epilogue := &poollog.Epilogue{Operators: named[:min(len(named), mostInEpilogue)], DeadEnd: deadEnd}
	record, err := state.Lane.Write(sealer, poollog.EpilogueFormat.Encode(epilogue))
	return record.Call(), err
}

// foreseeEpilogue has the opening's quote cover the epilogue too.
func (c *command) foreseeEpilogue(deadEnd *poollog.Decided) error {
	standIn, err := c.epilogue(manifest.ReaderKey(c.State().Pool), deadEnd)
	c.sender.Foresee(standIn)
	return err
}

// finishMigration adds the epilogue to a lane that is open, unless it has one that says as much, and waits for finality.
// It then claims the imported keys. Both are left to the folder that has the hot key.
func (c *command) finishMigration(deadEnd *poollog.Decided) error {
	if c.CheckHotKey() != nil {
		return c.settle()
	}
	scout, err := c.log.Scout(c.ctx)
	if err != nil {
		return err
	}
	if scout.Lacks(deadEnd) {
		call, err := c.epilogue(c.folder.HotKey(), deadEnd)
		if err == nil {
			err = c.sender.Transact(c.ctx, "old log's epilogue", call)
		}
		if err != nil {
			return err
		}
	}
	if err := c.settle(); err != nil {
		return err
	}
	if scout, err := c.log.Scout(c.ctx); err != nil || scout.Lacks(deadEnd) {
		return cmp.Or(err, errors.New("the pool is migrated, but the chain lacks the old log's epilogue: run this command again"))
	}
	return c.claimOldImports()
}

// HasDeadEnd reports whether a migrated pool's lane is known to have what stops a disk image that runs v0.2.0.
func (p *Pool) HasDeadEnd(ctx context.Context) bool {
	scout, err := p.log.Scout(ctx)
	return err == nil && scout.DeadEnd != nil
}

// signedDeadEnd returns the old log's dead end, with the signatures of the guardian's keys that are at hand, or nil.
func (c *command) signedDeadEnd(old *migration.OldLog) *poollog.Decided {
	deadEnd := old.DeadEnd()
	for i := 0; deadEnd != nil && i < len(c.guardians); i++ {
		deadEnd.Mandate.Sign(c.guardians[i])
	}
	return deadEnd
}

// offerOldLog helps the operators of a migrated pool that have all lost the old log. They cannot tell the hot key then.
func (c *command) offerOldLog() error {
	entries, err := c.log.OldLog()
	if err != nil || len(entries) == 0 {
		return err
	}
	caller := c.readerOf(nil)
	maps.DeleteFunc(caller.Operators, func(id cluster.OperatorID, _ manifest.OperatorRecord) bool {
		return !c.State().Serving(id) || c.silent[id] != nil
	})
	migration.Offer(c.ctx, caller, entries)
	return c.ctx.Err()
}

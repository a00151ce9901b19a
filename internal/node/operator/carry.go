package operator

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/node/monitor"
)

// carryPause is how often we look for a final opening, while some share awaits one.
const carryPause = time.Second

// carryShares brings into service the shares of old logs that their pools' final openings keep, and reports whether any
// share still awaits its opening. A stopped pool counts too, since its duties go on.
func (o *operator) carryShares() (awaits bool) {
	pools := o.shareDB.Contents().AwaitedOpenings()
	for pool := range pools {
		final := o.logs.FinalOfAny(pool)
		if final == nil || !o.shareDB.Contents().WouldCarry(final) {
			continue
		}
		if err := o.shareDB.Update(func(c *sharedb.Contents) bool { return c.Carry(final) }); err != nil {
			o.log.Error("a pool's migration is not in force here yet; we try again", "pool", final.Definition.Name, "error", err)
		}
	}
	return len(pools) > 0
}

func (o *operator) awaitOpenings(ctx context.Context) {
	for o.carryShares() && wait.Sleep(ctx, carryPause) {
	}
}

func (o *operator) unmigratedPools(count sharedb.Count) (pools []monitor.Unmigrated) {
	if count.AwaitMigration == 0 {
		return nil
	}
	c := o.shareDB.Contents()
	for id, validators := range c.Uncarried() {
		pool := monitor.Unmigrated{Pool: id.String(), Validators: validators}
		if final := o.logs.FinalOfAny(id); final != nil {
			pool.Pool, pool.LeftOut = final.Definition.Name, final.Opened && !final.Damaged() && !c.WouldCarry(final)
		}
		pools = append(pools, pool)
	}
	slices.SortFunc(pools, func(a, b monitor.Unmigrated) int { return cmp.Compare(a.Pool, b.Pool) })
	return pools
}

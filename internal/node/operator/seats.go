package operator

import (
	"context"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/node/doppelganger"
	"github.com/splitkey/splitkey/internal/node/driver"
	"github.com/splitkey/splitkey/internal/node/sharesync"
)

// followShareDB keeps the links in step with the share database, whether or not the engine runs.
// It also tells the driver and the key manager's upkeep of each change.
func (o *operator) followShareDB(ctx context.Context) {
	for wait.ForSignal(ctx, o.shareDB.Changed()) {
		o.peerList.mu.Lock()
		o.peerList.load(o.shareDB.Contents(), o.addresses)
		o.relink()
		o.peerList.mu.Unlock()
		o.platform.Post(o.driver.Reseat)
		wait.Signal(o.upkeep)
		o.doubtFitness()
	}
}

// onChain gives the chain its configured deadlines, and starts the work that needs the chain.
func (o *operator) onChain(chain *duty.Chain) error {
	if err := o.config.SetDeadlines(chain); err != nil {
		return err
	}
	o.node.UseHeldIzarKeys(func(key tbls.PublicKey) *xmss.PublicKey { return o.shareDB.Contents().IzarKey(key).Key() })
	checks := &doppelganger.Checker{
		ShareDB: o.shareDB,
		Node:    o.node,
		Peers:   &o.keyManager.Syncer().Sightings,
		Gaps:    &o.keyManager.Syncer().Gaps,
		MayPass: doppelganger.ByLogs(o.keyManager.Env),
		Chain:   chain,
		Now:     o.seams.Now,
		Log:     o.log.Logger,
	}
	follower := &sharesync.ChainFollower{
		ShareDB:  o.shareDB,
		Node:     o.node,
		Proofs:   o.keyManager.Syncer(),
		Checks:   checks,
		Chain:    chain,
		Now:      o.seams.Now,
		Log:      o.log.Logger,
		Trouble:  o.driver.Trouble,
		LookedUp: func(worked bool) { o.lookUpFails.Store(!worked) },
	}
	o.platform.Go(driver.Forever, func(ctx context.Context) { follower.Run(ctx, o.upkeep) }, nil)
	reviewer := &doppelganger.Reviewer{Env: o.keyManager.Env, Node: o.node, Peers: checks.Peers}
	o.platform.Go(driver.Forever, reviewer.Run, nil)
	withdrawals := &sharesync.WithdrawalFollower{
		ShareDB:   o.shareDB,
		Withdrawn: o.node.Withdrawn,
		LogOf:     o.keyManager.Logs.Final,
		Chain:     chain,
		Now:       o.seams.Now,
		Log:       o.log.Logger,
	}
	o.platform.Go(driver.Forever, withdrawals.Run, nil)
	o.platform.Go(driver.Forever, func(ctx context.Context) { o.judgeByChain(ctx, chain) }, nil)
	return nil
}

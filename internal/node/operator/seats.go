package operator

import (
	"context"

	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/node/keymanager"
)

// followShareDB keeps the links in step with the share database, whether or not the engine runs.
// It also tells the driver of each change.
func (o *operator) followShareDB(ctx context.Context) {
	for wait.ForSignal(ctx, o.shareDB.Changed()) {
		o.peerList.mu.Lock()
		o.peerList.load(o.shareDB.Contents())
		o.relink()
		o.peerList.mu.Unlock()
		wait.Signal(o.reseat)
	}
}

// takeSeats returns the validators and shares that the share database lets us sign with now.
// It also has the beacon client follow every validator whose duties may become ours.
func (o *operator) takeSeats() (*cluster.Cluster, slashing.Shares) {
	contents := o.shareDB.Contents()
	var followed []beacon.FollowedValidator
	for key, v := range contents.Validators {
		if v.Indexed && v.Held() {
			followed = append(followed, beacon.FollowedValidator{Index: v.Index, PublicKey: key, FeeRecipient: v.Newest().FeeRecipient})
		}
	}
	o.node.SetValidators(followed)
	inService, shares, err := contents.InService()
	if err != nil {
		o.log.Error("some validators are left out; tell their pool", "error", err)
	}
	o.inService.Store(inService)
	return inService, shares
}

// keepSeats hands each change of the share database to the signer, the engine and the chain follower.
func (d *driver) keepSeats(ctx context.Context, s *slashing.Signer) {
	follower := &keymanager.ChainFollower{ShareDB: d.shareDB, Node: d.node, Chain: d.chain, Now: d.seams.Now, Log: d.log, Trouble: d.Trouble}
	changed := make(chan struct{}, 1)
	d.workers.Go(func() { follower.Run(ctx, changed) })
	for wait.ForSignal(ctx, d.reseat) {
		inService, shares := d.takeSeats()
		s.Reseat(inService, shares)
		d.post(engine.Reseat{Cluster: inService})
		wait.Signal(changed)
	}
}

package operator

import (
	"context"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/node/latenode"
)

// newCourier does without openedLinks, for which the engine's loop must not wait.
func (o *operator) newCourier(ctx context.Context) *latenode.Courier {
	return latenode.New(ctx, latenode.Config{
		Node: o.node,
		Knows: func(peer cluster.OperatorID) bool {
			return o.opened.Load() && o.links.Knows(p2p.ID(peer), latenode.Tag)
		},
		Send: func(to cluster.OperatorID, frame []byte) {
			if o.opened.Load() {
				o.links.Send(p2p.ID(to), frame)
			}
		},
		Log: o.log.Logger,
	})
}

package operator

import (
	"context"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/node/tracker"
)

// askMissedPeers asks each peer that has a link, and was absent in its last attestation with us, whether it hears us.
// If its frames go nowhere, that is how it finds out. It also keeps the peers told of whether they can count on us.
func (o *operator) askMissedPeers(ctx context.Context) {
	isLinked := func(peer cluster.OperatorID) bool { return o.links.VersionOf(p2p.ID(peer)) > 0 }
	for wait.Sleep(ctx, o.config.pace()) {
		var missed []cluster.OperatorID
		for peer, seen := range o.driver.Outcomes().Peers(nil) {
			if seen.Conduct == tracker.Absent && isLinked(peer) {
				missed = append(missed, peer)
			}
		}
		o.profiles.SetFitness(o.Observe().Fitness())
		o.profiles.Ask(missed)
		o.profiles.Recheck(isLinked)
	}
}

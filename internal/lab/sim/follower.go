package sim

import (
	"context"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// followChain has the key manager's own ChainFollower look up new validators and erase replaced shares.
func (p *process) followChain() {
	if p.handover == nil || p.view().Down() {
		return
	}
	if _, err := p.follower.Poll(context.Background()); err != nil {
		panic(err) // neither followedNode nor a simulated vault fails
	}
}

// everyProof is a sharesync.Proofs. In the simulation every new member holds its share from the beginning.
type everyProof struct{}

func (everyProof) Proved(
	_ context.Context, sharings []*sharedb.CertifiedShare, _ duty.Epoch,
) []*sharedb.CertifiedShare {
	return sharings
}

// followedNode is a sharesync.BeaconNode that answers at once, and truly.
type followedNode struct{ p *process }

func (n followedNode) CurrentSlot(context.Context) (beacon.Slots, error) {
	return beacon.Slots{Earliest: n.p.trueSlot(), Latest: n.p.trueSlot()}, nil
}

func (n followedNode) Validators(context.Context, []tbls.PublicKey) (map[tbls.PublicKey]beacon.ValidatorState, error) {
	states := map[tbls.PublicKey]beacon.ValidatorState{}
	for _, v := range n.p.keys.Cluster.Validators() {
		states[v.PublicKey] = beacon.ValidatorState{Index: v.Index}
	}
	return states, nil
}

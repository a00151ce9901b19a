package sharedb

import (
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/lab/allocation"
)

// Follow does this for each seat, while no other pool can change the vault.
func TestChoosingASeatsPoliciesGoesThroughFewOfThem(t *testing.T) {
	log := &poolstate.State{}
	for epoch := range duty.Epoch(20_000) {
		log.Policies = append(log.Policies, mandate.PoolPolicy{From: epoch, Policy: manifest.Policy{GasLimit: uint64(epoch)}})
	}
	var kept []duty.PolicyChange
	took := allocation.Of(func() { kept = policiesOf(log, manifest.Digest{}, Present{Epoch: 700, Known: true}, nil) })
	if took > 200<<10 || len(kept) != mostPolicies || kept[0].From != 0 || kept[1].Policy.GasLimit != 700 {
		t.Errorf("it took %d bytes to choose %v", took, kept)
	}
}

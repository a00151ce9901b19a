package proposal

import (
	"testing"

	"github.com/attestantio/go-eth2-client/spec/gloas"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/instance"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

func TestAMemberObjectsToABidThatStraysFromTheGasTarget(t *testing.T) {
	const target = 60_000_000
	chain := &duty.Chain{SlotsPerEpoch: 8}
	chain.SetForks([]duty.Fork{{Name: duty.Gloas}})
	committee := &cluster.Committee{Members: []cluster.OperatorID{1, 2, 3, 4}}
	for name, c := range map[string]struct {
		own, proposed  uint64
		stuck, objects bool
	}{
		"as ours, on the way to the target": {50_000_000, 50_000_000, false, false},
		"nearer than ours":                  {50_000_000, 50_040_000, false, false},
		"a step down":                       {50_040_000, 49_960_000, false, true},
		"a step over the target":            {target, target + 50_000, false, true},
		"a step down, with no other block":  {50_040_000, 49_960_000, true, false},
	} {
		own := blockWith(t, gloas.ExecutionPayloadBid{BuilderIndex: duty.SelfBuild, GasLimit: c.own})
		outline := blockWith(t, gloas.ExecutionPayloadBid{Value: 40, GasLimit: c.proposed}).Outline().(*duty.BidOutline)
		p := newAppraiser(&instance.Instance{Stepper: &instance.Stepper{Chain: chain}, Committee: committee}, "", 0)
		p.gasTarget = target
		p.known = knowledge{own: own, waitOver: true, stuck: c.stuck}
		p.flaws[string(outline.Bytes())] = nil // the chain would take the bid
		if why, _ := p.objection(outline); (why != nil) != c.objects {
			t.Errorf("%s: the objection is %v", name, why)
		}
	}
}

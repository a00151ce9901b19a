package tracker

import (
	"testing"

	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

func TestAMissForWantOfALeafOrAKeyBlamesNobody(t *testing.T) {
	_, spent := txmss.Layout{Leaves: 16}.AttestationLeaf(100)
	for _, c := range []struct {
		failure engine.Failure
		want    Reason
	}{
		{engine.Failure{Refusal: slashing.ErrNoLeaf}, NoLeaf},
		{engine.Failure{Refusal: slashing.ErrNoIzarKey}, NoIzarKey},
		{engine.Failure{Beacon: slashing.ErrNoIzarKey}, NoIzarKey},
		{engine.Failure{Refusal: spent}, NoIzarKey},
	} {
		trace := &engine.TaskTrace{Round: 1, Members: []engine.MemberTrace{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}}}
		_, miss := New(1, chain).Settle([]engine.DutyTrace{{Duty: duty.Duty{Kind: duty.KindProposal}, Trace: trace, Failure: &c.failure}})
		if miss.Reason != c.want || len(miss.Culprits(Absent)) > 0 {
			t.Errorf("%+v gives %s, with %v absent", c.failure, miss.Reason, miss.Culprits(Absent))
		}
	}
}

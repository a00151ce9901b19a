package engine_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
)

// A member whose policy names Fulu's gas limit signs as a release with no gas schedule does: at once, and nothing else.
func TestMembersWithAndWithoutAGasScheduleSignTheSamePreferences(t *testing.T) {
	t.Parallel()
	const scheduled = 200_000_000
	for _, test := range []struct {
		old, dead int
		lag       time.Duration // of the old members
		want      uint64
	}{
		{0, 0, 0, scheduled}, {0, 1, 0, scheduled},
		{1, 0, 0, duty.FuluGasLimit}, {1, 1, 0, duty.FuluGasLimit}, {2, 0, 0, duty.FuluGasLimit}, {2, 1, 0, duty.FuluGasLimit},
		{1, 1, 2 * time.Second, duty.FuluGasLimit}, {2, 0, 2 * time.Second, duty.FuluGasLimit},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			g := newGloasNetwork(t, 4, firstSlot, duty.PolicyChange{})
			g.runTo(firstSlot-2, 0)
			g.policies = []duty.PolicyChange{{Policy: duty.Policy{GasLimit: duty.FuluGasLimit}}}
			for id := range cluster.OperatorID(test.old) {
				g.start(id+1, memdisk.New()).lag = test.lag
			}
			if test.dead > 0 {
				g.kill(4)
			}
			g.runTo(firstSlot+1, 0)
			g.owe(duty.Duty{Kind: duty.KindProposal, Slot: firstSlot + 3})
			g.runTo(firstSlot+3, -step)
			told := g.submissionsOf(duty.KindProposerPreferences, firstSlot+2)
			if len(told) != 4-test.dead {
				t.Errorf("%d members told their nodes", len(told))
			}
			for _, one := range told {
				if target := one.Message.(duty.ProposerPreferences).GasTarget; target != test.want {
					t.Errorf("member %d told its node of %d gas", one.by, target)
				}
			}
		})
	}
}

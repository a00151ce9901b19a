package engine_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/core/agreement"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

// Each node has other votes, and takes all the time that a check gets. One member is dead, and leads in each place once.
func TestSlowChecksCostNoSum(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for _, lag := range []time.Duration{step, 100 * time.Millisecond, 140 * time.Millisecond, 200 * time.Millisecond} {
		t.Run(fmt.Sprint(lag), func(t *testing.T) {
			b := newBusyNetwork(t, committeeLength)
			b.sums = func(id cluster.OperatorID) byte { return byte(id) }
			for _, m := range b.members {
				m.lag = lag
			}
			b.kill(1)
			b.intercept = func(m *member, action engine.Action) bool {
				check, checks := action.(agreement.CheckSum)
				if !checks {
					return b.serve(m, action)
				}
				at := b.now.Add(check.Limit.Truncate(step) + step)
				b.delayed[at] = append(b.delayed[at], func() { b.post(m.Self, agreement.SumChecked{CheckSum: check}) })
				return true
			}
			for s := duty.Slot(firstSlot); s < firstSlot+4; s++ {
				b.expectDone(duty.KindAggregate, s, 1, 8, 12)
				b.expectDone(duty.KindContribution, s, duty.SyncSubnets, 8, 12)
				t.Log(b.done[kindAndSlot{duty.KindAggregate, s}])
			}
		})
	}
}

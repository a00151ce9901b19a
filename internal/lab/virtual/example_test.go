package virtual_test

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/audit"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// The tests of this file show how to write each kind of test.

func TestACalmNetworkLandsEveryDuty(t *testing.T) {
	tier.Quick(t)
	t.Parallel()
	virtual.Run(t, virtual.Options{}, func(n *virtual.Network) {
		n.ExpectAllLanded(0, 64)
	})
}

func TestAMemberWithAnOldStoreCatchesUp(t *testing.T) {
	tier.Quick(t)
	t.Parallel()
	virtual.Run(t, virtual.Options{}, func(n *virtual.Network) {
		restored := n.Operator(1)
		n.RunTo(8)
		backup := restored.BackUp()
		n.RunTo(40.5)
		restored.Kill()
		restored.RestoreStore(backup)
		restored.Start()

		n.RunTo(43.9)
		n.Operator(2).Stop() // from here on, every signature needs the restored member
		n.ExpectAllLanded(0, 64)
	})
}

func TestTwoClocksThatAreAMinuteAheadStopACommitteeOfFour(t *testing.T) {
	tier.Quick(t)
	t.Parallel()
	virtual.Run(t, virtual.Options{}, func(n *virtual.Network) {
		n.RunTo(31.9)
		for _, o := range n.Operators(1, 2) {
			o.SetClock(time.Minute)
		}
		n.ExpectNoneLanded(32, 64)
	})
}

func TestAnOperatorRefusesANodeOfAnotherNetwork(t *testing.T) {
	tier.Quick(t)
	t.Parallel()
	otherNetwork := virtual.Edit("/beacon/genesis", func(answer virtual.Object) {
		answer["data"].(virtual.Object)["genesis_validators_root"] = "0x" + strings.Repeat("ab", 32)
	})
	options := virtual.Options{Scenario: "slots: 8", Allow: []audit.Rule{audit.Crash}}
	virtual.Run(t, options, func(n *virtual.Network) {
		o := n.Operator(1)
		o.Nodes[0].Use(otherNetwork)
		o.Restart(time.Second)
		n.RunTo(1)
		if o.Err() == nil {
			n.T.Error("the operator runs on a node of another network")
		}
	})
}

func TestASpareNodeTakesOver(t *testing.T) {
	tier.Quick(t)
	t.Parallel()
	virtual.Run(t, virtual.Options{Nodes: 2}, func(n *virtual.Network) {
		n.RunTo(10.5)
		for _, o := range n.Operators() {
			o.Nodes[0].Stop()
		}
		n.ExpectAllLanded(0, 64)
	})
}

func TestThePoolReplacesADeadOperator(t *testing.T) {
	tier.Quick(t)
	t.Parallel()
	options := virtual.Options{
		Scenario: `
operators: 5
slots_per_epoch: 4
events:
  - {at: 2, who: {ids: [4]}, do: kill}`,
		Committee: []uint32{1, 2, 3, 4},
	}
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(10)
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			return p.Replace(ctx, 4, 5)
		})
		runEpochs(n, 1)
		n.Operator(1).Kill() // from here on, every signature needs the newcomer
		n.ExpectAllLanded(34, 64)
	})
}

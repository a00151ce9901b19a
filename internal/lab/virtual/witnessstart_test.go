package virtual_test

import (
	"context"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// No command runs between the restart and the death, so the witnesses must have heard each other by themselves.
func TestAWitnessThatDiesAfterTheOthersRestartBlocksNoChange(t *testing.T) {
	t.Parallel()
	virtual.Run(t, virtual.Options{Scenario: "slots: 12"}, func(n *virtual.Network) {
		n.RunTo(2)
		n.StopAndStart(time.Second, n.Operators(1, 2, 3, 4)...)
		n.RunFor(10 * time.Second)
		n.Operator(4).Kill()
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			return nil, p.SetDelay(ctx, p.State().Delay+time.Second)
		})
	})
}

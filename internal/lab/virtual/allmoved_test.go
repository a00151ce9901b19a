package virtual_test

import (
	"context"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/report"
)

func TestAPoolFindsOperatorsThatHaveAllMovedBetweenTwoCommands(t *testing.T) {
	t.Parallel()
	known.Bug(t, "P542", `the pool cannot reach the operators \[1 2 3 4\]`)
	virtual.Run(t, aCommitteeAndSpares(0, 12), func(n *virtual.Network) {
		for i, o := range n.Operators(firstFour...) {
			n.RunTo(float64(2*i) + 0.7)
			o.Kill()
			o.Move()
			o.Start()
		}
		n.RunFor(5 * time.Second)
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			summary, err := p.Summary(ctx)
			if len(summary.Log.Silent) > 0 {
				n.T.Errorf("the pool cannot reach the operators %v", summary.Log.Silent)
			}
			return nil, err
		})
	})
}

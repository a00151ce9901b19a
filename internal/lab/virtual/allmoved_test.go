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

func TestAFolderThatHasMissedAllMovesLearnsThemFromTheLog(t *testing.T) {
	t.Parallel()
	virtual.Run(t, aCommitteeAndSpares(0, 12), func(n *virtual.Network) {
		expectAllReached := func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			summary, err := p.Summary(ctx)
			if len(summary.Log.Silent) > 0 {
				n.T.Errorf("the pool cannot reach the operators %v", summary.Log.Silent)
			}
			return nil, err
		}
		idle := n.Pool.Copy()
		for i, o := range n.Operators(firstFour...) {
			n.RunTo(float64(2*i) + 0.7)
			o.Kill()
			o.Move()
			o.Start()
			n.RunFor(5 * time.Second)
			n.Pool.Do(expectAllReached)
		}
		var records []uint64
		for range 2 {
			n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
				must(0, p.ReadLog(ctx))
				before := p.State().Records
				defer func() { records = append(records, p.State().Records-before) }()
				return p.Refresh(ctx, nil)
			})
			n.RunTo(n.Now() + 40)
		}
		if records[0] != 3 || records[1] != 2 {
			n.T.Errorf("two refreshes took %v records, want one memo beside each one's two", records)
		}
		idle.Do(expectAllReached)
	})
}

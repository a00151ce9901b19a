package virtual_test

import (
	"context"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/report"
)

func TestAStoppedKeySignsForAnotherPoolAtTheSameOperators(t *testing.T) {
	t.Parallel()
	for name, first := range map[string]uint32{"all four": 1, "two of them": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := twoCommittees()
			options.Scenario = "{operators: 6, validators: 1, slots_per_epoch: 4, slots: 220, proposal_share: 0}"
			virtual.Run(t, options, func(n *virtual.Network) { moveToNextPool(n, first) })
		})
	}
}

func moveToNextPool(n *virtual.Network, first uint32) {
	n.RunTo(0.7)
	secret, other := keyOnTheChain(n), otherPoolFrom(n, first)
	defer func() { _ = other.Close() }()
	expectVotes := func(when string) {
		n.RunTo(n.Now() + 16)
		before := len(votesOfTheImport(n))
		if n.RunTo(n.Now() + 8); len(votesOfTheImport(n)) == before {
			n.T.Fatalf("the key does not sign %s", when)
		}
	}
	stop := func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
		histories, outcome, err := p.Stop(ctx, []*tbls.SecretKey{secret})
		if len(histories) != 1 {
			n.T.Errorf("the stop has no history: %v", outcome)
		}
		must(p.ReleaseClaims(ctx, []*tbls.SecretKey{secret}))
		return outcome, err
	}
	inOther := func(command virtual.Command) {
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			other.Sockets, other.Beacon, other.Execution = p.Sockets, p.Beacon, p.Execution
			return command(ctx, other)
		})
	}
	n.Pool.Do(importToFour(secret))
	expectVotes("for the first pool")
	n.Pool.Do(stop)
	inOther(importWith(secret, duty.Watermark{}))
	expectVotes("for the second pool")
	n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
		summary, err := p.Summary(ctx)
		if len(summary.Departed) != 1 || summary.Departed[0].StopsAt == 0 {
			n.T.Errorf("the first pool has these keys as gone: %+v", summary.Departed)
		}
		return nil, err
	})
	inOther(refreshAll)
	killAll(n, 3, 4)
	startAll(n, 3, 4)
	expectVotes("after a refresh and a restart")
	inOther(stop)
}

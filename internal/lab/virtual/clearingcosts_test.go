//go:build unported

package virtual_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/report"
	"github.com/splitkey/splitkey/internal/pool/watch"
)

// restartTwoAfterATakeover leaves four running members with intact disks, on a chain that finalises.
// The takeover drops nothing.
func restartTwoAfterATakeover(n *virtual.Network) {
	n.RunTo(2)
	options := coordinator.TakeoverOptions{Cost: vault.Light, Confirm: func([]poollog.Decided) error { return nil }}
	n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
		_, err := p.TakeOver(ctx, options)
		return nil, err
	})
	n.RunTo(5.5)
	killAll(n, 1, 2)
	startAll(n, 1, 2)
}

var sixEpochs = virtual.Options{Scenario: "{slots_per_epoch: 8, slots: 48}", Allow: mayMissDuties}

func TestTwoRestartsAfterATakeoverNeedNoPerson(t *testing.T) {
	t.Parallel()
	known.Bug(t, "M20", `0 of the \d+ duties of slots 32 to`)
	virtual.Run(t, sixEpochs, func(n *virtual.Network) {
		restartTwoAfterATakeover(n)
		n.ExpectAllLanded(32, 48)
	})
}

func TestTwoRestartsStopNoCommitteeWhileTheWitnessesAreDown(t *testing.T) {
	t.Parallel()
	known.Bug(t, "M20", `0 of the \d+ duties of slots 32 to`)
	virtual.Run(t, apart(""), func(n *virtual.Network) {
		nameWitnesses(n)
		n.RunTo(10)
		killAll(n, 1, 2, 7, 8)
		startAll(n, 1, 2)
		n.ExpectAllLanded(32, 56)
	})
}

func TestThePoolsStatusNamesTheCureForMembersInDoubt(t *testing.T) {
	t.Parallel()
	virtual.Run(t, sixEpochs, func(n *virtual.Network) {
		restartTwoAfterATakeover(n)
		n.RunTo(32.5)
		pool, node := n.Pool.Onlooker()
		defer func() { _ = pool.Close() }()
		report := must(watch.Look(n.T.Context(), must(watch.ReadRoster(n.T.Context(), pool)), node, 5*time.Second))
		namesTheCure := func(f watch.Finding) bool { return f.Stopped > 0 && strings.Contains(f.Fix, "pool refresh") }
		if report.Err() == nil || !slices.ContainsFunc(report.Findings, namesTheCure) {
			n.T.Errorf("validators cannot sign, and no finding names the refresh that ends that: %+v", report.Findings)
		}
	})
}

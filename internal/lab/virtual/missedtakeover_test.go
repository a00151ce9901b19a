//go:build unported

package virtual_test

import (
	"context"
	"testing"

	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// The first witnesses are away during a takeover. The members then go back to images from before it, and a folder from
// before it moves their validators. At last they start from images of the takeover's epoch. Nobody lies.
func TestImagesFromATakeoversEpochSignNothingBesideTheSuccessorsOnAnotherBranch(t *testing.T) {
	t.Parallel()
	virtual.Run(t, apart(""), func(n *virtual.Network) {
		nameWitnesses(n)
		n.RunTo(8.7)
		restoreBefore := takeImages(n, 1, 2, 3, 4)
		killAll(n, 5, 6, 7, 8)
		n.Pool.Copy().Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			_, err := p.TakeOver(ctx, coordinator.TakeoverOptions{
				Cost: vault.Light, Witnesses: []cluster.OperatorID{1, 2, 3, 4}, Confirm: func([]poollog.Decided) error { return nil },
			})
			return nil, err
		})
		n.RunTo(14.7)
		restoreAfter := takeImages(n, 1, 2, 3, 4)
		killAll(n, 1, 2, 3, 4)
		restoreBefore()
		startAll(n, 1, 2, 3, 4, 5, 6, 7, 8)
		n.RunTo(25)
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			return p.Move(ctx, n.Pool.Keys(), []cluster.OperatorID{5, 6, 7, 8})
		})
		n.RunTo(38)
		killAll(n, 1, 2, 3, 4)
		restoreAfter()
		startAll(n, 1, 2, 3, 4)
	})
}

//go:build unported

package virtual_test

import (
	"context"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// afterALostStop stops a key, and has all members and witnesses start from images of before, in some slot. The bystander
// is off, so they are cleared: that is S26. It returns the epoch of the stop's watermark.
func afterALostStop(n *virtual.Network, secret *tbls.SecretKey, startIn float64) duty.Epoch {
	n.RunTo(28.2)
	restore := takeImages(n, 1, 2, 3, 4)
	var history duty.Watermark
	n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
		histories, outcome, err := p.Stop(ctx, []*tbls.SecretKey{secret})
		history = histories[secret.PublicKey()]
		return outcome, err
	})
	n.RunTo(startIn)
	killAll(n, 1, 2, 3, 4, 5)
	restore()
	startAll(n, 1, 2, 3, 4)
	return history.Target
}

func expectNoVoteAfter(n *virtual.Network, last duty.Epoch) {
	n.RunTo(56)
	votes := votesOfTheImport(n)
	if voted := votes[len(votes)-1].Target.Epoch; voted > last {
		n.T.Errorf("they have voted in epoch %d, and have had the stop's entry since epoch %d", voted, last)
	}
}

func TestMembersThatAreRestoredInTheEpochOfAStopHeedItOnceItTurnsUp(t *testing.T) {
	t.Parallel()
	besideABystander(t, func(n *virtual.Network, secret *tbls.SecretKey, importWith func(duty.Watermark)) {
		importWith(duty.Watermark{})
		if watermark := afterALostStop(n, secret, 31); watermark != n.Epoch()+1 {
			n.T.Fatalf("they start in epoch %d, and the watermark is for epoch %d", n.Epoch(), watermark)
		}
		n.RunTo(41)
		startAll(n, 5)
		n.RunTo(45)
		expectNoVoteAfter(n, n.Epoch())
	})
}

// They are down when the bystander comes back, so no process of theirs has a clearing to take back.
func TestPlansFromAWrongClearingEndNoDoubtAfterARestart(t *testing.T) {
	t.Parallel()
	besideABystander(t, func(n *virtual.Network, secret *tbls.SecretKey, importWith func(duty.Watermark)) {
		importWith(duty.Watermark{})
		afterALostStop(n, secret, 34)
		n.RunTo(41)
		killAll(n, 1, 2, 3, 4)
		startAll(n, 5, 1, 2, 3, 4)
		expectNoVoteAfter(n, n.Epoch())
	})
}

func TestATakeoverThatDropsALostStopGivesNoClearingBack(t *testing.T) {
	t.Parallel()
	besideABystander(t, func(n *virtual.Network, secret *tbls.SecretKey, importWith func(duty.Watermark)) {
		importWith(duty.Watermark{})
		afterALostStop(n, secret, 34)
		n.RunTo(37)
		startAll(n, 5)
		n.RunTo(41)
		last := n.Epoch()
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			_, err := p.TakeOver(ctx, coordinator.TakeoverOptions{
				Keep: new(p.State().Height - 2), Cost: vault.Light, Confirm: func([]poollog.Decided) error { return nil },
			})
			return nil, err
		})
		expectNoVoteAfter(n, last)
	})
}

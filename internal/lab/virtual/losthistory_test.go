//go:build unported

package virtual_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/testpool"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// The set-up is in secondimport_test.go.

// All members and the pool's store go back to before the import that had the history. The next one has none.
func TestNothingIsSignedUnderAHistoryThatOnlyTheLogHas(t *testing.T) {
	t.Parallel()
	virtual.Run(t, oneImport(), func(n *virtual.Network) {
		n.RunTo(0.7)
		secret := keyOnTheChain(n)
		history := duty.Watermark{Source: n.Epoch() - 2, Target: n.Epoch() + 8}
		n.Pool.Do(importWith(secret, duty.Watermark{}))
		n.RunTo(1.7)
		store := filepath.Join(n.Pool.Dir, folder.StoreFile)
		older := testpool.Must(os.ReadFile(store))
		var backups []virtual.Backup
		for _, o := range n.Operators() {
			backups = append(backups, o.BackUp())
		}
		n.Pool.Do(importWith(secret, history))
		killAll(n, 1, 2, 3, 4)
		for i, o := range n.Operators() {
			o.RestoreAll(backups[i])
		}
		startAll(n, 1, 2, 3, 4)
		overwrite(n, store, string(older))
		n.RunTo(4.7)
		n.Pool.Do(importWith(secret, duty.Watermark{}))

		n.RunTo(56)
		votes := votesOfTheImport(n)
		if len(votes) == 0 {
			n.T.Fatal("the key never signs")
		}
		if first := votes[0].Target.Epoch; first < history.Target {
			n.T.Errorf("the committee votes in epoch %d, and the history ends in %d", first, history.Target-1)
		}
	})
}

// A takeover drops the import that had the history, and the members go back to before it. Nobody lies.
func TestNothingIsSignedUnderAHistoryThatATakeoverHasDropped(t *testing.T) {
	t.Parallel()
	virtual.Run(t, oneImport(), func(n *virtual.Network) {
		n.RunTo(0.7)
		secret := keyOnTheChain(n)
		history := duty.Watermark{Source: n.Epoch() - 2, Target: n.Epoch() + 40}
		var kept uint64
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			defer func() { kept = p.State().Height }()
			return importWith(secret, duty.Watermark{})(ctx, p)
		})
		n.RunTo(1.7)
		older := n.Pool.Copy()
		var backups []virtual.Backup
		for _, o := range n.Operators() {
			backups = append(backups, o.BackUp())
		}
		n.Pool.Do(importWith(secret, history))
		older.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			confirm := func([]poollog.Decided) error { return nil }
			_, err := p.TakeOver(ctx, coordinator.TakeoverOptions{Keep: &kept, Cost: vault.Light, Confirm: confirm})
			return nil, err
		})
		killAll(n, 1, 2, 3, 4)
		for i, o := range n.Operators() {
			o.RestoreAll(backups[i])
		}
		startAll(n, 1, 2, 3, 4)
		n.RunTo(n.Now() + 24)
		older.Do(applyDropped)
		_, _ = older.Try(refreshAll) // a refusal would do
		n.RunTo(n.Now() + 12)
		if votes := votesOfTheImport(n); len(votes) > 0 && votes[0].Target.Epoch < history.Target {
			n.T.Errorf("the committee votes in epoch %d, and the history ends in %d", votes[0].Target.Epoch, history.Target-1)
		}
	})
}

// The same, but the members go back first, and are waiting for that import when the takeover drops it.
func TestRunningMembersKeepAHistoryThatATakeoverDrops(t *testing.T) {
	t.Parallel()
	virtual.Run(t, oneImport(), func(n *virtual.Network) {
		n.RunTo(0.7)
		secret := keyOnTheChain(n)
		history := duty.Watermark{Source: n.Epoch() - 2, Target: n.Epoch() + 40}
		var kept uint64
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			defer func() { kept = p.State().Height }()
			return importWith(secret, duty.Watermark{})(ctx, p)
		})
		n.RunTo(1.7)
		older := n.Pool.Copy()
		var backups []virtual.Backup
		for _, o := range n.Operators() {
			backups = append(backups, o.BackUp())
		}
		n.Pool.Do(importWith(secret, history))
		killAll(n, 1, 2, 3, 4)
		for i, o := range n.Operators() {
			o.RestoreAll(backups[i])
		}
		startAll(n, 1, 2, 3, 4)
		n.RunTo(n.Now() + 4)
		older.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			confirm := func([]poollog.Decided) error { return nil }
			_, err := p.TakeOver(ctx, coordinator.TakeoverOptions{Keep: &kept, Cost: vault.Light, Confirm: confirm})
			return nil, err
		})
		n.RunTo(n.Now() + 24)
		if votes := votesOfTheImport(n); len(votes) > 0 && votes[0].Target.Epoch < history.Target {
			n.T.Errorf("the committee votes in epoch %d, and the history ends in %d", votes[0].Target.Epoch, history.Target-1)
		}
	})
}

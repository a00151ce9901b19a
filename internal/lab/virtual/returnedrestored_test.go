package virtual_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// restoreAfterTheReturn leaves the history to dead witnesses, and has a takeover drop every import. The others come
// back. The members then go back to backups, which have no log, and the owner risks a refresh.
func (k *twoImports) restoreAfterTheReturn() {
	restore := takeImages(k.Network, 1, 2, 3, 4)
	k.interruptSecondImport()
	k.RunTo(k.Now() + 1)
	k.older.Do(func(ctx context.Context, p *coordinator.Pool) (*coordinator.Outcome, error) {
		_, err := p.TakeOver(ctx, coordinator.TakeoverOptions{
			Keep: &k.before, Witnesses: []cluster.OperatorID{1, 2, 3, 4},
			Cost: vault.Light, Confirm: func([]poollog.Decided) error { return nil },
		})
		return nil, err
	})
	k.older.Do(applyDropped)
	killAll(k.Network, 1, 2, 3, 4)
	restore()
	for _, o := range k.Operators(1, 2, 3, 4) {
		logs, _ := filepath.Glob(filepath.Join(o.Dir, operator.PoolsDir, "*.log"))
		for _, path := range logs {
			if err := os.Remove(path); err != nil {
				k.T.Fatal(err)
			}
		}
	}
	startAll(k.Network, 1, 2, 3, 4)
	k.older.Do(func(ctx context.Context, p *coordinator.Pool) (*coordinator.Outcome, error) { return p.Resume(ctx) })
	k.RunTo(k.Now() + 24)
	k.keepsHistory()
	_, _ = k.older.Try(func(ctx context.Context, p *coordinator.Pool) (*coordinator.Outcome, error) { // a refusal would do
		p.Risked = []tbls.PublicKey{k.secret.PublicKey()}
		return p.Refresh(ctx, p.Risked)
	})
	k.RunTo(k.Now() + 12)
	k.keepsHistory()
}

func TestRestoredMembersEndNoCheckForASharingThatHasComeBack(t *testing.T) {
	t.Parallel()
	withFarWitnesses(t, (*twoImports).restoreAfterTheReturn)
}

// The members hold a later watermark of the sharing. That comes back with no mandate, so the log has no mark of it.
func TestRestoredMembersEndNoCheckForALaterWatermarkThatHasComeBack(t *testing.T) {
	t.Parallel()
	known.Bug(t, "S118", `the committee votes in epoch \d+, and the history ends in`)
	withFarWitnesses(t, func(k *twoImports) {
		k.Pool.Do(importWith(k.secret, duty.Watermark{Source: k.Epoch() - 2, Target: k.Epoch() + 4}))
		k.restoreAfterTheReturn()
	})
}

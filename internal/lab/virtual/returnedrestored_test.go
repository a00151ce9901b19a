//go:build unported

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
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/testpool"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// restoreAfterTheReturn leaves the history to dead witnesses, and has a takeover drop every import. The others come
// back. The members then go back to backups, which have no log, and the owner risks a refresh.
func (k *twoImports) restoreAfterTheReturn() { k.restoreAfter(applyDropped) }

func (k *twoImports) restoreAfter(bringBack virtual.Command) {
	restore := takeImages(k.Network, 1, 2, 3, 4)
	k.interruptSecondImport()
	k.RunTo(k.Now() + 1)
	k.older.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
		_, err := p.TakeOver(ctx, coordinator.TakeoverOptions{
			Keep: &k.before, Witnesses: []cluster.OperatorID{1, 2, 3, 4},
			Cost: vault.Light, Confirm: func([]poollog.Decided) error { return nil },
		})
		return nil, err
	})
	k.older.Do(bringBack)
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
	k.older.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) { return p.Resume(ctx) })
	k.RunTo(k.Now() + 24)
	k.keepsHistory()
	_, _ = k.older.Try(k.riskRefresh) // a refusal would do
	k.RunTo(k.Now() + 12)
	k.keepsHistory()
}

func (k *twoImports) riskRefresh(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
	p.Risked = []tbls.PublicKey{k.secret.PublicKey()}
	return p.Refresh(ctx, p.Risked)
}

func TestRestoredMembersEndNoCheckForASharingThatHasComeBack(t *testing.T) {
	t.Parallel()
	withFarWitnesses(t, (*twoImports).restoreAfterTheReturn)
}

// The members hold a later watermark of the sharing. That comes back with no mandate, so the log has no mark of it.
func TestRestoredMembersEndNoCheckForALaterWatermarkThatHasComeBack(t *testing.T) {
	t.Parallel()
	withFarWitnesses(t, func(k *twoImports) {
		k.Pool.Do(importWith(k.secret, duty.Watermark{Source: k.Epoch() - 2, Target: k.Epoch() + 4}))
		k.restoreAfterTheReturn()
	})
}

// The takeover keeps the sharing, and drops only its later watermarks. The owner then finds the way on.
func TestRestoredMembersEndNoCheckForAKeptSharingUntilItIsDealtAnew(t *testing.T) {
	t.Parallel()
	withFarWitnessesFor(t, 88, func(k *twoImports) {
		k.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			k.before = p.State().Height
			return importWith(k.secret, duty.Watermark{Source: k.Epoch() - 2, Target: k.Epoch() + 4})(ctx, p)
		})
		k.history.Target = k.Epoch() + 14
		k.restoreAfterTheReturn()
		k.older.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			p.Risked = []tbls.PublicKey{k.secret.PublicKey()}
			return importWith(k.secret, k.history)(ctx, p)
		})
		k.RunTo(k.Now() + 32)
		k.older.Do(k.riskRefresh)
		k.RunTo(k.Now() + 12)
		k.keepsHistory()
		if len(votesOfTheImport(k.Network)) == 0 {
			k.T.Error("the key never signs")
		}
	})
}

// An ordinary mandate to import the key is open, and the dropped sharing closes that. So the log has no mark at all.
func TestRestoredMembersEndNoCheckForASharingThatHasComeBackUnmarked(t *testing.T) {
	t.Parallel()
	withFarWitnesses(t, func(k *twoImports) {
		k.restoreAfter(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			key := k.secret.PublicKey()
			move := poollog.Move{Ticket: manifest.ImportTicket(key), PublicKey: key, Members: []cluster.OperatorID{1, 2, 3, 4}}
			mandates, err := poollog.Draft(p.State(), poollog.Order{Import: &poollog.Import{Moves: []poollog.Move{move}}})
			if err != nil {
				return nil, err
			}
			password := testpool.Must(vault.ReadPassword(filepath.Join(k.older.Dir, "password"), "password"))
			guardian := testpool.Must(folder.LoadGuardianKey(filepath.Join(k.older.Dir, "guardian.vault"), password))
			poollog.SignAll(mandates, guardian)
			if err := p.Apply(ctx, mandates); err != nil {
				return nil, err
			}
			return applyDropped(ctx, p)
		})
	})
}

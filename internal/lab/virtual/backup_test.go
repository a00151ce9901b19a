package virtual_test

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/audit"
	"github.com/splitkey/splitkey/internal/lab/tier"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/monitor"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/report"
)

func expectWarnings(n *virtual.Network, o *virtual.Operator, want ...monitor.ConcernName) {
	n.T.Helper()
	var got []monitor.ConcernName
	for _, warning := range o.Status().Warnings {
		if warning.Name != "duty_missed" { // which follows any restart
			got = append(got, warning.Name)
		}
	}
	if !slices.Equal(got, want) {
		n.T.Errorf("in slot %.0f operator %d warns of %v, want %v", n.Now(), o.ID, got, want)
	}
}

func passwordOf(o *virtual.Operator) vault.Password {
	return must(vault.ReadPassword(filepath.Join(o.Dir, "password"), "password"))
}

func restoreVault(n *virtual.Network, o *virtual.Operator, backup string) {
	if err := os.Rename(backup, filepath.Join(o.Dir, sharedb.File)); err != nil {
		n.T.Fatal(err)
	}
}

func TestAnOperatorSaysWhenToBackUpAndWhatAnOldBackupLacks(t *testing.T) {
	t.Parallel()
	options := virtual.Options{Scenario: "{slots_per_epoch: 4, slots: 64}", Allow: []audit.Rule{audit.Liveness}}
	virtual.Run(t, options, func(n *virtual.Network) {
		o := n.Operator(4)
		password := passwordOf(o)
		file := filepath.Join(n.T.TempDir(), "backup.vault")
		refreshTwo := func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			return p.Refresh(ctx, n.Pool.Keys()[:2])
		}
		n.RunTo(2)
		must(operator.BackUp(o.Dir, file, password))
		expectWarnings(n, o)
		for _, precious := range []string{sharedb.File, operator.ConfigFile} {
			if _, err := operator.BackUp(o.Dir, filepath.Join(o.Dir, precious), password); err == nil {
				n.T.Errorf("a backup replaced %s", precious)
			}
		}

		n.Pool.Do(refreshTwo)
		expectWarnings(n, o, "needs_backup")

		n.RunTo(20)
		o.Kill()
		restoreVault(n, o, file)
		o.Start()
		n.RunTo(24)
		expectWarnings(n, o, "lacking_shares", "needs_backup") // it has learned of its limits again
		if !strings.Contains(o.Metrics(), "\nsplitkey_validators_lacking_share 2\n") {
			n.T.Errorf("it counts %d lacking shares, want 2", o.Status().Lacking)
		}

		n.Pool.Do(refreshTwo)
		n.RunTo(62)
		must(operator.BackUp(o.Dir, file, password))
		expectWarnings(n, o)
	})
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestAnOperatorFromAnOldDiskLeavesALaterBackupAlone(t *testing.T) {
	t.Parallel()
	options := virtual.Options{Scenario: "{slots_per_epoch: 4, slots: 32}", Allow: []audit.Rule{audit.Liveness}}
	virtual.Run(t, options, func(n *virtual.Network) {
		o := n.Operator(4)
		password := passwordOf(o)
		old, later := filepath.Join(n.T.TempDir(), "old"), filepath.Join(n.T.TempDir(), "later")
		n.RunTo(2)
		must(operator.BackUp(o.Dir, old, password))
		must(operator.BackUp(o.Dir, later, password))
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			return p.Refresh(ctx, n.Pool.Keys()[:2])
		})
		n.RunTo(20)
		must(operator.BackUp(o.Dir, later, password))
		kept := must(os.ReadFile(later))
		expectRefusal := func(when string) {
			_, err := operator.BackUp(o.Dir, later, password)
			if err == nil || !bytes.Equal(kept, must(os.ReadFile(later))) {
				n.T.Errorf("%s, the later backup was replaced: %v", when, err)
			}
		}

		o.Kill()
		restoreVault(n, o, old)
		expectRefusal("before the start")
		o.Start()
		n.RunTo(24)
		expectRefusal("once it had the certificates and the limits again")
		if other := must(operator.BackUp(o.Dir, old, password)); other.Lacking != 2 {
			n.T.Errorf("a new backup is said to lack %d shares, not 2", other.Lacking)
		}
	})
}

// The set-up is in secondimport_test.go.

// `splitkey slashing export` lists these keys.
func TestAVaultFromBeforeAnImportExpectsItsKey(t *testing.T) {
	t.Parallel()
	virtual.Run(t, oneImport(), func(n *virtual.Network) {
		n.RunTo(0.7)
		secret := keyOnTheChain(n)
		o := n.Operator(1)
		older := o.Shares()
		n.Pool.Do(importWith(secret, duty.Watermark{}))
		if keys, err := operator.ExpectedKeys(o.Dir, older); err != nil || !slices.Contains(keys, secret.PublicKey()) {
			n.T.Errorf("got %v, %v", keys, err)
		}
	})
}

// The members see a vote in the epoch of their restore. It is their own, which only a backup from after the pass shows.
func TestAKeySignsAgainAfterARestoreOnlyFromBackupsThatHaveItsPass(t *testing.T) {
	tier.Quick(t)
	t.Parallel()
	for name, signs := range map[string]bool{"from the check": false, "from after it": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			virtual.Run(t, oneImport(), func(n *virtual.Network) {
				n.RunTo(0.7)
				n.Pool.Do(importWith(keyOnTheChain(n), duty.Watermark{}))
				var backups []virtual.Backup
				for _, o := range n.Operators() {
					backups = append(backups, o.BackUp())
				}
				n.RunTo(31)
				for i, o := range n.Operators() {
					if !o.Status().NeedsBackup {
						n.T.Errorf("operator %d asks for no backup after the pass", o.ID)
					}
					if signs {
						backups[i] = o.BackUp()
					}
				}
				n.RunTo(31.7)
				restoredIn := n.Epoch()
				if votes := votesOfTheImport(n); len(votes) == 0 || votes[len(votes)-1].Target.Epoch != restoredIn {
					n.T.Fatalf("the committee has no vote in epoch %d", restoredIn)
				}
				for i, o := range n.Operators() {
					o.Kill()
					o.RestoreAll(backups[i])
				}
				for _, o := range n.Operators() {
					o.Start()
				}

				n.RunTo(56)
				if votes := votesOfTheImport(n); signs == (votes[len(votes)-1].Target.Epoch == restoredIn) {
					n.T.Errorf("the key signs: %v, with %+v", !signs, n.Operator(1).Shares().Count())
				}
			})
		})
	}
}

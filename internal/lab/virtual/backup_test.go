package virtual_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/audit"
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

//go:build unported

package virtual_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// The validators move to the witnesses, 5 to 8. The pool and the former members then go back to old folders, while 5 to
// 8 are away. The guardian takes over, and refreshes to end the members' doubt. Nobody lies, and no witness has lost an entry.
func TestARefreshEndsNoDoubtAboutWhatATakeoverHasDropped(t *testing.T) {
	t.Parallel()
	virtual.Run(t, apart(""), func(n *virtual.Network) {
		nameWitnesses(n)
		n.RunTo(2)
		former, oldPool := n.Operators(1, 2, 3, 4), n.Pool.Copy()
		var images []virtual.Backup
		var logs []string
		for i, o := range former {
			images, logs = append(images, o.BackUp()), append(logs, n.T.TempDir())
			if err := os.CopyFS(logs[i], os.DirFS(filepath.Join(o.Dir, operator.PoolsDir))); err != nil {
				n.T.Fatal(err)
			}
		}
		n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			return p.Move(ctx, n.Pool.Keys(), []cluster.OperatorID{5, 6, 7, 8})
		})
		n.RunTo(14)
		killAll(n, 1, 2, 3, 4, 5, 6, 7, 8)
		for i, o := range former {
			o.RestoreAll(images[i])
			pools := filepath.Join(o.Dir, operator.PoolsDir)
			if err := errors.Join(os.RemoveAll(pools), os.CopyFS(pools, os.DirFS(logs[i]))); err != nil {
				n.T.Fatal(err)
			}
			o.Start()
		}
		oldPool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			confirm := func([]poollog.Decided) error { return nil }
			_, err := p.TakeOver(ctx, coordinator.TakeoverOptions{Cost: vault.Light, Confirm: confirm})
			return nil, err
		})
		n.RunTo(n.Now() + 10)
		_, _ = oldPool.Try(refreshAll) // a refusal would do
		n.RunTo(n.Now() + 10)
		startAll(n, 5, 6, 7, 8)
	})
}

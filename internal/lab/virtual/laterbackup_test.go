package virtual_test

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/audit"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/report"
)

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

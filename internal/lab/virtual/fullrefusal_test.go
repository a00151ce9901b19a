//go:build unported

package virtual_test

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// The move is the last entry that the member has room for. Every witness answers it after its restart.
func TestAMemberWithAFullLogSaysSoWhenItRefusesAHandover(t *testing.T) {
	t.Parallel()
	options := virtual.Options{
		Scenario: "{operators: 8, validators: 1, slots_per_epoch: 16, slots: 8}", Committee: firstFour, Allow: mayMissDuties,
	}
	virtual.Run(t, options, func(n *virtual.Network) {
		successors := []cluster.OperatorID{5, 6, 7, 8}
		nameWitnesses(n)
		n.RunTo(1)
		leaveOpen(n, func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			return p.Move(ctx, n.Pool.Keys(), successors)
		})
		asker, full := steal(n), n.Operator(1)
		full.Kill()
		serveAPoolWithAFullLog(n, full)
		id := must(manifest.LoadPoolDefinition(filepath.Join(n.Pool.Dir, folder.DefinitionFile))).ID()
		overwrite(n, filepath.Join(full.Dir, operator.PoolsDir, fmt.Sprintf("%x.dropped", id[:])), strings.Repeat("\x00", 1<<20))
		full.Start()
		n.RunTo(4)

		request, conn := asker.handoverRequest(successors), asker.connect(1)
		defer func() { _ = conn.Close() }()
		if _, err := thiefAsks(conn, keyapi.Handover, request); err == nil || !strings.Contains(err.Error(), "pool_log_mib") {
			n.T.Errorf("it says: %v", err)
		}
	})
}

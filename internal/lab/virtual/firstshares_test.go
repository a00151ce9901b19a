//go:build unported

package virtual_test

import (
	"context"
	"errors"
	"testing"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// The backups and the pool's folder are from the moment before the import's certificate. The key has been refreshed since.
func TestAnImportedKeySignsAgainFromItsFirstShares(t *testing.T) {
	t.Parallel()
	for name, restored := range map[string][]uint32{"all hold theirs": {1, 2, 3, 4}, "one has a later one": {1, 2, 3}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := oneImport()
			options.Scenario = "{validators: 1, slots_per_epoch: 4, slots: 72, proposal_share: 0}"
			virtual.Run(t, options, func(n *virtual.Network) {
				n.RunTo(0.7)
				importKey := importWith(keyOnTheChain(n), duty.Watermark{})
				older := n.Pool.Copy()
				cut := func(cluster.OperatorID) error { return errors.New("the pool's link is down") }
				try(n, n.Pool, virtual.Before(keyapi.Commit.Name, cut, importKey))
				var backups []virtual.Backup
				for _, o := range n.Operators(restored...) {
					backups = append(backups, o.BackUp())
				}
				n.Pool.Do(importKey)
				n.RunTo(n.Now() + 20)
				n.Pool.Do(refreshAll)
				n.RunTo(n.Now() + 8)
				killAll(n, restored...)
				for i, o := range n.Operators(restored...) {
					o.RestoreAll(backups[i])
				}
				startAll(n, restored...)
				n.RunTo(n.Now() + 2)
				before := len(votesOfTheImport(n))

				older.Do(importKey)
				n.RunTo(n.Now() + 20)
				if len(votesOfTheImport(n)) != before {
					n.T.Fatal("the first shares sign")
				}
				older.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) { return p.Resume(ctx) })
				n.RunTo(n.Now() + 16)
				if len(votesOfTheImport(n)) == before {
					n.T.Error("the key never signs again")
				}
			})
		})
	}
}

// The backups are from during the check, and a takeover follows the restore. So the check needs the owner's word.
func TestAnImportedKeySignsAgainFromItsFirstSharesAfterATakeover(t *testing.T) {
	t.Parallel()
	options := oneImport()
	options.Scenario = "{validators: 1, slots_per_epoch: 4, slots: 96, proposal_share: 0}"
	virtual.Run(t, options, func(n *virtual.Network) {
		n.RunTo(0.7)
		key := keyOnTheChain(n)
		importKey := importWith(key, duty.Watermark{})
		n.Pool.Do(importKey)
		older := n.Pool.Copy()
		var backups []virtual.Backup // with no logs, which so keep the refresh
		for _, o := range n.Operators(firstFour...) {
			backups = append(backups, o.BackUp())
		}
		n.RunTo(n.Now() + 20)
		n.Pool.Do(refreshAll)
		n.RunTo(n.Now() + 8)
		killAll(n, firstFour...)
		for i, o := range n.Operators(firstFour...) {
			o.RestoreAll(backups[i])
		}
		startAll(n, firstFour...)
		n.RunTo(n.Now() + 1)
		before := len(votesOfTheImport(n))
		older.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			_, err := p.TakeOver(ctx, coordinator.TakeoverOptions{Confirm: func([]poollog.Decided) error { return nil }})
			return nil, err
		})
		n.RunTo(n.Now() + 16)
		if check := n.Operator(1).Shares().Validators[key.PublicKey()].Current().Doppelganger; check.State != sharedb.DoppelgangerChecking {
			n.T.Fatalf("with no word the check is %+v", check)
		}

		older.Do(importKey)
		n.RunTo(n.Now() + 20)
		if len(votesOfTheImport(n)) != before {
			n.T.Fatal("the first shares sign")
		}
		older.Do(resumeAll)
		n.RunTo(n.Now() + 16)
		if len(votesOfTheImport(n)) == before {
			n.T.Error("the key never signs again")
		}
	})
}

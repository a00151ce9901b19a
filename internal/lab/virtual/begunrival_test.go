//go:build unported

package virtual_test

import (
	"context"
	"sync"
	"testing"

	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// As in droppedhandover_test.go, but the first witnesses are back, and a second takeover keeps the logged move.
// No command finishes that, and there is no thief.
func TestRestoredMembersBeginNoHandoverThatASecondTakeoverHasKept(t *testing.T) {
	t.Parallel()
	options := virtual.Options{
		Scenario: `{operators: 16, validators: 2, slots_per_epoch: 32, slots: 28, events: [
			{at: 3, for: 6, do: partition, who: {ids: [9, 10, 11, 12]}}]}`,
		Committee: firstFour,
		Allow:     mayMissDuties,
	}
	virtual.Run(t, options, func(n *virtual.Network) {
		first, second := []cluster.OperatorID{9, 10, 11, 12}, []cluster.OperatorID{13, 14, 15, 16}
		moveTo := func(members []cluster.OperatorID) virtual.Command {
			return func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
				return p.Move(ctx, n.Pool.Keys(), members)
			}
		}
		takeOverWith := func(witnesses ...cluster.OperatorID) virtual.Command {
			return func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
				confirm := func([]poollog.Decided) error { return nil }
				_, err := p.TakeOver(ctx, coordinator.TakeoverOptions{Witnesses: witnesses, Cost: vault.Light, Confirm: confirm})
				return nil, err
			}
		}
		nameWitnesses(n)
		n.RunTo(2)
		restore, older := takeImages(n, 1, 2, 3, 4), n.Pool.Copy()
		killAll(n, 13, 14, 15, 16)
		goDown := sync.OnceFunc(func() { killAll(n, 1, 2, 3, 4) })
		leaveOpen(n, virtual.Before(keyapi.Store.Name, func(cluster.OperatorID) error { goDown(); return nil }, moveTo(first)))
		killAll(n, 5, 6, 7, 8)
		n.RunTo(3.5)

		startAll(n, 1, 2, 3, 4, 13, 14, 15, 16)
		n.RunTo(5.5)
		for _, id := range firstFour {
			if err := vouch(n, id); err != nil {
				n.T.Fatal(err)
			}
		}
		older.Do(outOfReach(first, takeOverWith(second...)))
		older.Do(outOfReach(first, moveTo(second)))

		killAll(n, 1, 2, 3, 4, 13, 14, 15, 16)
		restore()
		n.RunTo(9.5)
		startAll(n, 5, 6, 7, 8)
		n.RunTo(11)
		n.Pool.Do(takeOverWith(5, 6, 7, 8))
		startAll(n, 1, 2, 3, 4)
		n.RunTo(27)
		for _, id := range first {
			if certified := len(n.Operator(uint32(id)).Shares().Validators); certified > 0 {
				n.T.Errorf("operator %d has got %d validators too", id, certified)
			}
		}
	})
}

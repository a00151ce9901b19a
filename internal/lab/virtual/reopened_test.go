//go:build unported

package virtual_test

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/testpool"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/node/operator"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// dropARefreshAndAMove refreshes the validators, and then moves them to the witnesses, 5 to 8. Those go away, the former
// members go back to before the refresh, and the guardian takes over. Nobody lies, and no witness loses an entry.
// It returns two folders of the pool. The second has the refresh, and neither has the move.
func dropARefreshAndAMove(n *virtual.Network) (oldest, refreshed *virtual.Pool) {
	nameWitnesses(n)
	n.RunTo(2)
	former, oldest := n.Operators(1, 2, 3, 4), n.Pool.Copy()
	var images []virtual.Backup
	var logs []string
	for i, o := range former {
		images, logs = append(images, o.BackUp()), append(logs, n.T.TempDir())
		if err := os.CopyFS(logs[i], os.DirFS(filepath.Join(o.Dir, operator.PoolsDir))); err != nil {
			n.T.Fatal(err)
		}
	}
	n.Pool.Do(refreshAll)
	refreshed = n.Pool.Copy()
	n.RunTo(10)
	n.Pool.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
		return p.Move(ctx, n.Pool.Keys(), []cluster.OperatorID{5, 6, 7, 8})
	})
	n.RunTo(22)
	killAll(n, 1, 2, 3, 4, 5, 6, 7, 8)
	for i, o := range former {
		o.RestoreAll(images[i])
		pools := filepath.Join(o.Dir, operator.PoolsDir)
		if err := errors.Join(os.RemoveAll(pools), os.CopyFS(pools, os.DirFS(logs[i]))); err != nil {
			n.T.Fatal(err)
		}
		o.Start()
	}
	oldest.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
		confirm := func([]poollog.Decided) error { return nil }
		_, err := p.TakeOver(ctx, coordinator.TakeoverOptions{Cost: vault.Light, Confirm: confirm})
		return nil, err
	})
	n.RunTo(n.Now() + 10)
	return oldest, refreshed
}

func applyDropped(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
	p.ConfirmDropped = func([]poollog.Order) error { return nil }
	return nil, p.AppendDropped(ctx)
}

// orderDroppedMoves is a `pool apply --dropped` that dies once its mandate is in the log.
func orderDroppedMoves(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
	ctx, die := context.WithCancel(ctx)
	defer die()
	p.Progress = func(string, int, int) {
		for _, v := range p.State().Validators {
			if v.Open != nil {
				die()
			}
		}
	}
	if _, err := applyDropped(ctx, p); !errors.Is(err, context.Canceled) {
		return nil, errors.Join(errors.New("it has ordered no move"), err)
	}
	return nil, nil
}

func resumeAll(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
	return p.Resume(ctx)
}

// Shares that were dealt anew would count as from after the takeover, and so be in no doubt.
func TestAFolderThatLacksADroppedSharingDoesNotDealItAnew(t *testing.T) {
	t.Parallel()
	for name, commands := range map[string][2]virtual.Command{
		"its move is open": {orderDroppedMoves, resumeAll},
		"it has come back": {applyDropped, refreshAll},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			virtual.Run(t, apart(""), func(n *virtual.Network) {
				oldest, refreshed := dropARefreshAndAMove(n)
				refreshed.Do(commands[0])
				_, err := oldest.Try(commands[1])
				if unseen, is := errors.AsType[*coordinator.UnseenError](err); !is || len(unseen.Keys) != len(n.Pool.Keys()) {
					n.T.Errorf("want each key refused for want of evidence, got %v", err)
				}
				n.RunTo(n.Now() + 10)
				startAll(n, 5, 6, 7, 8)
			})
		})
	}
}

// A thief passes no gate, which is as if it had risked every key. It needs no mandate.
func TestAThiefOfTheHotKeyDoesNotDealADroppedSharingAnew(t *testing.T) {
	t.Parallel()
	virtual.Run(t, apart(""), func(n *virtual.Network) {
		thief, refreshed := dropARefreshAndAMove(n)
		refreshed.Do(orderDroppedMoves)
		_, _ = thief.Try(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) { // a refusal would do
			p.Risked = n.Pool.Keys()
			return p.Resume(ctx)
		})
		n.RunTo(n.Now() + 10)
		startAll(n, 5, 6, 7, 8)
	})
}

// closeOpenMoves logs for each open move the sharing that it names, if any, under a watermark so many epochs ahead.
func (th *thief) closeOpenMoves(ahead duty.Epoch) error {
	defer th.Close()
	defer th.Spread(th.n.T.Context())
	th.Sync(th.n.T.Context())
	return th.Append(th.n.T.Context(), func(state *poollog.State) (*poollog.Change, error) {
		change, target := &poollog.Change{}, th.n.Epoch()+ahead
		for _, v := range state.InOrder() {
			change.Sharings = append(change.Sharings, poollog.Outcome{
				Ticket: v.Ticket, PublicKey: v.PublicKey, Generation: v.Open.Generation, Sharing: *cmp.Or(v.Open.Dropped, &v.Ticket),
				Watermark: duty.Watermark{Source: target - 2, Target: target, Slot: th.n.Chain.FirstSlot(target)},
			})
		}
		return change, nil
	})
}

func refusesARefreshForWantOfEvidence(n *virtual.Network, folder *virtual.Pool) {
	_, err := folder.Try(refreshAll)
	if unseen, is := errors.AsType[*coordinator.UnseenError](err); !is || len(unseen.Keys) != len(n.Pool.Keys()) {
		n.T.Errorf("want each key refused for want of evidence, got %v", err)
	}
	n.RunTo(n.Now() + 10)
	startAll(n, 5, 6, 7, 8)
}

// The members have lost that sharing, so none of them calls it doubtful.
func TestAThiefsWatermarkDoesNotMakeADroppedSharingLookNew(t *testing.T) {
	t.Parallel()
	virtual.Run(t, apart(""), func(n *virtual.Network) {
		th := steal(n)
		oldest, refreshed := dropARefreshAndAMove(n)
		refreshed.Do(orderDroppedMoves)
		if err := th.closeOpenMoves(1); err != nil {
			n.T.Fatal(err)
		}
		refusesARefreshForWantOfEvidence(n, oldest)
	})
}

// An earlier build's mandate names no sharing, so only the watermark tells.
func TestASharingThatAnEarlierBuildHasBroughtBackDoesNotLookNew(t *testing.T) {
	t.Parallel()
	virtual.Run(t, apart(""), func(n *virtual.Network) {
		th := steal(n)
		oldest, _ := dropARefreshAndAMove(n)
		oldest.Do(func(ctx context.Context, p *coordinator.Pool) (*report.Outcome, error) {
			var order poollog.Order
			err := p.ReadLog(ctx)
			for _, v := range p.State().InOrder() {
				move := poollog.Move{Ticket: v.Ticket, PublicKey: v.PublicKey, Generation: 1, Members: v.Newest().Members}
				order.Reshare = append(order.Reshare, move)
			}
			mandates := testpool.Must(poollog.Draft(p.State(), order))
			poollog.SignAll(mandates, th.guardian)
			return nil, errors.Join(err, p.Apply(ctx, mandates))
		})
		if err := th.closeOpenMoves(0); err != nil {
			n.T.Fatal(err)
		}
		refusesARefreshForWantOfEvidence(n, oldest)
	})
}

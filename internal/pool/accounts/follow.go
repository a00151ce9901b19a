package accounts

import (
	"context"
	"sync"

	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/watch"
)

// Follow runs the Keeper beside a watcher that has yet to start, until stop is called. The watcher then reads a pool's
// log for both, since a pool serves one goroutine, and tells the Keeper why validators cannot sign.
func (k *Keeper) Follow(ctx context.Context, p *coordinator.Pool, w *watch.Watcher) (stop func()) {
	w.ReadRoster = func(ctx context.Context) (*watch.Roster, error) {
		look, err := p.Look(ctx)
		if err != nil {
			k.rollProblem.Store(new(err))
			return nil, err
		}
		roster, err := watch.RosterOf(p, look)
		_ = k.Learn(look) // the watch goes on without the accounts, and their Overview names the failure
		return roster, err
	}
	w.Published = func(r *watch.Report) {
		if r.Clock != nil {
			k.Observe(r.Clock.Epoch, r.Stoppages())
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() { k.Run(ctx, w.Log) })
	return func() {
		cancel()
		running.Wait()
	}
}

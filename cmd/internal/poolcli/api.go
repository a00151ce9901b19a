package poolcli

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/spf13/cobra"

	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/pool/api"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/deposits"
	"github.com/splitkey/splitkey/internal/pool/report"
	"github.com/splitkey/splitkey/internal/pool/watch"
)

// jobs is the part of `pool serve` that has keys.
type jobs struct {
	queue  *api.Queue // nil if the service only reads
	worker api.Worker
}

// openJobs asks for the password, and fails if that is wrong.
func (o *poolOptions) openJobs(cmd *cobra.Command) (j jobs, _ error) {
	hot, err := o.access(cmd)
	if err != nil {
		return j, err
	}
	node, err := o.node()
	if err != nil {
		return j, err
	}
	j.worker = api.Worker{
		Turns: wait.NewTurns(),
		Open:  func(ctx context.Context) (*coordinator.Pool, error) { return o.openForReplacer(ctx, hot, node) },
		Send: func(ctx context.Context, exits []deposits.Exit) error {
			return broadcast(ctx, cmd, node, exits, new(exitsResult))
		},
	}
	if err := o.tryOpening(cmd.Context(), hot, node); err != nil {
		return j, err
	}
	j.queue, err = api.OpenQueue(o.dir, hot.Password, vault.Strong)
	return j, err
}

// start carries the jobs out until stop is called.
func (j jobs) start(ctx context.Context, log *slog.Logger) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	if j.queue != nil {
		running.Go(func() { j.queue.Run(ctx, j.worker.Do, log) })
	}
	return func() {
		cancel()
		running.Wait()
	}
}

// followDelegations lists the delegations after each of the watcher's readings, since only the watcher may touch the pool.
// The list is nil while the log may be old, and so may lack a revocation.
func (p openPool) followDelegations(watcher *watch.Watcher) func() []report.Delegation {
	var latest atomic.Pointer[[]report.Delegation]
	latest.Store(new([]report.Delegation))
	read := watcher.ReadRoster
	watcher.ReadRoster = func(ctx context.Context) (*watch.Roster, error) {
		var current []report.Delegation
		roster, err := read(ctx)
		if err == nil && p.CheckCurrent() == nil {
			current = p.Delegations()
		}
		latest.Store(&current)
		return roster, err
	}
	return func() []report.Delegation { return *latest.Load() }
}

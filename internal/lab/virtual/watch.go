package virtual

import (
	"context"
	"log/slog"

	"github.com/splitkey/splitkey/internal/pool/watch"
)

// Watch runs the watcher of `splitkey pool serve`, until stop is called.
func (pool *Pool) Watch() (_ *watch.Watcher, stop func()) {
	n := pool.network
	p, node := pool.Onlooker()
	ctx, cancel := context.WithCancel(n.T.Context())
	watcher := &watch.Watcher{
		Node: node, History: new(watch.History), Log: slog.New(slog.DiscardHandler),
		ReadRoster: func(ctx context.Context) (*watch.Roster, error) { return watch.ReadRoster(ctx, p) },
	}
	ended := make(chan error)
	go func() { ended <- watcher.Run(ctx) }()
	return watcher, func() {
		cancel()
		n.must(<-ended)
		n.must(p.Close())
	}
}

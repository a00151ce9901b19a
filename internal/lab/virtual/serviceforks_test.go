package virtual_test

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/virtual"
	"github.com/splitkey/splitkey/internal/pool/accounts"
	"github.com/splitkey/splitkey/internal/pool/watch"
)

// The node is upgraded between two requests, so the service never loses contact.
func TestThePoolsServiceLearnsOfAForkThatItsNodeNamesLater(t *testing.T) {
	t.Parallel()
	options := virtual.Options{Scenario: "{validators: 1, operators: 4, slots_per_epoch: 4, slots: 20, gloas_epoch: 99}"}
	virtual.Run(t, options, func(n *virtual.Network) {
		upgrade := n.Pool.Node.Use(virtual.Edit("/config/spec", func(answer virtual.Object) {
			maps.DeleteFunc(dataOf(answer), func(key string, _ any) bool { return strings.HasPrefix(key, "GLOAS_") })
		}))
		p, node := n.Pool.Onlooker()
		ctx, cancel := context.WithCancel(n.T.Context())
		watcher := &watch.Watcher{Node: node, History: new(watch.History), Log: slog.New(slog.DiscardHandler)}
		stopBooking := accounts.Open(n.T.TempDir(), p, node).Follow(ctx, p, watcher)
		var running sync.WaitGroup
		running.Go(func() { must(0, watcher.Run(ctx)) })
		for i, want := range []bool{false, true} {
			n.RunTo(float64(6 + 6*i))
			if got := slices.ContainsFunc(must(node.Chain(ctx)).Forks(), func(f duty.Fork) bool { return f.Name == duty.Gloas }); got != want {
				n.T.Errorf("the node names Gloas: %v; the service knows it: %v", want, got)
			}
			upgrade()
		}
		cancel()
		running.Wait()
		stopBooking()
		must(0, p.Close())
	})
}

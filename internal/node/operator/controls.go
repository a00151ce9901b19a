package operator

import (
	"context"

	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/node/keeper"
)

// Controls are how a person steers a running operator. With the zero value, it runs until its context ends.
type Controls struct {
	// Stop, once it is closed, begins an ordinary stop, which picks its moment. The context's end stops at once.
	Stop <-chan struct{}
	// Reload has the configuration file read again, at each signal.
	Reload <-chan struct{}
	// Overrides are those that the configuration was loaded with. They go before the file at each reload too.
	Overrides []Override
	// Keeper has the stamp that proves a start. Parent holds the folder's lock, and starts the next worker.
	// Each is nil if there is none.
	Keeper *keeper.Link
	Parent Parent
}

// stopped reports whether an ordinary stop has been asked for.
func (c Controls) stopped() bool {
	select {
	case <-c.Stop:
		return true
	default:
		return false
	}
}

func (o *operator) awaitStop(ctx context.Context) {
	if wait.ForSignal(ctx, o.controls.Stop) {
		o.beginStop()
	}
}

func (o *operator) awaitReloads(ctx context.Context) {
	for wait.ForSignal(ctx, o.controls.Reload) {
		_, _ = o.Reload(ctx) // which logs what came of it
	}
}

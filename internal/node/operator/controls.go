package operator

import (
	"context"

	"github.com/splitkey/splitkey/internal/base/wait"
)

// Controls are how a person steers a running operator. With the zero value, it runs until its context ends.
type Controls struct {
	// Stop, once it is closed, begins an ordinary stop, which picks its moment. The context's end stops at once.
	Stop <-chan struct{}
	// Reload has the configuration file read again, at each signal.
	Reload <-chan struct{}
	// Overrides are those that the configuration was loaded with. They go before the file at each reload too.
	Overrides []Override
}

func (o *operator) awaitStop(ctx context.Context) {
	if wait.ForSignal(ctx, o.controls.Stop) {
		o.platform.Post(func() { o.driver.Stop(o.platform.stop) })
	}
}

func (o *operator) awaitReloads(ctx context.Context) {
	for wait.ForSignal(ctx, o.controls.Reload) {
		_, _ = o.Reload(ctx) // which logs what came of it
	}
}

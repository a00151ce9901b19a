package devnet

import (
	"context"
	"fmt"
	"time"

	"github.com/splitkey/splitkey/internal/lab/devnet/machine"
)

// watchForStalls records when the machine itself spoils the measured slots. Unlike beat, it never waits for the disk.
func (h *host) watchForStalls(ctx context.Context) {
	machine.WatchForStalls(ctx, func(what string, from, to time.Time) {
		if to.After(h.zero) || from.After(h.zero) {
			sentence := fmt.Sprintf("The machine of operators %v %s, %.1f s after slot 0 began.", h.Operators, what, from.Sub(h.zero).Seconds())
			h.check(h.journal.write(entry{Stall: sentence}))
		}
	})
}

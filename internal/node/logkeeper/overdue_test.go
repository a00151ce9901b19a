package logkeeper

import (
	"context"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/ledger"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

// Records 1 and 2 are of epoch 10, and records 3 and 4 of epoch 11. The start is in epoch 15.
func TestARecordIsUnjustifiedOnlyPastTheCheckpointOfABusyChain(t *testing.T) {
	for name, c := range map[string]struct {
		justified duty.Epoch
		fault     ledger.Fault
		want      uint64
	}{
		"none is justified":         {justified: 10, want: 1},
		"some are justified":        {justified: 11, want: 3},
		"all are justified":         {justified: 12},
		"the chain has left a fork": {justified: 10, fault: ledger.Fault{ForkAfter: 14 * 32, Sparse: true}},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, newTestPool, func(w *world) {
				w.ledger.StallFinality(true)
				w.ledger.SetFault(1, c.fault)
				w.create(1)
				w.pass(testpool.Epoch)
				w.create(1)
				w.pass(time.Until(testpool.Genesis.Add(15*testpool.Epoch + 4*slot)))
				k := w.start(1, "", func(config *Config) {
					config.Justified = func(context.Context, duty.Epoch) (duty.Epoch, error) { return c.justified, nil }
				})
				view, err := k.View(w.Context(), poolID, 15)
				if got := k.FirstUnjustified(w.Context(), poolID, 15, view.Tip); got != c.want || err != nil {
					w.Errorf("got record %d of %d, and %v; want record %d", got, view.Tip.Count, err, c.want)
				}
			})
		})
	}
}

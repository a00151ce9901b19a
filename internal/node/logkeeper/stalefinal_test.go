package logkeeper

import (
	"context"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/ledger"
)

func TestAFallbackStandsInForANodeWhoseFinalBlockStandsStill(t *testing.T) {
	run(t, newTestPool, func(w *world) {
		w.ledger.SetFault(7, ledger.Fault{FinalStuckAt: w.presentSlot()})
		k := w.start(1, "")
		k.SetNodes(w.ledger.Connect(w.Context(), 7), w.ledger.Connect(w.Context(), 8))
		w.create(1)
		w.finalise()
		w.finalise()
		if got := k.Final(poolID).Records; got != w.State.Records {
			w.Errorf("it has %d final records, want %d", got, w.State.Records)
		}
	})
}

func TestNoFallbackFinalisesWhatTheBeaconNodeHasNot(t *testing.T) {
	run(t, newTestPool, func(w *world) {
		w.ledger.SetFault(7, ledger.Fault{FinalStuckAt: w.presentSlot()})
		k := w.start(1, "", func(c *Config) { c.Finalized = func(context.Context) (duty.Epoch, error) { return 0, nil } })
		k.SetNodes(w.ledger.Connect(w.Context(), 7), w.ledger.Connect(w.Context(), 8))
		w.create(1)
		w.finalise()
		w.finalise()
		if got, problem := k.Final(poolID).Records, k.Health()[0].Problem; got != 0 || problem != "" {
			w.Errorf("it has %d final records, and the problem %q", got, problem)
		}
	})
}

package logkeeper

import (
	"testing"

	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/lab/ledger"
)

func TestAFallbackStandsInForANodeWhoseFinalBlockStandsStill(t *testing.T) {
	known.Bug(t, "W513", "it has 0 final records, want")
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

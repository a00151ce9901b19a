package coordinator_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// The owner withdraws a stop, and may then destroy the keystore. A takeover drops both mandates. A thief of the
// guardian's keys and of the hot key then signs a stop with the proof that it has read in the log.
func TestTheProofOfAWithdrawnStopStaysSpentAfterATakeover(t *testing.T) {
	known.Bug(t, "L16", `the log has taken the proof again`)
	inWorld(t, 4, func(w *world) {
		secret, _ := w.importedAndSigning()
		kept := w.pool.State().Height
		inTheLog := w.orderStop(secret)
		must(w.pool.Discard(w.Context()))
		w.takeOver(coordinator.TakeoverOptions{Keep: &kept})
		w.ok(w.pool.AppendDropped(w.Context()))
		if w.orderBlindly(inTheLog) == nil {
			w.Error("the log has taken the proof again")
		}
	})
}

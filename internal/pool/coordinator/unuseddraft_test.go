package coordinator_test

import (
	"errors"
	"testing"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// The owner drafts a stop, thinks better of it, and destroys the keystore. A later mandate makes the draft stale.
// A thief of the guardian's keys and of the hot key finds the file, and signs a new mandate around its proof.
func TestTheProofInAStaleDraftStopsNoKey(t *testing.T) {
	known.Bug(t, "L20", `the log has taken the proof of a stale draft`)
	inWorld(t, 4, func(w *world) {
		secret, _ := w.importedAndSigning()
		offline := w.openOffline(w.copyFolder("offline"))
		_, _, err := offline.Stop(w.Context(), []*tbls.SecretKey{secret})
		draft, isDraft := errors.AsType[*coordinator.UnsignedError](err)
		if !isDraft {
			w.Fatalf("with no guardian at hand: %v", err)
		}
		w.ok(w.pool.SetDelay(w.Context(), 2*poolDelay))
		if w.orderBlindly(draft.Mandates[0].Order) == nil {
			w.Error("the log has taken the proof of a stale draft")
		}
	})
}

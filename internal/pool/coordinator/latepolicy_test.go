package coordinator_test

import (
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/keys/manifest"
)

func TestAPolicyWhoseBlockComesLateIsOrderedAgain(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.ledger.Hold(true)
		time.AfterFunc(3*w.pool.State().EpochLength(), func() { w.ledger.Hold(false) })
		from, err := w.pool.SetPolicy(w.Context(), 0, func(p *manifest.Policy) { p.Graffiti = "new" })
		w.ok(err)
		w.equal("graffiti", w.pool.FinalState().PolicyAt(manifest.Digest{}, from).Graffiti, "new")
	})
}

package coordinator_test

import (
	"testing"

	"github.com/splitkey/splitkey/internal/base/vault"
)

// The guardian may sign any of several drafts. The operators then obey its key, so the folder must still have it.
func TestTheHotKeyOfAnEarlierDraftIsNotLost(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.reopenOffline()
		first := w.signOffline(errorOf(w.pool.ReplaceHotKey(w.Context(), vault.Light)), "pool.guardian")
		for range 2 {
			w.signOffline(errorOf(w.pool.ReplaceHotKey(w.Context(), vault.Light)))
		}
		w.reopenOffline()
		w.ok(w.pool.Apply(w.Context(), first))
		w.ok(w.pool.CheckHotKey())
		w.reopenOffline()
		w.ok(w.pool.CheckHotKey())
	})
}

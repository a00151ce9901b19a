package logwriter

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/testpool"
	"github.com/splitkey/splitkey/internal/node/logkeeper"
)

// A thief has filled operator 5's log, so that it shows no standing. It must not go on obeying that thief.
func TestAnOperatorWithAFullLogHearsOfANewHotKey(t *testing.T) {
	inWorld(t, 5, func(w *world) {
		other := testpool.Definition(5, func(d *manifest.PoolDefinition) { d.Name = "other" })
		w.must(os.WriteFile(filepath.Join(w.folders[5], "other.json"), other.Text(), 0o600))
		w.must(os.WriteFile(filepath.Join(w.folders[5], fmt.Sprintf("%x.dropped", w.pool[:])), make([]byte, 6<<20), 0o600))
		w.keeper(5).RoomMiB = 1
		time.Sleep(time.Minute)

		c := w.command(nil)
		w.expect(c.Sync(w.Context()).Silent[5], "pool_log_mib")
		next := poollog.HotKey{Number: poollog.MomentOf(time.Now()), Key: manifest.KeyOf(testpool.Key("next"))}
		w.must(c.Announce(w.Context(), *testpool.Mandate(c.Log.State(), poollog.Order{HotKey: &next})))
		if w.keeper(5).Access(w.pool, manifest.KeyOf(testpool.HotKey)) == logkeeper.Hot {
			w.Error("it still obeys the stolen key")
		}
	})
}

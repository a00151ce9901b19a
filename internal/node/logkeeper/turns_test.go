package logkeeper

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

func TestAKeyWaitsOnlyBehindItsOwnKind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		folder := t.TempDir()
		must(t, os.WriteFile(filepath.Join(folder, "pool.json"), definition.Text(), 0o600))
		k := newKeeper(folder)
		hungUp := make(chan struct{})
		close(hungUp)
		giveUp, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()

		for _, key := range []manifest.Key{manifest.KeyOf(testpool.HotKey), manifest.KeyOf(manifest.ReaderKey(poolID))} {
			_, err := call{pool: k.pools()[poolID], caller: key, hungUp: giveUp.Done()}.awaitTurn()
			must(t, err)
			_, err = call{pool: k.pools()[poolID], caller: key, hungUp: hungUp}.awaitTurn()
			if err == nil {
				t.Error("a second request of one key gets to the log, though its connection is closed")
			}
		}
	})
}

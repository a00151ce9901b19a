package coordinator_test

import (
	"crypto/ed25519"
	"maps"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/disk"
	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
	"github.com/splitkey/splitkey/internal/pool/folder"
	"github.com/splitkey/splitkey/internal/pool/logcopy"
	"github.com/splitkey/splitkey/internal/pool/planner"
)

func (w *world) openReader() *coordinator.Pool {
	return w.openWith("pool", folder.Access{Password: password, Reader: true})
}

func TestAReaderSeesAWholeStateAtEachStepOfAWriter(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		var steps int
		var records uint64
		last := ""
		w.pool.Progress = func(step string, _, _ int) {
			if step == last {
				return
			}
			before, reader := w.files(), w.openReader()
			status := must(reader.Summary(w.Context()))
			w.ok(reader.Close())
			count := status.Planned + len(status.Validators)
			if !status.Log.HasHotKey || status.Log.Unread != "" || status.Log.Height < records || count != 2 || !maps.Equal(before, w.files()) {
				w.Errorf("at %q the folder has changed, or the status is wrong: %+v", step, status)
			}
			steps, records, last = steps+1, status.Log.Height, step
		}
		w.ok(w.pool.Plan([][]id{four, four}, planner.ValidatorOptions{}))
		w.done(w.pool.Create(w.Context()))
		must(w.pool.ReplaceHotKey(w.Context(), vault.Light))
		if steps < 10 {
			w.Errorf("there were only %d steps", steps)
		}
	})
}

func TestAWriterWaitsForAReaderAndNotForAWriter(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.refused(disk.ErrLocked.Error(), errorOf(coordinator.Open(w.path("pool"), password)))
		w.ok(w.pool.Close())
		reader := w.openReader()
		w.equal("whether the first reader saves nothing", reader.Folder().ReadOnly(), false)
		w.equal("whether a second one does", w.openReader().Folder().ReadOnly(), true)
		began := time.Now()
		w.openWith("pool", folder.Access{Password: password, Waiting: func() {
			time.AfterFunc(time.Second, func() { _ = reader.Close() })
		}})
		if time.Since(began) < time.Second {
			w.Error("the writer did not wait")
		}
	})
}

func TestAFolderWithNoKeyTakesNoForgedSnapshot(t *testing.T) {
	for _, forger := range []string{"a stranger", "a former hot key", "a former hot key, with an old store"} {
		t.Run(forger, func(t *testing.T) {
			inWorld(t, 4, func(w *world) {
				w.create(four)
				forged, key, old := *w.pool.FinalState(), w.pool.Folder().HotKey(), w.store()
				if forger == "a stranger" {
					_, key, _ = ed25519.GenerateKey(nil)
				} else {
					must(w.pool.ReplaceHotKey(w.Context(), vault.Light))
				}
				if strings.HasSuffix(forger, "old store") {
					w.restore(old)
				}
				forged.HotKey.Key, forged.AddedAddresses = manifest.KeyOf(key), []duty.Address{{0xba, 0xd}}
				w.ok(os.WriteFile(w.path("pool", folder.StateFile), logcopy.SignSnapshot(key, &forged, nil), 0o600))

				reader := w.openReadOnly()
				w.ok(reader.ReadLog(w.Context()))
				w.equal("the added addresses", len(reader.State().AddedAddresses), 0)
				w.equal("the records", int(reader.State().Records), w.laneLength())
			})
		})
	}
}

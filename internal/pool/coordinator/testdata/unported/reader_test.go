package coordinator_test

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// openReadOnly opens the pool's folder with no password, while the world's own pool holds the lock.
func (w *world) openReadOnly() *coordinator.Pool {
	p := must(coordinator.OpenWith(w.Context(), w.path("pool"), coordinator.Access{ReadOnly: true}))
	w.Cleanup(func() { _ = p.Close() })
	p.Dial = w.dial
	return p
}

// files returns all that the pool's folder holds, by path.
func (w *world) files() map[string]string {
	files := map[string]string{}
	w.ok(filepath.WalkDir(w.path("pool"), func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[path] = string(must(os.ReadFile(path)))
		}
		return err
	}))
	return files
}

func TestAReaderThatIsCutOffAtAnyStepChangesNothing(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		old := w.store()
		w.create(four)
		w.reopen(old) // so the reader has entries and a certificate to fetch
		before := w.files()
		steps := int32(0)
		for wasCut := true; wasCut; steps++ {
			var passed atomic.Int32
			w.hooks(nil, func(id, bool, []byte) error {
				if passed.Add(1) > steps {
					return errors.New("connection reset")
				}
				return nil
			})
			reader := w.openReadOnly()
			status, err := reader.Summary(w.Context())
			w.ok(reader.Close())
			wasCut = passed.Load() > steps
			ready := err == nil && len(status.Validators) == 1 && status.Validators[0].CanSign()
			if !maps.Equal(before, w.files()) || steps == 0 && ready || !wasCut && !ready {
				t.Fatalf("after %d messages the folder has changed, or the status is wrong: %+v, %v", steps, status, err)
			}
		}
		if steps < 12 {
			t.Errorf("a status has only %d steps", steps)
		}
	})
}

package logkeeper

import (
	"os"
	"testing"

	"github.com/splitkey/splitkey/internal/keys/manifest"
)

func TestTheStoredLogsHaveAPoolThatIsNoLongerServed(t *testing.T) {
	run(t, newTestPool, func(w *world) {
		w.write(func() { w.Create(members, 1) })
		w.finalise()
		k := w.start(1, "")
		k.stop()
		definition := manifest.Files(k.Folder)[0]
		must(w, os.Rename(definition, definition+StoppedSuffix))
		if StoredLogs(k.Folder, k.Self.Identity, 0)[poolID].Final == nil {
			w.Error("its log is left out")
		}
	})
}

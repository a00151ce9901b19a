package logkeeper

import (
	"testing"

	"github.com/splitkey/splitkey/internal/lab/testpool"
)

func TestARestartVerifiesOnlyTheProofsThatHaveNotHeld(t *testing.T) {
	run(t, newTestPool, func(w *world) {
		forged := testpool.Ticket(1)
		w.write(func() {
			w.Create(members, 1)
			must(w, w.Order(testpool.Create(members, forged)))
			entry := w.Switches(w.Deal(forged, testpool.Secret(1)))
			entry.Switches.List[0].Sharing[0]++
			if w.Write(entry) == nil {
				w.Fatal("the forged switch counts")
			}
		})
		w.finalise()
		k := w.start(1, "")
		k.stop()
		w.expectStored(k)

		// Only a false verdict in the file can show that a start goes by those.
		var items [][]byte
		proved := 0
		file := frameFile(k.file("records"))
		must(w, file.scan(0, func(item []byte, _ int64) bool {
			stored := testpool.Must(RecordFormat.Decode(item))
			if stored.Proved {
				proved++
			}
			stored.Proved = true
			items = append(items, RecordFormat.Encode(stored))
			return true
		}))
		must(w, file.save(items...))
		if StoredLogs(k.Folder, 0)[poolID].Final.Validator(forged).Newest() == nil || proved != 1 {
			w.Errorf("the file has %d proved records, or a start verifies those again", proved)
		}
	})
}

package logkeeper

import (
	"testing"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

func TestARestartVerifiesOnlyTheProofsThatHaveNotHeld(t *testing.T) {
	run(t, newTestPool, func(w *world) {
		forged := testpool.ValidatorID(1)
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
		var word anchor.Word
		proved := 0
		file := frameFile(k.file("records"))
		must(w, file.scan(0, func(item []byte, _ int64) bool {
			stored := testpool.Must(RecordFormat.Decode(item))
			if stored.Proved != nil {
				proved++
			}
			word = word.Next(stored.Record.Header)
			stored.Proved = new(manifest.Sign(k.Identity, ownFold{Lane: stored.Lane, Proved: word}.digest()))
			items = append(items, RecordFormat.Encode(stored))
			return true
		}))
		must(w, file.save(items...))
		if StoredLogs(k.Folder, k.Self.Identity, 0)[poolID].Final.Validator(forged).Newest() == nil || proved != 1 {
			w.Errorf("the file has %d proved records, or a start verifies those again", proved)
		}
		if StoredLogs(k.Folder, testpool.Record(2).Identity, 0)[poolID].Final.Validator(forged).Newest() != nil {
			w.Error("another operator takes those verdicts")
		}
	})
}

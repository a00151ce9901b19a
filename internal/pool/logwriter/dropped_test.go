package logwriter

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"testing"

	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/lab/testpool"
)

// plantDropped has an operator say that a takeover has dropped some entries.
func (w *world) plantDropped(operator id, entries ...poollog.Decided) {
	var framed []byte
	for _, entry := range entries {
		record := poollog.DecidedFormat.Encode(&entry)
		frame := append(binary.BigEndian.AppendUint32(nil, uint32(len(record))), record...)
		checksum := crc32.Checksum(frame, crc32.MakeTable(crc32.Castagnoli))
		framed = binary.BigEndian.AppendUint32(append(framed, frame...), checksum)
	}
	w.must(os.WriteFile(filepath.Join(w.folders[operator], fmt.Sprintf("%x.dropped", w.pool[:])), framed, 0o600))
	w.start(operator)
}

func TestADroppedEntryCountsOnlyIfItsWitnessesHaveDecidedIt(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		c := w.command(testpool.HotKey)
		first := c.Log.State()
		w.must(c.order(create(1)))
		genuine := testpool.Decide(first, poollog.Change{Mandate: testpool.Mandate(first, create(2))})
		forged := testpool.Decide(first, poollog.Change{Mandate: testpool.Mandate(first, create(3))})
		forged.Quorum.Votes = forged.Quorum.Votes[:2]
		w.plantDropped(1, forged)
		w.plantDropped(2, genuine)
		c.Sync(w.Context())
		fetched, _ := c.FetchDropped(w.Context(), nil)
		if len(fetched) != 1 || fetched[0].Digest() != genuine.Digest() {
			w.Errorf("it has fetched %d entries, want the genuine one alone", len(fetched))
		}
	})
}

package logkeeper

import (
	"math"
	"os"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/keys/lane"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

func TestAFullLogStaysWithinItsRoom(t *testing.T) {
	tier.Slow(t)
	for name, fill := range map[string]func(*world){
		"bodies": func(w *world) {
			for w.State.Spent() < 1100<<10 {
				w.order(10)
			}
		},
		"a stranger's seals": func(w *world) {
			for i := range 80 {
				w.ledger.Submit(anchor.Append{Lane: w.State.Lane.ID, Seal: make([]byte, anchor.MaxSeal), Body: []byte{byte(i)}}.Call())
			}
			w.finalise()
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, newTestPool, func(w *world) {
				const room = 1 << 20
				k, _, _ := w.startWithSecondPool(func(c *Config) { c.RoomMiB = room >> 20 })
				fill(w)
				w.finalise()
				file, err := os.Stat(string(newArchive(k.Folder, poolID, manifest.Key{}, nil).records))
				must(w, err)
				if cause := k.Health()[1].Cause; cause != Full || file.Size() > room || file.Size() < room-lane.MaxBody-anchor.MaxSeal {
					w.Errorf("the file has %d bytes of %d, and the cause is %q", file.Size(), room, cause)
				}
			})
		})
	}
}

func TestFramingBoundsTheLargestRecord(t *testing.T) {
	h := anchor.Header{Time: math.MaxUint64, Size: math.MaxUint32, Block: math.MaxUint64, Seal: make([]byte, anchor.MaxSeal)}
	h.BodyHash[0] = 1
	stored := storedRecord{anchor.Lane{1}, lane.Record{Header: h, Body: make([]byte, lane.MaxBody)}, &manifest.Signature{1}}
	if taken := int64(len(appendFrame(nil, RecordFormat.Encode(&stored))) - lane.MaxBody); taken > framingOf(h) {
		t.Errorf("it takes %d bytes beside its body, and %d are counted", taken, framingOf(h))
	}
}

package coordinator_test

import (
	"context"
	"testing"

	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// One entry has the log's first proof, for a key that is imported again, and another key's first watermark.
func TestAHistoryBesideTheLogsFirstProofIsKept(t *testing.T) {
	for name, first := range map[string]bool{"it comes before the proof": true, "it comes after the proof": false} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 5, func(w *world) {
				w.killEach(5) // neither member nor witness
				again, fresh := oneKey(), oneKey()
				w.done(w.importTo(again, four...))
				for _, m := range []id{3, 4} { // old disks, so its second import deals anew
					w.nodes[m].change(func(c *sharedb.Contents) { clear(c.Validators) })
				}
				both := append(withHistory(again), withHistory(fresh)...)
				if first {
					both[0], both[1] = both[1], both[0]
				}
				w.dieAfterTheSharings(both)
				w.keepsHistory(fresh)
			})
		})
	}
}

// dieAfterTheSharings interrupts an import as soon as its sharings are in the log.
func (w *world) dieAfterTheSharings(keys wholeKeys) {
	ctx, cancel := context.WithCancel(w.Context())
	defer cancel()
	ticket := manifest.ImportTicket(keys[0].Secret.PublicKey())
	had := len(w.pool.State().Imports(ticket))
	w.hooks(nil, func(id, bool, []byte) error {
		if len(w.pool.State().Imports(ticket)) > had {
			cancel()
			return context.Canceled
		}
		return nil
	})
	o, err := w.pool.Import(ctx, keys, 4, 0, coordinator.ValidatorOptions{Committee: four})
	w.hooks(nil, nil)
	w.Logf("the interrupted import: %v, %v", o, err)
}

package coordinator_test

import (
	"context"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

func (n *node) fillDisk() {
	n.disk.SetHook(func(op memdisk.Op) error {
		if op.Kind == memdisk.Write {
			return memdisk.ShortWrite(0)
		}
		return nil
	})
}

func TestTriesBesideAFullDiskDoNotBlockItsReplacement(t *testing.T) {
	for name, restarts := range map[string]bool{"it keeps running": false, "it restarts before each try": true} {
		t.Run(name, func(t *testing.T) {
			inWorld(t, 5, func(w *world) {
				w.create(four)
				for range 8 {
					if restarts {
						w.nodes[4].kill()
						w.nodes[4].start()
					}
					w.nodes[4].fillDisk()
					w.fails("check the disk", must(w.pool.Refresh(w.Context(), nil)))
				}
				if kept := len(w.nodes[1].stored().Pending); !restarts && kept != 1 {
					w.Errorf("a healthy member keeps %d shares, want only that of the first attempt", kept)
				}
				w.done(w.pool.Replace(w.Context(), 4, 5))
			})
		})
	}
}

func TestTheSharesOfAFailedMoveCountAsUnused(t *testing.T) {
	inWorld(t, 8, func(w *world) {
		w.create(four)
		w.nodes[8].fillDisk()
		w.fails("check the disk", must(w.pool.Move(w.Context(), nil, lastFour)))
		must(w.pool.Discard(w.Context()))
		for m, want := range map[id]int{1: 0, 5: 1, 6: 1, 7: 1} {
			if got := w.nodes[m].stored().Unused(w.pool.State()); got != want {
				w.Errorf("operator %d has %d unused shares, want %d", m, got, want)
			}
		}
	})
}

func TestAKeyMovesBackIfTwoNewcomersDieBeforeTheHandover(t *testing.T) {
	known.Bug(t, "C541", "only 2 of its 4 new members have proved their shares")
	inWorld(t, 6, func(w *world) {
		w.create(four)
		w.killedAt("waiting for finality", 1, func(ctx context.Context) { _, _ = w.pool.Move(ctx, nil, []id{1, 2, 5, 6}) })
		w.nodes[5].kill()
		w.nodes[6].kill()
		w.pass(5)
		w.done(w.pool.With(coordinator.Options{Without: []id{5, 6}}).Move(w.Context(), nil, four))
	})
}

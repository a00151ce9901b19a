package coordinator_test

import (
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/pool/coordinator"
)

// membersKeepHistory is keepsHistory for an import that may deal anew, which only the next survey shows the pool.
func (w *world) membersKeepHistory(keys wholeKeys) {
	w.Helper()
	w.done(w.importKeys(keys, 0))
	for m, n := range w.nodes {
		if low := n.stored().Validators[keys[0].Secret.PublicKey()].Newest().LowWatermark; !low.Covers(longHistory) {
			w.Errorf("operator %d starts from %+v, under the history", m, low)
		}
	}
}

func TestAnImportCoversAHistoryThatATakeoverHasDropped(t *testing.T) {
	for name, fills := range map[string]bool{"it comes back": false, "a thief has left it no room": true} {
		for _, earlier := range [][]id{nil, {4}, {3, 4}} {
			t.Run(name, func(t *testing.T) {
				inWorld(t, 4, func(w *world) {
					w.runsAnEarlierBuild(earlier...)
					keys := oneKey()
					w.done(w.importKeys(keys, 0))
					first, kept := outcomes(w.pool.Validators()[0]), w.pool.State().Height
					w.loseImport(keys)
					w.takeOver(coordinator.TakeoverOptions{Keep: &kept})
					if fills {
						w.ok(w.hotKey().append(poollog.Change{Watermarks: slices.Repeat(first, poollog.MaxImportWatermarks-1)}))
					}
					w.ok(w.pool.AppendDropped(w.Context()))
					w.membersKeepHistory(keys)
				})
			})
		}
	}
}

func TestAThiefsDroppedWatermarkPutsOffNoStart(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys := oneKey()
		w.done(w.importKeys(keys, 0))
		first, kept := outcomes(w.pool.Validators()[0]), w.pool.State().Height
		junk := slices.Clone(first)
		junk[0].Watermark.Target = 50
		w.ok(w.hotKey().append(poollog.Change{Watermarks: junk}))
		w.takeOver(coordinator.TakeoverOptions{Keep: &kept})
		w.ok(w.hotKey().append(poollog.Change{Watermarks: slices.Repeat(first, poollog.MaxImportWatermarks-1)}))
		w.done(w.importKeys(keys, 0))
		if low := w.lowWatermark(keys); low.Target >= 50 {
			w.Errorf("the members start from %+v", low)
		}
	})
}

// No copy is fuller than the certificate, so the members wait for nothing, and would sign under the history.
func TestAThiefsCopiesOfAWatermarkKeepNoFullerHistoryOut(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		keys := oneKey()
		w.done(w.importKeys(keys, 0))
		copies := slices.Repeat(outcomes(w.pool.Validators()[0]), poollog.MaxImportWatermarks-1)
		w.ok(w.hotKey().append(poollog.Change{Watermarks: copies}))
		w.membersKeepHistory(withHistory(keys))
	})
}

package logkeeper

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/lab/testpool"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

// startBesideManyKeys starts an operator that has a seat in one of the pool's many validators.
func (w *world) startBesideManyKeys() *running {
	w.order(40)
	w.write(func() { w.Create(testpool.IDs(2, 5), 1) })
	w.finalise()
	k := w.start(5, "")
	if loose, _ := k.Final(poolID).Footprint(); loose > 2*mostOfOthers || k.Final(poolID).Count() <= 2*mostOfOthers {
		w.Errorf("%d of %d validators are in memory", loose, k.Final(poolID).Count())
	}
	return k
}

func TestDamagedPagesChangeNoVerdict(t *testing.T) {
	tier.Slow(t)
	tier.Race(t)
	early := func(int) int { return 100 }
	for name, damage := range map[string]func(path string) error{
		"none":     func(string) error { return nil },
		"a page":   func(path string) error { return flipByte(path, early) },
		"the name": func(path string) error { return flipByte(path, func(int) int { return 0 }) },
		"cut":      func(path string) error { return os.Truncate(path, 100) },
		"removed":  os.Remove,
	} {
		for _, restarts := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " ", restarts), func(t *testing.T) {
				run(t, newTestPool, func(w *world) {
					k := w.startBesideManyKeys()
					if must(w, damage(k.file("pages"))); restarts {
						k = w.restart(k)
					}
					if seats := slices.Collect(k.Final(poolID).Seats(5)); len(seats) != 1 {
						w.Errorf("the operator has %d seats", len(seats))
					}
					w.write(func() { must(w, w.Switch(w.Deal(testpool.ValidatorID(0), testpool.Secret(0)))) })
					w.finalise()
					w.expect(k, w.State.Count(), w.State.Count(), "")
					if !bytes.Equal(k.Final(poolID).Snapshot(), w.State.Snapshot()) {
						w.Error("the operator has another state than the pool")
					}
					w.expectStored(k)
				})
			})
		}
	}
}

func TestOnlyAnOperatorsOwnSnapshotSparesItTheFold(t *testing.T) {
	run(t, newTestPool, func(w *world) {
		k := w.startBesideManyKeys()
		k.stop()
		for id, want := range map[cluster.OperatorID]bool{5: true, 4: false} {
			// Files that are only read get no pages, so those can only be the snapshot's.
			state := StoredLogs(k.Folder, testpool.Record(id).Identity, 0)[poolID].Final
			if _, shelved := state.Footprint(); shelved > 0 != want || !bytes.Equal(state.Snapshot(), w.State.Snapshot()) {
				w.Errorf("operator %d goes by %d bytes of pages, or has another state than the pool", id, shelved)
			}
		}
	})
}

package coordinator_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/known"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
)

// backup is an operator's vault, and its files of the log.
type backup struct {
	vault *memdisk.Disk
	files map[string][]byte
}

func (n *node) backUp() backup {
	b := backup{vault: n.disk.Durable(), files: map[string][]byte{}}
	pool := n.w.pool.State().Pool
	for _, path := range must(filepath.Glob(filepath.Join(n.folder, fmt.Sprintf("%x.*", pool[:])))) {
		b.files[path] = must(os.ReadFile(path))
	}
	return b
}

// importAfterALoss has witnesses 1 to 3 decide an import while witness 4 is down. Each then loses its log, and gets back
// what restore gives it. The key's members are out of reach, and the pool's store is from a backup.
func importAfterALoss(t *testing.T, restore func(*node, backup)) {
	importAfterALossAnd(t, func(*world) {}, restore)
}

func importAfterALossAnd(t *testing.T, afterImport func(*world), restore func(*node, backup)) {
	shape{operators: 12, capacity: 10}.run(t, func(w *world) {
		keys, first, second := oneKey(), []id{5, 6, 7, 8}, []id{9, 10, 11, 12}
		w.ok(w.pool.SetWitnesses(w.Context(), four))
		w.ok(w.pool.SetDelay(w.Context(), 2*poolDelay))
		w.pass(1)
		old, backups := w.store(), map[id]backup{}
		for _, m := range four[:3] {
			backups[m] = w.nodes[m].backUp()
		}
		w.swapOperators(append([]id{4}, second...), nil)
		w.done(w.importTo(keys, first...))
		afterImport(w)
		w.pass(1)
		w.swapOperators(append([]id{1, 2, 3}, first...), nil)
		for m, b := range backups {
			w.nodes[m].loseLog(w.pool.State().Pool)
			restore(w.nodes[m], b)
		}
		w.swapOperators(nil, slices.Concat(four, second))
		w.reopen(old)
		w.Logf("the second import: %v", errorOf(w.importTo(keys, second...))) // a refusal would do
		w.oneCommittee(keys[0].Secret.PublicKey())
	})
}

func (n *node) restoreVault(b backup) { n.disk = b.vault }

func (n *node) restoreLog(b backup) {
	for path, data := range b.files {
		n.w.ok(os.WriteFile(path, data, 0o600))
	}
}

func TestThreeWitnessesWithOldLogsLetNoSecondCommitteeIn(t *testing.T) {
	t.Parallel()
	importAfterALoss(t, (*node).restoreLog)
}

func TestThreeWitnessesWithOldVaultsAndNoLogsLetNoSecondCommitteeIn(t *testing.T) {
	t.Parallel()
	importAfterALoss(t, (*node).restoreVault)
}

// Nothing on any disk in reach is from after the backups, so all see what they would if no import had been decided.
func TestThreeWitnessesWithWholeOldDisksLetNoSecondCommitteeIn(t *testing.T) {
	t.Parallel()
	known.Bug(t, "S28", importedTwice)
	importAfterALoss(t, func(n *node, b backup) {
		n.restoreVault(b)
		n.restoreLog(b)
	})
}

func (w *world) loseLogs(ids ...id) {
	w.swapOperators(four, nil)
	for _, m := range ids {
		w.nodes[m].loseLog(w.pool.State().Pool)
	}
	w.swapOperators(nil, four)
	w.pass(1)
}

func TestOneLostLogNeedsNoWord(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		w.create(four)
		w.loseLogs(2)
		if log := w.status().Log; !log.CanDecide {
			w.Errorf("the status is %+v", log)
		}
		w.ok(w.pool.SetDelay(w.Context(), 2*poolDelay))
	})
}

func TestWitnessesThatHaveLostTheirLogsVoteOnTheGuardiansWord(t *testing.T) {
	for _, lost := range [][]id{four[:2], four} {
		t.Run(fmt.Sprint(len(lost)), func(t *testing.T) {
			inWorld(t, 4, func(w *world) {
				w.create(four)
				w.loseLogs(lost...)
				w.refused("have lost their files of the log", w.pool.SetDelay(w.Context(), 2*poolDelay))
				if log := w.status().Log; log.CanDecide || !slices.Equal(log.Awaited, lost) {
					w.Fatalf("the status is %+v", log)
				}
				w.ok(w.pool.SayGone(w.Context(), lost))
				w.ok(w.pool.SetDelay(w.Context(), 2*poolDelay))
			})
		})
	}
}

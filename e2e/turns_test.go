package e2e

import (
	"maps"
	"runtime"
	"slices"
	"testing"

	"golang.org/x/sync/semaphore"

	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// Scenarios keep real time, and their slots all begin on whole seconds. So what counts is the work that they bring to the start
// of one slot, which differs tenfold between them. It is reckoned in units of about 2 ms each; see journal/decisions/ten-minutes.md.
const (
	roomOfACore = 260
	leastWork   = 12 // what even the smallest takes, to start and to be audited
)

var (
	allRoom  = int64(roomOfACore * runtime.NumCPU())
	freeRoom = semaphore.NewWeighted(allRoom)
)

// takeTurn waits until the processors have room for a scenario, and keeps that room until the test ends.
func takeTurn(t *testing.T, path string) {
	s, err := scenario.Load(path)
	if err != nil {
		t.Fatal(err)
	}
	work := int64(s.Operators * slices.Max(slices.Collect(maps.Keys(s.CommitteeSizes))))
	if s.Aggregation || s.SyncCommittee > 0 {
		work *= 3
	}
	work = min(work+leastWork, allRoom)
	if err := freeRoom.Acquire(t.Context(), work); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { freeRoom.Release(work) })
}

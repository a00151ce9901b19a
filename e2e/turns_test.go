package e2e

import (
	"maps"
	"path"
	"runtime"
	"slices"
	"sync"
	"testing"

	"golang.org/x/sync/semaphore"

	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// These tests keep real time, so only as many run at once as the cores can carry.
//
// All scenarios begin their slots on whole seconds. So what counts is the work that each brings to the start of one
// slot, which differs tenfold between them. A unit of work is about 2 ms: see journal/decisions/tests-that-fit.md.
const (
	roomOfACore = 130
	leastWork   = 12 // what even the smallest scenario takes, to start and to be audited

	// The reckoning leaves out bursts and DKGs, and a large machine may share its cores. So the rest stay free.
	mostCores = 12

	// Some tests take all the processor that they can get.
	browserWork     = 2 * roomOfACore
	walkThroughWork = 2 * roomOfACore // each of its commands derives a key from a password
	stageWork       = 90              // five operators that restart, and a pool
)

var (
	allRoom  = int64(roomOfACore * min(runtime.GOMAXPROCS(0), mostCores))
	freeRoom = semaphore.NewWeighted(allRoom)
	haveRoom sync.Map // the names of the tests that hold room
)

// takeTurn waits until the cores have room for so much work, and keeps that room until the test ends.
//
// A test that waited while it held room could block all others for good.
// So only the first call of a test and its subtests counts, and that call must ask for the most.
func takeTurn(t *testing.T, work int64) {
	for name := t.Name(); name != "."; name = path.Dir(name) {
		if _, has := haveRoom.Load(name); has {
			return
		}
	}
	work = min(work, allRoom)
	if err := freeRoom.Acquire(t.Context(), work); err != nil {
		t.Fatal(err)
	}
	haveRoom.Store(t.Name(), true)
	t.Cleanup(func() {
		haveRoom.Delete(t.Name())
		freeRoom.Release(work)
	})
}

// workOf reckons the work of a scenario's slot.
func workOf(t *testing.T, file string) int64 {
	s, err := scenario.Load(file)
	if err != nil {
		t.Fatal(err)
	}
	work := int64(s.Operators * slices.Max(slices.Collect(maps.Keys(s.CommitteeSizes))))
	if s.Aggregation || s.SyncCommittee > 0 {
		work *= 3
	}
	if work > roomOfACore {
		work *= 2 // one core cannot carry it, so it gets cores to spare
	}
	return work + leastWork
}

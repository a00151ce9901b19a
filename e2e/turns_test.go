package e2e

import (
	"cmp"
	_ "embed"
	"maps"
	"path"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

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
	mostCores = 16

	// Some tests take all the processor that they can get.
	browserWork     = 2 * roomOfACore
	walkThroughWork = roomOfACore * 9 / 10 // each of its commands derives a key from a password, and then waits for finality
	stageWork       = 90                   // five operators that restart, and a pool
)

// usualLength stands for the length of a test that has no record.
const usualLength = time.Minute

// lengths has the seconds and the name of each turn in a run of CI. `make times` writes it.
//
//go:embed testdata/turns.txt
var lengths string

func lengthOf(name string) time.Duration {
	for line := range strings.Lines(lengths) {
		if seconds, has := strings.CutSuffix(line, " "+name+"\n"); has {
			return must(time.ParseDuration(seconds + "s"))
		}
	}
	return usualLength
}

var (
	allRoom  = int64(roomOfACore * min(runtime.GOMAXPROCS(0), mostCores))
	turns    = newQueue(allRoom)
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
	// Parallel tests begin together, and the long ones must come to the empty queue first.
	length := lengthOf(t.Name())
	time.Sleep(max(0, time.Second-length/300))
	work = min(work, allRoom)
	<-turns.join(work, length)
	began := time.Now()
	haveRoom.Store(t.Name(), true)
	t.Cleanup(func() {
		t.Logf("its turn took %d units of room for %.0f s", work, time.Since(began).Seconds()) // lab/testrun reads this
		haveRoom.Delete(t.Name())
		turns.leave(work)
	})
}

// queue hands out room, to the longest of the waiting tests first. A long test that began last would end alone.
type queue struct {
	mu      sync.Mutex
	free    int64
	waiting []waiter // the longest first
}

type waiter struct {
	work   int64
	length time.Duration
	turn   chan struct{}
}

func newQueue(room int64) *queue { return &queue{free: room} }

// join returns a channel that is closed once the room is the caller's.
func (q *queue) join(work int64, length time.Duration) <-chan struct{} {
	q.mu.Lock()
	defer q.mu.Unlock()
	w := waiter{work, length, make(chan struct{})}
	q.waiting = append(q.waiting, w)
	slices.SortStableFunc(q.waiting, func(a, b waiter) int { return cmp.Compare(b.length, a.length) })
	q.admit()
	return w.turn
}

func (q *queue) leave(work int64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.free += work
	q.admit()
}

func (q *queue) admit() {
	for len(q.waiting) > 0 && q.waiting[0].work <= q.free {
		q.free -= q.waiting[0].work
		close(q.waiting[0].turn)
		q.waiting = q.waiting[1:]
	}
}

func TestTheLongestWaitingTestGoesFirstAndNoneOverfillsTheRoom(t *testing.T) {
	q := newQueue(10)
	first, short, long := q.join(8, time.Second), q.join(3, time.Second), q.join(9, time.Hour)
	expect := func(want ...bool) {
		t.Helper()
		for i, turn := range []<-chan struct{}{first, short, long} {
			began := false
			select {
			case <-turn:
				began = true
			default:
			}
			if began != want[i] {
				t.Errorf("test %d has begun: %v, want %v", i, began, want[i])
			}
		}
	}
	expect(true, false, false)
	q.leave(8)
	expect(true, false, true)
	q.leave(9)
	expect(true, true, true)
}

// takeTurnToPlay is takeTurn for a scenario's file.
func takeTurnToPlay(t *testing.T, file string) { takeTurn(t, workOf(t, file)) }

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

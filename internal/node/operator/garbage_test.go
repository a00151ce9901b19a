package operator

import (
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/lab/tier"
)

func TestMemoryLimitFollowsTheLiveHeap(t *testing.T) {
	tier.RealTime(t)
	t.Setenv("GOGC", "")
	t.Setenv("GOMEMLIMIT", "")
	collectOnlyWhenFull()
	const size = 64 << 20
	await := func(what string, reached func(limit int64) bool) {
		for deadline := time.Now().Add(time.Minute); !reached(debug.SetMemoryLimit(-1)); runtime.GC() {
			if time.Now().After(deadline) {
				t.Fatalf("the limit never %s: it is %d", what, debug.SetMemoryLimit(-1))
			}
		}
	}
	live := make([]byte, size)
	await("rose", func(limit int64) bool { return limit > 2*size && limit < 3*size })
	noteLogHeap(size)
	await("left a log no room to double", func(limit int64) bool { return limit > size && limit < 2*size })
	noteLogHeap(-size)
	runtime.KeepAlive(live)
	await("fell", func(limit int64) bool { return limit < size })
}

func TestAnOverloadedOperatorsHeapGetsRoomToDouble(t *testing.T) {
	tier.RealTime(t)
	const size = 256 << 20
	live := make([]byte, size)
	overloaded.Store(true)
	defer overloaded.Store(false)
	t.Setenv("GOGC", "")
	t.Setenv("GOMEMLIMIT", "")
	collectOnlyWhenFull()
	for deadline := time.Now().Add(time.Minute); debug.SetMemoryLimit(-1) < 2*size; runtime.GC() {
		if time.Now().After(deadline) {
			t.Fatalf("the limit stays at %d", debug.SetMemoryLimit(-1))
		}
	}
	runtime.KeepAlive(live)
}

func TestASlotsGarbageSetsOffNoCollectionOfALargeHeap(t *testing.T) {
	const live, slotsGarbage = 650 << 20, 380 << 20 // as measured with 500,000 seats
	if room := roomFor(live); room > live/8 {
		t.Errorf("a start has room for %d MiB of garbage", room>>20)
	}
	onDuty.Store(true)
	defer onDuty.Store(false)
	if room := roomFor(live); room/10*7 < slotsGarbage {
		t.Errorf("a slot's garbage would set off a collection, with room for %d MiB", room>>20)
	}
}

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
	const live = 650 << 20 // as measured with 500,000 seats
	if room := roomFor(live); room > live/4 {
		t.Errorf("a start has room for %d MiB of garbage", room>>20)
	}
	defer slotsGarbage.Store(0)
	for _, garbage := range []int64{10 << 20, 150 << 20, 380 << 20} {
		var meter garbageMeter
		total := int64(0)
		for _, slot := range []int64{2 << 30, garbage, garbage, 1 << 30} { // a start, two slots, and one with an epoch's lists
			total += slot
			slotsGarbage.Store(meter.usualSlot(uint64(total), live))
		}
		room := roomFor(live)
		if room/10*7 < garbage || room > max(live/4, 2*garbage) {
			t.Errorf("a slot has %d MiB of garbage, and room for %d", garbage>>20, room>>20)
		}
		if due := isDue(live, uint64(live+garbage)); due != (2*garbage > room/10*7) {
			t.Errorf("with %d MiB of garbage in each slot, a collection is due after one: %v", garbage>>20, due)
		}
	}
}

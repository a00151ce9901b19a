package operator

import (
	"context"
	"runtime"
	"runtime/metrics"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// overloadSlots is for how long an operator counts as overloaded, after a slot in which many duties failed.
const overloadSlots = 64

// collectWhenQuiet collects a large heap's garbage just after each slot's deadline, if the next slot's would not fit.
// Otherwise the heap fills when the attestations are under way, and one collection of 500 MiB takes a second of CPU.
// A rewrite of its slashing store comes then too.
// It also trades memory for time while the operator is overloaded.
func (o *operator) collectWhenQuiet(ctx context.Context) {
	var badSlots uint64
	var meter garbageMeter
	slotsLeft := 0
	for wait.Sleep(ctx, o.untilDue(0)) {
		if live, _ := heapSizes(); live > 2*ampleHeap && o.Chain() != nil {
			wait.Sleep(ctx, o.Chain().Span(duty.SubmitPause)) // until the deadline's misses are counted
		}
		slotsLeft = max(0, slotsLeft-1)
		if now := o.driver.BadSlots(); now > badSlots {
			badSlots = now
			slotsLeft = overloadSlots
		}
		live, withGarbage := heapSizes()
		large := live > 2*ampleHeap
		needsRoom := large && slotsLeft > 0
		changed := overloaded.Swap(needsRoom) != needsRoom
		if large && o.Chain() != nil {
			changed = startLimit.Swap(0) != 0 || changed
			slotsGarbage.Store(meter.usualSlot(allocated(), live))
		}
		if large {
			o.platform.Post(o.driver.TidyStore)
		}
		if changed || large && isDue(live, withGarbage) {
			runtime.GC() // which also moves the memory limit
		}
		if o.seams.tidy != nil {
			o.seams.tidy()
		}
	}
}

// isDue reports whether the next slot's garbage would set off a collection.
func isDue(live, withGarbage uint64) bool {
	return int64(withGarbage)-int64(live)+slotsGarbage.Load() > roomFor(max(0, int64(live)-logHeap.Load()))/10*7
}

// garbageMeter follows what each slot allocates.
type garbageMeter struct {
	allocated uint64 // since the process began, as of the last slot
	slots     [3]int64
}

// usualSlot returns the middle one of the last three slots. An epoch's lists take far more, but come after the deadline.
// Until it knows better, it takes a quarter of the live heap.
func (m *garbageMeter) usualSlot(allocated, live uint64) int64 {
	if m.allocated == 0 {
		m.slots = [3]int64{int64(live / 4), int64(live / 4), int64(live / 4)}
	} else {
		m.slots = [3]int64{m.slots[1], m.slots[2], int64(allocated - m.allocated)}
	}
	m.allocated = allocated
	return slices.Sorted(slices.Values(m.slots[:]))[1]
}

func allocated() uint64 {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

func heapSizes() (live, withGarbage uint64) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64(), samples[1].Value.Uint64()
}

// untilDue returns how long a periodic job sleeps, so that it runs when attestations are due, and the operator is awake
// anyway. The job's period is cut to whole slots, and is one slot at least.
func (o *operator) untilDue(period time.Duration) time.Duration {
	chain := o.Chain()
	if chain == nil {
		return max(period, 10*time.Second)
	}
	return chain.UntilDue(o.Now(), duty.Slot(max(1, period/chain.SlotLength)))
}

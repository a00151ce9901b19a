package operator

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"
)

const (
	// leastRoom is the room for garbage however small the heap is. An operator of 300 seats fills it in some 20 slots.
	leastRoom = 7 << 20
	// ampleHeap is where a heap stops getting room to double. Much of a larger one is certificates, which make no garbage.
	ampleHeap = 64 << 20
)

// logHeap is the part of the heap that pools' logs take. It gets no room to double, since duties never use it.
var logHeap atomic.Int64

// slotsGarbage is what a usual slot allocates. It is zero until the engine has run for a slot.
var slotsGarbage atomic.Int64

// startLimit is the least memory limit until the engine runs. Its seats take as much as the vault's again.
var startLimit atomic.Int64

// overloaded gives a heap of any size more than room to double. Collections otherwise take a third of a large operator's CPU.
var overloaded atomic.Bool

// noteLogHeap also gives a dropped log's memory back at once. A quiet operator might not collect for hours.
func noteLogHeap(moreBytes int) {
	const worthACollection = 1 << 20
	logHeap.Add(int64(moreBytes))
	if -moreBytes >= worthACollection {
		debug.FreeOSMemory()
	}
}

// collectOften is for the opening of the vault. A vault that an earlier release has written whole is all in memory then,
// and must get no room to double.
var collectOften = sync.OnceFunc(func() {
	if !collectorIsSetByHand() {
		debug.SetGCPercent(50)
	}
})

func collectorIsSetByHand() bool { return os.Getenv("GOGC") != "" || os.Getenv("GOMEMLIMIT") != "" }

// collectOnlyWhenFull has the process collect garbage once its heap has doubled, as Go does, but not also every two
// minutes. That collection finds little, scans every link's stack, and tends to start just when a slot does.
// The only way to be rid of it is to switch the collector off and steer by the memory limit.
var collectOnlyWhenFull = sync.OnceFunc(func() {
	if !collectorIsSetByHand() {
		if live, _ := heapSizes(); live > 2*ampleHeap {
			startLimit.Store(2 * int64(live))
		} else {
			debug.FreeOSMemory() // of the opening of the vault. A large operator is about to fill that again
		}
		moveMemoryLimit()
		debug.SetGCPercent(-1)
	}
})

// moveMemoryLimit leaves the live heap room to grow, now and after every collection.
func moveMemoryLimit() {
	samples := []metrics.Sample{
		{Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/released:bytes"},
		{Name: "/memory/classes/heap/free:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/gc/heap/live:bytes"},
	}
	metrics.Read(samples)
	size := func(i int) int64 { return int64(samples[i].Value.Uint64()) }
	besidesHeap, live := size(0)-size(1)-size(2)-size(3), size(4)
	inUse := max(0, live-logHeap.Load())
	debug.SetMemoryLimit(max(startLimit.Load(), besidesHeap+live+roomFor(inUse)))
	// A pointer, since smaller garbage may share its place with something that lives.
	runtime.AddCleanup(new(*byte), func(struct{}) { moveMemoryLimit() }, struct{}{})
}

// roomFor returns how much garbage may gather beside a live heap.
//
// A large heap's room must hold a slot's garbage, which collectWhenQuiet then collects. Go begins to collect when under
// a third of the room is left, and makes each goroutine pay for what it allocates from there on. With an eighth of
// 1 GiB for room, that is some 75 ms for each MiB: one step of the loop then takes a second, and counts as a start.
// More room than that is of no use, since each slot's garbage is collected anyway.
func roomFor(inUse int64) int64 {
	share := min(max(inUse/4, slotsGarbage.Load()*3/2), inUse-inUse/8)
	if overloaded.Load() {
		share = inUse + inUse/2
	}
	return max(leastRoom, min(inUse, ampleHeap), share)
}

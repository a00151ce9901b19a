package operator

import (
	"runtime"
	"runtime/metrics"

	"github.com/splitkey/splitkey/internal/base/hugepages"
)

// tidier looks after the memory of a process that runs one operator. It is called at a quiet moment of each slot.
type tidier struct {
	allocated   uint64 // since the process began, as of the last slot
	collections uint64 // as of the last gathering
	size        uint64 // likewise
}

// tidy collects a small heap if the next slot's duties would otherwise set that off, and wait for it.
func (t *tidier) tidy() {
	samples := []metrics.Sample{
		{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/goal:bytes"}, {Name: "/gc/cycles/total:gc-cycles"},
	}
	metrics.Read(samples)
	allocated, goal, collections := samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64()
	live, size := heapSizes()
	room := goal - min(goal, live)
	expected := min(allocated-t.allocated, room/4)
	t.allocated = allocated
	if live <= 2*ampleHeap && size+expected > live+room/10*7 { // Go begins a collection there at the earliest
		runtime.GC()
		collections++
	}
	// After a collection Go gives some pages back, which splits huge ones.
	if collections != t.collections || size > t.size+leastRoom/4 {
		t.collections, t.size = collections, size
		hugepages.Gather()
	}
}

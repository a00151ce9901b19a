package operator

import (
	"runtime"
	"runtime/metrics"
)

// tidier looks after the heap of a process that runs one operator. It is called at a quiet moment of each slot.
type tidier struct {
	allocated uint64 // since the process began, as of the last slot
}

// tidy collects a small heap if the next slot's duties would otherwise set that off, and wait for it.
func (t *tidier) tidy() {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/goal:bytes"}}
	metrics.Read(samples)
	allocated, goal := samples[0].Value.Uint64(), samples[1].Value.Uint64()
	live, size := heapSizes()
	room := goal - min(goal, live)
	expected := min(allocated-t.allocated, room/4)
	t.allocated = allocated
	if live <= 2*ampleHeap && size+expected > live+room/10*7 { // Go begins a collection there at the earliest
		runtime.GC()
	}
}

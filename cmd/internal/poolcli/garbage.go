package poolcli

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
)

// PaceCollector lets a small heap grow fivefold between two collections, and a large one by a fifth. The vault's
// password has taken 256 MiB anyway, and a large pool's heap must not double.
func PaceCollector() {
	const ample, besideHeap = 400 << 20, 48 << 20
	if os.Getenv("GOGC")+os.Getenv("GOMEMLIMIT") != "" {
		return
	}
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	metrics.Read(live)
	size, stacks := int64(live[0].Value.Uint64()), int64(live[1].Value.Uint64())
	debug.SetGCPercent(min(max(20, int(100*ample/(1+size))-100), 400))
	debug.SetMemoryLimit(max(ample, size+size/4+stacks) + besideHeap)              // so that free pages go back to the system
	runtime.AddCleanup(new(*byte), func(struct{}) { PaceCollector() }, struct{}{}) // so again after the next collection
}

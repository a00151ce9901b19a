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
	const ample = 400 << 20
	if os.Getenv("GOGC") != "" {
		return
	}
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	debug.SetGCPercent(min(max(20, int(100*ample/(1+live[0].Value.Uint64()))-100), 400))
	runtime.AddCleanup(new(*byte), func(struct{}) { PaceCollector() }, struct{}{}) // so again after the next collection
}

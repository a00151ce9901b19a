// Package fanout spreads independent pieces of work over goroutines.
package fanout

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// Cores calls do for 0 to count-1 on every processor, and waits for all.
func Cores(count int, do func(i int)) { Over(runtime.GOMAXPROCS(0), count, do) }

// Over calls do for 0 to count-1, on at most workers goroutines, and waits for all.
func Over(workers, count int, do func(i int)) {
	var next atomic.Int64
	var running sync.WaitGroup
	for range min(max(workers, 1), count) {
		running.Go(func() {
			for i := int(next.Add(1)) - 1; i < count; i = int(next.Add(1)) - 1 {
				do(i)
			}
		})
	}
	running.Wait()
}

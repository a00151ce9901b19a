package operator

import (
	"context"
	"runtime"
	"runtime/metrics"
	"time"

	"github.com/splitkey/splitkey/internal/base/wait"
)

// collectWhenQuiet collects a large heap's garbage just after each slot's deadline, if much has gathered.
// Otherwise the heap fills when the attestations are under way, and one collection of 500 MiB takes a second of CPU.
func (o *operator) collectWhenQuiet(ctx context.Context) {
	for wait.Sleep(ctx, o.untilQuiet()) {
		samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}}
		metrics.Read(samples)
		live := samples[0].Value.Uint64()
		withGarbage := samples[1].Value.Uint64()
		if live > 2*ampleHeap && withGarbage > live+ampleHeap/4 {
			runtime.GC()
		}
	}
}

// untilQuiet returns how long it is until the next deadline of attestations.
func (o *operator) untilQuiet() time.Duration {
	chain := o.Chain()
	if chain == nil {
		return 10 * time.Second
	}
	now := o.seams.Now()
	slot, _ := chain.SlotAt(now)
	if !now.Before(chain.Due(slot)) {
		slot++
	}
	return min(chain.Due(slot).Sub(now), chain.SlotLength) // the clock may be set meanwhile
}

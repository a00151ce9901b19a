package operator

import (
	"context"
	"runtime"
	"runtime/metrics"
	"time"

	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// overloadSlots is for how long an operator counts as overloaded, after a slot in which many duties failed.
const overloadSlots = 64

// collectWhenQuiet collects a large heap's garbage just after each slot's deadline, if much has gathered.
// Otherwise the heap fills when the attestations are under way, and one collection of 500 MiB takes a second of CPU.
// It also trades memory for time while the operator is overloaded.
func (o *operator) collectWhenQuiet(ctx context.Context) {
	var badSlots uint64
	slotsLeft := 0
	for wait.Sleep(ctx, o.untilQuiet()) {
		slotsLeft = max(0, slotsLeft-1)
		if now := o.driver.BadSlots(); now > badSlots {
			badSlots = now
			slotsLeft = overloadSlots
		}
		samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}}
		metrics.Read(samples)
		live := samples[0].Value.Uint64()
		withGarbage := samples[1].Value.Uint64()
		large := live > 2*ampleHeap
		needsRoom := large && slotsLeft > 0
		changed := overloaded.Swap(needsRoom) != needsRoom
		if changed || large && withGarbage > live+ampleHeap/4 {
			runtime.GC() // which also moves the memory limit
		}
	}
}

// untilQuiet returns how long it is until the next deadline of attestations has passed, and its misses are counted.
func (o *operator) untilQuiet() time.Duration {
	chain := o.Chain()
	if chain == nil {
		return 10 * time.Second
	}
	now := o.seams.Now().Add(-chain.Span(duty.SubmitPause))
	slot, _ := chain.SlotAt(now)
	if !now.Before(chain.Due(slot)) {
		slot++
	}
	return min(chain.Due(slot).Sub(now), chain.SlotLength) // the clock may be set meanwhile
}

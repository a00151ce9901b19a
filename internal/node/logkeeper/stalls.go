package logkeeper

import (
	"context"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/base/wait"
)

// longestStall is how long a process may stand still, and not count as started. A snapshot that is resumed with both
// clocks at the true time shows only as a stall. The duties allow less, but a start costs them only an epoch. Beside a
// dead witness, it costs the vote the guardian's word.
const longestStall = 10 * time.Second

// pulse counts how often the process has stood still.
type pulse struct {
	mu     sync.Mutex
	last   time.Time // zero until watchForStalls runs
	stalls int
}

// beat returns the count. A vote calls it too, since it may be served before watchForStalls wakes.
func (p *pulse) beat() (stalls int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.last.IsZero() {
		return 0
	}
	now := time.Now()
	if now.Sub(p.last) > longestStall {
		p.stalls++
	}
	p.last = now
	return p.stalls
}

// watchForStalls returns when ctx has ended.
func (k *Keeper) watchForStalls(ctx context.Context) {
	k.pulse.mu.Lock()
	k.pulse.last = time.Now()
	k.pulse.mu.Unlock()
	for seen := 0; wait.Sleep(ctx, time.Second); {
		if stalls := k.pulse.beat(); stalls != seen {
			seen = stalls
			wait.Signal(k.catchUpDue)
		}
	}
}

package p2p

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/base/wait"
)

const (
	// Dials begin in batches, a beat apart. The largest batch is more than a core can shake hands with.
	beat       = 10 * time.Millisecond
	firstBatch = 8
	mostBatch  = 32
	// A beat that ends this late shows that we wait for a processor.
	lateBeat = 5 * time.Millisecond
	// After such a beat we rest for restFactor times the wait, so that the handshakes under way can end.
	restFactor  = 2
	longestRest = 250 * time.Millisecond
)

// pacer begins dials as fast as our processor ends them, and those first whose peers are needed soonest.
//
// Handshakes that all begin together also end together, late or never. The pace goes by our own wait for a processor,
// and not by the peers' answers. So peers that are dead, distant or stalling hold up no other.
// journal/decisions/links-in-order.md has the reasons and the numbers.
type pacer struct {
	mu      sync.Mutex
	waiting []pacedDial
	needs   map[ID]time.Time // forgotten once no dial waits
	sorted  bool
	running bool
}

type pacedDial struct {
	peer  ID
	begin func() (begun bool) // must not block
}

func (p *pacer) add(ctx context.Context, d pacedDial) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.waiting = append(p.waiting, d)
	p.sorted = p.sorted && p.needs[d.peer].IsZero()
	if !p.running {
		p.running = true
		go p.run(ctx)
	}
}

func (p *pacer) run(ctx context.Context) {
	for batch := firstBatch; p.begin(batch); {
		due := time.Now().Add(beat)
		wait.Sleep(ctx, beat)
		runtime.Gosched() // a timer goes ahead of the goroutines that wait
		if late := time.Since(due); late > lateBeat {
			batch = max(1, batch/2)
			wait.Sleep(ctx, min(restFactor*late, longestRest))
		} else {
			batch = min(batch+1+batch/4, mostBatch)
		}
	}
}

// begin begins up to so many dials. If it has none, it reports false, and the pacer no longer runs.
func (p *pacer) begin(batch int) bool {
	for begun := 0; begun < batch; {
		next, found := p.take(begun == 0)
		if !found {
			return begun > 0
		}
		if next.begin() {
			begun++
		}
	}
	return true
}

func (p *pacer) take(orEnd bool) (next pacedDial, found bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.waiting) == 0 {
		p.waiting, p.needs, p.running = nil, nil, !orEnd
		return next, false
	}
	if !p.sorted {
		p.sorted = true
		never := time.Unix(1<<40, 0)
		slices.SortStableFunc(p.waiting, func(a, b pacedDial) int {
			return cmp.Or(p.needs[a.peer], never).Compare(cmp.Or(p.needs[b.peer], never))
		})
	}
	next, p.waiting = p.waiting[0], p.waiting[1:]
	return next, true
}

func (n *network) WaitingDials() int {
	n.pacer.mu.Lock()
	defer n.pacer.mu.Unlock()
	return len(n.pacer.waiting)
}

func (n *network) Need(peer ID, at time.Time) {
	p := &n.pacer
	p.mu.Lock()
	defer p.mu.Unlock()
	if known, needed := p.needs[peer]; len(p.waiting) == 0 || needed && !at.Before(known) {
		return
	}
	if p.needs == nil {
		p.needs = map[ID]time.Time{}
	}
	p.needs[peer], p.sorted = at, false
}

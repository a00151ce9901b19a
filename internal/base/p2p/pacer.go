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
	// Dials that no duty needs within the horizon, in units of Config.Timeout, rest spareFactor times the wait.
	// So they leave the processor to the duties, however many peers there are.
	horizon     = 12
	spareFactor = 50
)

// pacer begins dials as fast as our processor ends them, and those first whose peers are needed soonest.
//
// Handshakes that all begin together also end together, late or never. The pace goes by our own wait for a processor,
// and not by the peers' answers. So peers that are dead, distant or stalling hold up no other.
// journal/decisions/links-in-order.md has the reasons and the numbers.
type pacer struct {
	timeout time.Duration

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
	began := time.Now()
	var spareUntil time.Time
	for batch := firstBatch; !p.end(); {
		sparing := time.Now().Before(spareUntil) && ctx.Err() == nil
		if p.begin(batch, sparing) == 0 {
			if sparing {
				wait.Sleep(ctx, min(time.Until(spareUntil), longestRest))
			}
			continue
		}
		late := awaitBeat(ctx)
		if late <= lateBeat {
			batch = min(batch+1+batch/4, mostBatch)
			continue
		}
		batch = max(1, batch/2)
		if !sparing && p.mayHaveDuties(began) {
			spareUntil = time.Now().Add(jitter(min(spareFactor*late, p.timeout)))
		}
		wait.Sleep(ctx, min(restFactor*late, longestRest))
	}
}

// awaitBeat returns how long we have had to wait for a processor, once a beat was over.
func awaitBeat(ctx context.Context) (late time.Duration) {
	due := time.Now().Add(beat)
	wait.Sleep(ctx, beat)
	runtime.Gosched() // a timer goes ahead of the goroutines that wait
	return time.Since(due)
}

// mayHaveDuties is false once a beacon node has had time to list some, and none needs a link.
func (p *pacer) mayHaveDuties(began time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.needs) > 0 || time.Since(began) < horizon/2*p.timeout
}

// end reports whether no dial waits. The pacer then no longer runs.
func (p *pacer) end() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.waiting) == 0 {
		p.waiting, p.needs, p.running = nil, nil, false
	}
	return !p.running
}

// begin begins up to so many dials. If it is sparing, it begins only those that are needed soon, or are the last few.
func (p *pacer) begin(batch int, sparing bool) (begun int) {
	for begun < batch {
		next, found := p.take(sparing)
		if !found {
			break
		}
		if next.begin() {
			begun++
		}
	}
	return begun
}

func (p *pacer) take(sparing bool) (next pacedDial, found bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	never := time.Unix(1<<40, 0)
	neededAt := func(d pacedDial) time.Time { return cmp.Or(p.needs[d.peer], never) }
	if !p.sorted {
		p.sorted = true
		slices.SortStableFunc(p.waiting, func(a, b pacedDial) int { return neededAt(a).Compare(neededAt(b)) })
	}
	if len(p.waiting) == 0 || sparing && len(p.waiting) > mostBatch && time.Until(neededAt(p.waiting[0])) > horizon*p.timeout {
		return next, false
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

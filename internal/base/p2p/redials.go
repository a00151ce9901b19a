package p2p

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"
)

const (
	// redialsPerTimeout is how many redials we may make in each Config.Timeout while none brings a link.
	redialsPerTimeout = 16
	// redialsPerLink is how many more we may make for each peer that gets its link back.
	redialsPerLink = 8
)

// redials is the one budget, for all peers, of dials that follow a failed dial.
//
// A peer's silence does not say whether it is dead, cut off or overloaded. Against an overloaded peer or network, each
// redial makes things worse. So the budget is small while redials fail, and grows as fast as links come back.
type redials struct {
	ctx context.Context // ends at Close

	mu      sync.Mutex
	budget  bucket
	waiting []redial    // the peers with the fewest failures first, so that long-dead peers hold up no other
	timer   *time.Timer // runs while a redial waits
}

type redial struct {
	failures int
	begin    chan struct{}
}

func newRedials(ctx context.Context, timeout time.Duration) *redials {
	budget := bucket{perSecond: redialsPerTimeout / timeout.Seconds(), burst: 2 * redialsPerTimeout}
	return &redials{ctx: ctx, budget: budget}
}

// await returns once the budget allows a redial of a peer that has failed so often, or the network is closed.
func (r *redials) await(failures int) {
	ours := redial{failures, make(chan struct{})}
	r.mu.Lock()
	behindEquals, _ := slices.BinarySearchFunc(r.waiting, failures+1, func(other redial, failures int) int {
		return cmp.Compare(other.failures, failures)
	})
	r.waiting = slices.Insert(r.waiting, behindEquals, ours)
	r.mu.Unlock()
	r.grant(0)
	select {
	case <-ours.begin:
	case <-r.ctx.Done():
	}
}

// grant adds to the budget, and begins the waiting redials that it then allows.
func (r *redials) grant(extra int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.budget.spent -= float64(extra)
	for len(r.waiting) > 0 && r.budget.allow(time.Now()) {
		close(r.waiting[0].begin)
		r.waiting = r.waiting[1:]
	}
	if len(r.waiting) > 0 && r.timer == nil && r.ctx.Err() == nil {
		r.timer = time.AfterFunc(time.Duration(float64(time.Second)/r.budget.perSecond), r.tick)
	}
}

func (r *redials) tick() {
	r.mu.Lock()
	r.timer = nil
	r.mu.Unlock()
	r.grant(0)
}

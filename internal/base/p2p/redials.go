package p2p

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"
)

const (
	// leastRedials is how many redials may run at once while none brings a link quickly.
	leastRedials = 16
	// windowStep is how far one redial widens or narrows the window.
	windowStep = 2
	// redialLease is the longest that a redial keeps its place in the window, in units of Config.Timeout.
	redialLease = 3
)

// redials is one congestion window, for all peers, over the dials that follow a failed dial or a silent link.
//
// A peer's silence does not say whether it is dead, cut off or overloaded. Against an overloaded peer or network, each
// redial makes things worse. So the window widens only while redials bring links within Config.Timeout.
// journal/decisions/redials.md has the reasons and the numbers.
type redials struct {
	timeout time.Duration

	mu      sync.Mutex
	window  int
	running int
	waiting []redial // the peers with the fewest failures first, so that long-dead peers hold up no other
}

type redial struct {
	failures int
	begin    chan struct{}
}

// redialEnd is how a redial has left the window.
type redialEnd int

const (
	redialNeedless redialEnd = iota
	redialLinked
	redialFailed
)

// enter waits for a place in the window, or for the end of ctx. Only the first call of leave counts.
func (r *redials) enter(ctx context.Context, failures int) (leave func(redialEnd)) {
	ours := redial{failures, make(chan struct{})}
	r.mu.Lock()
	behindEquals, _ := slices.BinarySearchFunc(r.waiting, failures+1, func(other redial, failures int) int {
		return cmp.Compare(other.failures, failures)
	})
	r.waiting = slices.Insert(r.waiting, behindEquals, ours)
	r.admit()
	r.mu.Unlock()
	select {
	case <-ours.begin:
	case <-ctx.Done():
		return func(redialEnd) {}
	}

	began := time.Now()
	var once sync.Once
	leaveOnce := func(end redialEnd) { once.Do(func() { r.leave(end, time.Since(began)) }) }
	lease := time.AfterFunc(redialLease*r.timeout, func() { leaveOnce(redialFailed) })
	return func(end redialEnd) {
		lease.Stop()
		leaveOnce(end)
	}
}

func (r *redials) leave(end redialEnd, took time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.running--
	switch {
	case len(r.waiting) == 0:
		r.window = leastRedials // what this outage has taught us says nothing about the next
	case end == redialLinked && took <= r.timeout:
		r.window += windowStep
	case end != redialNeedless:
		r.window = max(r.window-windowStep, leastRedials)
	}
	r.admit()
}

// admit begins the waiting redials for which the window has room. It needs r.mu held.
func (r *redials) admit() {
	for len(r.waiting) > 0 && r.running < r.window {
		close(r.waiting[0].begin)
		r.waiting = r.waiting[1:]
		r.running++
	}
}

package forwarder

import (
	"context"
	"crypto/ed25519"
	"errors"
	"sync/atomic"
	"time"

	"github.com/splitkey/splitkey/internal/base/wait"
)

// Until its first test, an operator does not know whether it can be called. In a small pool it uses forwarders meanwhile.
// A large pool that starts at once cannot afford that: everybody would seek every peer through the same few forwarders, which
// starves the direct links, fails the tests, and so keeps everybody on the forwarders. There an untested operator first gives
// the others time to call it, and goes by their calls until they have stopped coming.
const (
	// smallPool is the most other operators among which only a test counts. A few callers may be in our own house.
	smallPool = 16
	// We hold back from forwarders for one Config.Timeout for so many peers, and for maxHoldTimeouts at most.
	peersPerTimeout = 256
	maxHoldTimeouts = 2
	// The others' dials are spread, so a few callers take so long. Until then only a dial of ours opens lines.
	callersTimeouts = 2
	// While our own dials wait for a processor, lines would only add to its work. That holds us back for longestLinking at most.
	longestLinking = 2 * time.Minute
)

// outset is what an operator goes by before its first test.
type outset struct {
	began     time.Time
	hold      time.Duration
	holdEnded chan struct{} // nil if there is no hold
	dialled   chan struct{} // closed once no due dial waits; nil if there is no hold
	hasWaited atomic.Bool   // for callers, after the hold
	callers   map[Key]bool  // guarded by the mutex of the reach
}

// found reports whether others have found us where they look.
func (o *outset) found() bool { return len(o.callers) >= leastCallers }

// outweighsABusyTest reports whether our callers count for more than a test that failed while we were short of a processor.
// To take the port for shut would add the forwarders' work, and so fail the next test too.
func (o *outset) outweighsABusyTest() bool {
	return len(o.callers) > smallPool || time.Since(o.began) < longestLinking
}

func (n *Node) beginOutset() {
	o := &n.reach.outset
	o.began, o.callers = time.Now(), map[Key]bool{}
	if n.Peers <= smallPool {
		return
	}
	o.hold = min(n.Timeout*time.Duration(n.Peers)/peersPerTimeout, maxHoldTimeouts*n.Timeout)
	o.holdEnded = make(chan struct{})
	o.dialled = make(chan struct{})
	n.workers.Go(func() {
		took := n.awaitDials()
		close(o.dialled)
		wait.Sleep(n.ctx, max(o.hold-took, took/2)) // if dials were slow, so are their handshakes, and the test
		close(o.holdEnded)
		wait.Sleep(n.ctx, callersTimeouts*n.Timeout-max(o.hold, took*3/2))
		o.hasWaited.Store(true)
		wait.Signal(n.changed)
	})
}

// awaitDials returns, once no due dial waits, how long that took.
func (n *Node) awaitDials() time.Duration {
	began := time.Now()
	for n.Linking != nil && n.Linking() && time.Since(began) < longestLinking {
		if !wait.Sleep(n.ctx, max(n.Timeout/32, time.Since(began)/8)) {
			break
		}
	}
	return time.Since(began)
}

// Called implements p2p.Relays.
func (n *Node) Called(by ed25519.PublicKey) {
	if n.roster.size.Load() <= smallPool {
		return
	}
	r := &n.reach
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.last.Asked == 0 && !r.outset.callers[Key(by)] {
		r.outset.callers[Key(by)] = true
		if len(r.outset.callers) == leastCallers {
			n.reviewHidden()
		}
	}
}

// heldBack returns a channel that is closed once we may use forwarders on a mere guess, or nil if we need not wait for that.
func (r *reach) heldBack() <-chan struct{} {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.moved || r.last.Asked > 0 {
		return nil
	}
	select {
	case <-r.outset.holdEnded:
		return nil
	default:
		return r.outset.holdEnded
	}
}

// keepsLines reports whether we keep lines for whoever may seek us there.
func (n *Node) keepsLines() bool {
	r := &n.reach
	r.mu.Lock()
	defer r.mu.Unlock()
	return n.Hidden() && (r.moved || r.last.Asked > 0 || r.outset.holdEnded == nil || r.outset.hasWaited.Load())
}

var (
	errHeldBack = errors.New("not tried so soon after our start")
	errFound    = errors.New("not tried, since we can be called")
)

// awaitHold returns why a link must not go through forwarders, or nil.
func (n *Node) awaitHold(ctx context.Context) error {
	ended := n.reach.heldBack()
	switch {
	case ended == nil:
		return nil
	case !wait.ForSignal(ctx, ended):
		return errHeldBack
	case !n.Hidden():
		return errFound
	}
	return nil
}

// awaitCalm holds the first test back while operators call us for the first time. Those are too busy to help with it.
// It reports whether the Node still runs.
func (n *Node) awaitCalm() bool {
	r := &n.reach
	began := time.Now()
	if r.outset.dialled != nil && !wait.ForSignal(n.ctx, r.outset.dialled) {
		return false
	}
	pause := max(0, r.outset.hold/2-time.Since(began))
	for before := 0; wait.Sleep(n.ctx, jitter(pause)); {
		callers := r.firstCallers()
		if callers < leastCallers && r.outset.dialled != nil && time.Since(began) < n.Timeout*3/4 {
			pause = n.Timeout / 4 // and no longer, so that the test can end before we keep lines on a guess
			continue
		}
		if callers > smallPool { // so many are hardly all in our house, and the pool has much else to do
			return wait.Sleep(n.ctx, jitter(2*doubtPause))
		}
		if callers < leastCallers || callers == before {
			return true
		}
		before, pause = callers, n.silenceTime()
	}
	return false
}

// firstCallers counts the operators that have called us before our first test.
func (r *reach) firstCallers() int {
	r.mu.Lock()
	defer r.mu.Unlock()
	return len(r.outset.callers)
}

package forwarder

import (
	"context"
	"crypto/rand"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/splitkey/splitkey/internal/base/wait"
)

// MaxAddresses is how many addresses an operator may have.
const MaxAddresses = 4

const (
	// checkers is how many operators we ask to call us.
	checkers = 4
	// One caller does not show that our port is open: it may be in our own house.
	leastCallers = 2
	// checkPause is the longest time between two checks.
	checkPause = 10 * time.Minute
	// doubtPause is the shortest time before a doubt brings the next check forward. A dead peer is a lasting doubt.
	doubtPause = time.Minute
)

// Reach is what came of asking other operators to call us. We count only the calls that arrive, so nobody can make us
// believe in an address that is shut.
type Reach struct {
	Asked     int            `json:"asked"` // operators. Zero: we have reached none, so nothing is known
	Addresses []AddressReach `json:"addresses,omitempty"`
	Callers   int            `json:"callers"` // operators that got through at one address or another
}

// AddressReach is how many operators got through at one of our addresses.
type AddressReach struct {
	Address string `json:"address"`
	Callers int    `json:"callers"`
}

// open reports whether we can do without forwarders.
func (r Reach) open() bool { return r.Callers >= max(leastCallers, r.Asked-1) }

type nonce [16]byte

// reach is our knowledge of whether we can be called.
type reach struct {
	hidden  atomic.Bool
	shut    atomic.Bool
	changed chan struct{} // our lines have
	hasPool chan struct{}
	called  chan struct{}
	doubted chan struct{}
	turn    chan struct{} // holds a value during a check

	mu        sync.Mutex
	addresses []string
	moved     bool
	last      Reach
	awaited   map[nonce]*callback
	outset    outset
}

// callback is one call that we have asked for.
type callback struct {
	from    Key
	address int
	came    bool
}

func (r *reach) init() {
	r.changed = make(chan struct{}, 1)
	r.hasPool = make(chan struct{}, 1)
	r.doubted = make(chan struct{}, 1)
	r.called = make(chan struct{}, 1)
	r.turn = make(chan struct{}, 1)
}

// Hidden implements p2p.Relays. In a pool, it is true until we see that others find us where they look.
func (n *Node) Hidden() bool { return n.reach.hidden.Load() && n.roster.size.Load() > 0 }

// Shut implements p2p.Relays.
func (n *Node) Shut() bool { return n.reach.shut.Load() }

// Doubt implements p2p.Relays.
func (n *Node) Doubt() {
	if !n.Hidden() {
		wait.Signal(n.reach.doubted)
	}
}

// SetAddresses says where we should be reachable, and whether some operators may still look for us elsewhere.
func (n *Node) SetAddresses(addresses []string, moved bool) {
	r := &n.reach
	r.mu.Lock()
	defer r.mu.Unlock()
	if !slices.Equal(addresses, r.addresses) {
		r.last = Reach{}
		clear(r.outset.callers)
	}
	n.scouting.isLocal.Store(isLoopback(addresses))
	r.addresses = addresses
	r.moved = moved
	n.reviewHidden()
}

// reviewHidden needs n.reach.mu held.
func (n *Node) reviewHidden() {
	r := &n.reach
	seemsOpen := r.last.open() || r.last.Asked == 0 && r.outset.found()
	r.hidden.Store(r.moved || !seemsOpen)
	r.shut.Store(r.last.Asked > 0 && !r.last.open())
	wait.Signal(n.changed)
}

// keepChecking checks soon after we know a pool, and then less and less often.
func (n *Node) keepChecking() {
	if !wait.ForSignal(n.ctx, n.reach.hasPool) || !n.awaitCalm() {
		return
	}
	pause, whileShut := n.Timeout, n.Timeout
	for {
		switch result := n.Check(n.ctx); {
		case result.open():
			pause, whileShut = checkPause, n.Timeout // a test that fails next may only have met an outage
		case result.Asked > 0:
			whileShut = min(2*whileShut, checkPause)
			pause = whileShut
		}
		n.server.forgetGuests(n.Admits)
		due, cancel := context.WithTimeout(n.ctx, jitter(pause))
		if wait.Sleep(due, jitter(doubtPause)) {
			wait.ForSignal(due, n.reach.doubted)
		}
		cancel()
		if n.ctx.Err() != nil {
			return
		}
	}
}

// Check asks some operators to call each of our addresses, and waits for their calls.
func (n *Node) Check(ctx context.Context) Reach {
	r := &n.reach
	select {
	case r.turn <- struct{}{}:
		defer func() { <-r.turn }()
	case <-ctx.Done():
		return Reach{}
	}
	callersBefore := r.firstCallers()
	n.setChecking(true)
	defer n.setChecking(false)
	n.await(ctx, r.changed, func() bool { return n.roster.countLines() >= checkers || n.roster.allTried.Load() })
	result, wasBusy := n.askForCallbacks(), n.isBusy()
	n.await(ctx, r.called, r.allCame)
	wasBusy = wasBusy || n.isBusy()

	r.mu.Lock()
	defer r.mu.Unlock()
	callers := map[Key]bool{}
	for _, c := range r.awaited {
		if c.came {
			callers[c.from] = true
			result.Addresses[c.address].Callers++
		}
	}
	result.Callers = len(callers)
	r.awaited = nil
	stillCalled := len(r.outset.callers) > callersBefore+result.Callers
	onlyBusy := !result.open() && r.outset.found() && (stillCalled || wasBusy && r.outset.outweighsABusyTest())
	if result.Asked > 0 && ctx.Err() == nil && !onlyBusy {
		r.last = result
		n.reviewHidden()
	}
	return result
}

func (n *Node) setChecking(checking bool) {
	n.roster.checking.Store(checking)
	wait.Signal(n.changed)
}

// await returns once done reports true, or after the time in which an operator should have answered.
func (n *Node) await(ctx context.Context, changed <-chan struct{}, done func() bool) {
	ctx, cancel := context.WithTimeout(ctx, n.silenceTime())
	defer cancel()
	for !done() {
		if !wait.ForSignal(ctx, changed) {
			return
		}
	}
}

// askForCallbacks returns a Reach with no callers yet.
func (n *Node) askForCallbacks() (asked Reach) {
	r := &n.reach
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, address := range r.addresses {
		asked.Addresses = append(asked.Addresses, AddressReach{Address: address})
	}
	r.awaited = map[nonce]*callback{}
	for forwarder, l := range n.roster.live.Load().byForwarder { // in a random order
		if asked.Asked == checkers {
			break
		}
		asked.Asked++
		for i, address := range r.addresses {
			var drawn nonce
			_, _ = rand.Read(drawn[:]) // never fails
			r.awaited[drawn] = &callback{from: forwarder, address: i}
			l.send(kindCallMe, drawn[:], []byte(address))
		}
	}
	return asked
}

func (r *reach) allCame() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, c := range r.awaited {
		if !c.came {
			return false
		}
	}
	return true
}

func (r *reach) noteCallback(from Key, body []byte) {
	if len(body) != len(nonce{}) {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	c := r.awaited[nonce(body)]
	if c != nil && c.from == from {
		c.came = true
		wait.Signal(r.called)
	}
}

// callBack calls an operator where it has asked us to. The operator hears nothing of a failure, so it cannot use us to
// explore our own network.
func (n *Node) callBack(operator Key, request []byte) {
	if len(request) <= len(nonce{}) {
		return
	}
	conn, err := n.callAt(n.ctx, operator, string(request[len(nonce{}):]), func() {})
	if err != nil {
		return
	}
	_ = conn.SetDeadline(time.Now().Add(n.silenceTime()))
	_, _ = conn.Write(encodeMessage(kindCallback, request[:len(nonce{})]))
	_ = conn.Close()
}

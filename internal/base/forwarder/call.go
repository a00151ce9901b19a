package forwarder

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/base/wait"
)

// headStart is how long a call waits for an operator's own addresses to take a connection, before it tries the forwarders.
const headStart = 400 * time.Millisecond

// connectTime is how long an address may leave a pool's call unanswered.
const connectTime = 30 * time.Second

// Call connects to an operator as a client: at any of its addresses, or else through forwarders. ctx bounds the connecting.
func (n *Node) Call(ctx context.Context, operator Operator) (*tls.Conn, error) {
	c := &call{node: n, operator: operator, connectTime: connectTime, useForwarders: true}
	return c.run(ctx)
}

// Visit is Call for one operator that calls another, with any key. An address that takes no connection is dialled again
// until ctx ends. So an operator that is down costs us no lines to forwarders if we soon do without it.
func (n *Node) Visit(ctx context.Context, operator Operator, key ed25519.PrivateKey) (*tls.Conn, error) {
	c := &call{
		node: n, operator: operator, key: key,
		connectTime: max(n.Timeout, time.Second), redialPause: n.Timeout / 8, useForwarders: true,
	}
	return c.run(ctx)
}

// Probe returns why our links could not call an operator now, or nil. It takes only the ways that a link would.
//
// A pool chooses the addresses and hears the result, and they may lie in our own network. So every address at which no
// operator says hello fails with the same words, and after the same time.
func (n *Node) Probe(ctx context.Context, operator Operator) error {
	c := &call{
		node: n, operator: operator, connectTime: max(n.Timeout, time.Second), useForwarders: n.Hidden(), discreet: true,
	}
	conn, err := c.run(ctx)
	if err == nil {
		_ = conn.NetConn().Close()
	}
	return err
}

func (c *call) run(ctx context.Context) (*tls.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	operator := c.operator
	c.directFailed = make(chan struct{})
	try := c.tryAddress
	if c.discreet {
		try = c.tryDiscreetly
	}
	direct := make(chan attempt, len(operator.Addresses))
	relayed := make(chan attempt, 1)
	for _, address := range operator.Addresses {
		go func() { direct <- try(ctx, address) }()
	}
	forwarding := c.useForwarders
	if forwarding {
		go func() { relayed <- c.tryForwarders(ctx) }()
	}

	var directErr, forwarderErr error
	for addressesLeft := len(operator.Addresses); addressesLeft > 0 || forwarding; {
		var a attempt
		select {
		case a = <-relayed:
			forwarderErr = a.err
			forwarding = false
		case a = <-direct:
			directErr = cmp.Or(directErr, a.err)
			addressesLeft--
			if addressesLeft == 0 && a.err != nil && !errors.Is(a.err, p2p.ErrNotAdmitted) {
				close(c.directFailed)
				c.node.tunnels.PresenceChanged(operator.Key)
			}
		}
		if a.err == nil && a.keep() {
			return a.conn, nil
		}
		if a.err == nil || errors.Is(a.err, p2p.ErrNotAdmitted) {
			return nil, cmp.Or(a.err, ctx.Err())
		}
	}
	if forwarderErr == nil {
		return nil, directErr
	}
	return nil, fmt.Errorf("%w; and %w", directErr, forwarderErr)
}

// call is one race of all the ways to an operator.
type call struct {
	node          *Node
	operator      Operator
	key           ed25519.PrivateKey // nil for the Node's own
	connectTime   time.Duration      // how long an address may stay silent
	redialPause   time.Duration      // zero if an address is dialled only once
	useForwarders bool
	discreet      bool          // see Probe
	connected     atomic.Bool   // an address has taken the connection
	directFailed  chan struct{} // closed once every address has failed
}

// attempt is how one way has ended. Its connection is closed when the call ends, unless keep has reported true.
type attempt struct {
	conn *tls.Conn
	keep func() bool
	err  error
}

func (c *call) introduce(ctx context.Context, raw net.Conn, greeted func()) attempt {
	caller := c.node.Caller
	caller.Greeted = greeted
	if c.key != nil {
		caller.Key = c.key
	}
	conn, err := caller.Introduce(ctx, raw, c.operator.Key[:])
	if err != nil {
		return attempt{err: err}
	}
	return attempt{conn: conn, keep: context.AfterFunc(ctx, func() { _ = raw.Close() })}
}

func (c *call) tryAddress(ctx context.Context, address string) attempt {
	raw, err := c.dial(ctx, address)
	for err != nil && c.redialPause > 0 && wait.Sleep(ctx, c.redialPause) {
		raw, err = c.dial(ctx, address)
	}
	if errors.As(err, new(silence)) {
		err = noAnswer // an operator tells the pool why it cannot reach another
	}
	if err != nil {
		return attempt{err: fmt.Errorf("%w at %s: %w", p2p.ErrUnreachable, address, err)}
	}
	c.connected.Store(true)
	return c.introduce(ctx, raw, nil)
}

func (c *call) tryDiscreetly(ctx context.Context, address string) attempt {
	due := time.Now().Add(c.connectTime)
	if raw, err := c.dial(ctx, address); err == nil {
		greeted := false
		_ = raw.SetDeadline(due) // fails only if the handshake will too
		a := c.introduce(ctx, raw, func() {
			greeted = true
			c.connected.Store(true)
			_ = raw.SetDeadline(time.Time{})
		})
		if greeted {
			return a
		}
	}
	wait.Sleep(ctx, time.Until(due))
	return attempt{err: fmt.Errorf("%w at %s", p2p.ErrUnreachable, address)}
}

func (c *call) dial(ctx context.Context, address string) (net.Conn, error) {
	connecting, cancel := context.WithTimeout(ctx, c.connectTime)
	defer cancel()
	return c.node.Sockets.Dial(connecting, address)
}

// tryForwarders goes on for as long as an address may yet answer: the operator may be about to open its lines.
func (c *call) tryForwarders(ctx context.Context) attempt {
	n := c.node
	c.pause(ctx, headStart)
	if c.connected.Load() {
		c.pause(ctx, n.silenceTime()) // the operator is probably there, and only busy
	}
	if ctx.Err() != nil {
		return attempt{err: ctx.Err()}
	}
	defer n.demandLines()()
	n.rotateNow()
	opening, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() { // a forwarder that never answers must not hold us up
		if wait.ForSignal(opening, c.directFailed) && wait.Sleep(opening, n.silenceTime()) {
			cancel()
		}
	}()
	raw, err := n.tunnels.Dial(opening, c.operator.Key, c.mayGiveUp)
	if err != nil {
		return attempt{err: err}
	}
	return c.introduce(ctx, raw, nil)
}

func (c *call) mayGiveUp() bool {
	select {
	case <-c.directFailed:
		return c.node.roster.isComplete()
	default:
		return false
	}
}

// pause ends early if every address has failed.
func (c *call) pause(ctx context.Context, d time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, d)
	defer cancel()
	wait.ForSignal(ctx, c.directFailed)
}

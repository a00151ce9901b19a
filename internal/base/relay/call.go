package relay

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/base/tunnel"
	"github.com/splitkey/splitkey/internal/base/wait"
)

// headStart is how long a call waits for an operator's own addresses to take a connection, before it tries the relays.
const headStart = 400 * time.Millisecond

// Call connects to an operator as a client: at any of its addresses, or else through relays. ctx bounds the connecting.
func (n *Node) Call(ctx context.Context, operator Operator) (*tls.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c := &call{node: n, operator: operator, won: make(chan *tls.Conn), directFailed: make(chan struct{})}
	relayFailed := make(chan struct{})
	go c.tryAddresses(ctx)
	go func() {
		defer close(relayFailed)
		c.tryRelays(ctx)
	}()
	for _, failed := range []chan struct{}{relayFailed, c.directFailed} {
		select {
		case conn := <-c.won:
			return conn, nil
		case <-failed:
		}
		if errors.Is(c.relayErr, p2p.ErrNotAdmitted) {
			return nil, c.relayErr
		}
	}
	if errors.Is(c.directErr, p2p.ErrNotAdmitted) {
		return nil, c.directErr
	}
	return nil, fmt.Errorf("%w, and no relay reaches it", c.directErr)
}

// call is one race of all the ways to an operator.
type call struct {
	node         *Node
	operator     Operator
	won          chan *tls.Conn
	connected    atomic.Bool   // an address has taken the connection
	directFailed chan struct{} // closed once directErr is set
	directErr    error
	relayErr     error
}

// offer hands a connection to Call, or closes it if another has won.
func (c *call) offer(ctx context.Context, conn *tls.Conn) {
	select {
	case c.won <- conn:
	case <-ctx.Done():
		_ = conn.NetConn().Close()
	}
}

func (c *call) tryAddresses(ctx context.Context) {
	defer close(c.directFailed)
	failures := make(chan error, len(c.operator.Addresses))
	for _, address := range c.operator.Addresses {
		go func() { failures <- c.tryAddress(ctx, address) }()
	}
	for range c.operator.Addresses {
		err := <-failures
		if c.directErr == nil || errors.Is(err, p2p.ErrNotAdmitted) {
			c.directErr = err
		}
	}
}

func (c *call) tryAddress(ctx context.Context, address string) error {
	raw, err := c.node.Sockets.Dial(ctx, address)
	if err != nil {
		return fmt.Errorf("%w at %s: %w", p2p.ErrUnreachable, address, err)
	}
	c.connected.Store(true)
	conn, err := c.node.Caller.Introduce(ctx, raw, c.operator.Key[:])
	if err != nil {
		return err
	}
	c.offer(ctx, conn)
	return ctx.Err()
}

// tryRelays goes on for as long as an address may yet answer: the operator may be about to open its lines.
func (c *call) tryRelays(ctx context.Context) {
	lastTry := c.pause(ctx, headStart)
	if !lastTry && c.connected.Load() {
		lastTry = c.pause(ctx, c.node.silenceTime()) // the operator is probably there, and only busy
	}
	for ctx.Err() == nil && (!lastTry || !errors.Is(c.directErr, p2p.ErrNotAdmitted)) {
		c.relayErr = c.tryTunnel(ctx)
		if lastTry || !errors.Is(c.relayErr, tunnel.ErrAbsent) {
			return
		}
		lastTry = c.pause(ctx, c.node.Timeout/2)
	}
}

// pause ends early, and reports true, if all the addresses have failed.
func (c *call) pause(ctx context.Context, d time.Duration) (directFailed bool) {
	ctx, cancel := context.WithTimeout(ctx, d)
	defer cancel()
	return wait.ForSignal(ctx, c.directFailed)
}

func (c *call) tryTunnel(ctx context.Context) error {
	opening, cancel := context.WithTimeout(ctx, c.node.silenceTime())
	defer cancel()
	raw, err := c.node.Dial(opening, c.operator.Key[:])
	if err != nil {
		return tunnel.ErrAbsent // a relay that never answers has not shown otherwise
	}
	conn, err := c.node.Caller.Introduce(ctx, raw, c.operator.Key[:])
	if err != nil {
		return err
	}
	c.offer(ctx, conn)
	return ctx.Err()
}

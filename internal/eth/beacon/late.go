package beacon

import (
	"context"
	"crypto/tls"
	"errors"
	"math"
	"net"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// ErrTooLate says that a signature was held back.
var ErrTooLate = errors.New("its deadline passed before it could be submitted")

type latenessKey struct{}

// UnlessLate returns a context under which Submit writes no more of a request with a late duty. A context's deadline would
// not do: it would also end the wait for the answer to a timely request, and it knows neither the duty nor our clock.
// A duty is late once timeLeft is zero or less.
func UnlessLate(ctx context.Context, timeLeft func(duty.Signed) time.Duration) context.Context {
	return context.WithValue(ctx, latenessKey{}, timeLeft)
}

// Forever is the time left for a signature that has no deadline.
const Forever time.Duration = math.MaxInt64

// holdBackIfLate has the connection of a request look at the clock before each write. So the look comes after a node's
// examination and a dial, within a long body, and in each repeat that net/http makes by itself.
// Every request must come here, since a kept connection still has the check of the one before.
func holdBackIfLate(ctx context.Context, done []duty.Signed, cancel context.CancelCauseFunc) context.Context {
	timeLeft, isSet := ctx.Value(latenessKey{}).(func(duty.Signed) time.Duration)
	if !isSet {
		done = nil
	}
	check := lateCheck{done, timeLeft, cancel}
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
		conn := got.Conn
		if secure, isTLS := conn.(*tls.Conn); isTLS {
			conn = secure.NetConn()
		}
		if checked, isOurs := conn.(*checkedConn); isOurs {
			checked.check.Store(&check)
			if tcp, isTCP := checked.tcp(); isTCP && check.left() != Forever {
				// Otherwise the kernel would send on after a close, or our death. It fails only if tcp is closed.
				_ = tcp.SetLinger(0)
				go checked.callBackAtDeadline(ctx, tcp, &check)
			}
		}
	}})
}

// lateCheck is one request's.
type lateCheck struct {
	done     []duty.Signed
	timeLeft func(duty.Signed) time.Duration
	cancel   context.CancelCauseFunc
}

func (c *lateCheck) left() time.Duration {
	least := Forever
	for _, s := range c.done {
		least = min(least, c.timeLeft(s))
	}
	return least
}

// checkedConn writes only what its present request's check allows.
type checkedConn struct {
	net.Conn
	check   atomic.Pointer[lateCheck]
	closing sync.Mutex
}

// Close returns only once the kernel has dropped what it holds. A second Close of a socket would not wait for the first.
func (c *checkedConn) Close() error {
	c.closing.Lock()
	defer c.closing.Unlock()
	return c.Conn.Close()
}

func (c *checkedConn) Write(p []byte) (int, error) {
	if check := c.check.Load(); check != nil {
		left := check.left()
		if left <= 0 {
			check.cancel(ErrTooLate)
			return 0, ErrTooLate
		}
		if tcp, isTCP := c.tcp(); isTCP {
			sendForAtMost(tcp, left) // in case we are stopped, and cannot call it back ourselves
		}
	}
	return c.Conn.Write(p)
}

// callBackAtDeadline gives a request up if the node has not acknowledged all of it by then, since the kernel would
// send on. For one that has arrived, we go on waiting for the answer.
func (c *checkedConn) callBackAtDeadline(ctx context.Context, tcp *net.TCPConn, check *lateCheck) {
	for left := check.left(); left > 0; left = check.left() {
		select {
		case <-time.After(left):
		case <-ctx.Done():
			return
		}
	}
	if c.check.Load() == check && hasUnacknowledged(tcp) {
		check.cancel(ErrTooLate)
		_ = c.Close() // net/http would too, but later
	}
}

func (c *checkedConn) tcp() (_ *net.TCPConn, isTCP bool) {
	raw := c.Conn
	if local, isWrapped := raw.(*localConn); isWrapped {
		raw = local.Conn
	}
	tcp, isTCP := raw.(*net.TCPConn)
	return tcp, isTCP
}

func checkWrites(dial dialFunc) dialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return &checkedConn{Conn: conn}, nil
	}
}

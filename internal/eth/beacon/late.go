package beacon

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http/httptrace"
	"slices"
	"sync/atomic"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// ErrTooLate says that a signature was held back.
var ErrTooLate = errors.New("its deadline passed before it could be submitted")

type latenessKey struct{}

// UnlessLate returns a context under which Submit writes no more of a request with a late duty. A context's deadline would
// not do: it would also end the wait for the answer to a timely request, and it knows neither the duty nor our clock.
func UnlessLate(ctx context.Context, isLate func(duty.Signed) bool) context.Context {
	return context.WithValue(ctx, latenessKey{}, isLate)
}

// holdBackIfLate has the connection of a request look at the clock before each write. So the look comes after a node's
// examination and a dial, within a long body, and in each repeat that net/http makes by itself.
// Every request must come here, since a kept connection still has the check of the one before.
func holdBackIfLate(ctx context.Context, done []duty.Signed, cancel context.CancelCauseFunc) context.Context {
	isLate, isSet := ctx.Value(latenessKey{}).(func(duty.Signed) bool)
	check := lateCheck{func() bool { return isSet && slices.ContainsFunc(done, isLate) }, cancel}
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
		conn := got.Conn
		if secure, isTLS := conn.(*tls.Conn); isTLS {
			conn = secure.NetConn()
		}
		if checked, isOurs := conn.(*checkedConn); isOurs {
			checked.check.Store(&check)
		}
	}})
}

// lateCheck is one request's.
type lateCheck struct {
	isLate func() bool
	cancel context.CancelCauseFunc
}

// checkedConn writes only what its present request's check allows.
type checkedConn struct {
	net.Conn
	check atomic.Pointer[lateCheck]
}

func (c *checkedConn) Write(p []byte) (int, error) {
	if check := c.check.Load(); check != nil && check.isLate() {
		check.cancel(ErrTooLate)
		return 0, ErrTooLate
	}
	return c.Conn.Write(p)
}

// Close discards what the kernel still holds of a late request. After a plain close it would go on sending that.
func (c *checkedConn) Close() error {
	raw := c.Conn
	if local, isWrapped := raw.(*localConn); isWrapped {
		raw = local.Conn
	}
	if tcp, isTCP := raw.(*net.TCPConn); isTCP {
		if check := c.check.Load(); check != nil && check.isLate() {
			_ = tcp.SetLinger(0) // it is closed either way
		}
	}
	return c.Conn.Close()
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

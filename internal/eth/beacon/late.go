package beacon

import (
	"context"
	"errors"
	"net/http/httptrace"
	"slices"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// ErrTooLate says that a signature was held back.
var ErrTooLate = errors.New("its deadline passed before it could be submitted")

type latenessKey struct{}

// UnlessLate returns a context under which Submit begins no request that has a late duty. A context's deadline would
// not do: it would also end the wait for the answer to a timely request, and it knows neither the duty nor our clock.
func UnlessLate(ctx context.Context, isLate func(duty.Signed) bool) context.Context {
	return context.WithValue(ctx, latenessKey{}, isLate)
}

// holdBackIfLate looks at the clock whenever a request has got a connection, just before it is written. So the look
// comes after a node's examination and a dial, and before each repeat that net/http makes by itself.
func holdBackIfLate(ctx context.Context, done []duty.Signed, cancel context.CancelCauseFunc) context.Context {
	isLate, isSet := ctx.Value(latenessKey{}).(func(duty.Signed) bool)
	if !isSet || len(done) == 0 {
		return ctx
	}
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(got httptrace.GotConnInfo) {
		if slices.ContainsFunc(done, isLate) {
			cancel(ErrTooLate)
			_ = got.Conn.Close() // net/http would write before it looks at the context
		}
	}})
}

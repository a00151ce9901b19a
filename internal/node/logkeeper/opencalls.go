package logkeeper

import (
	"context"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// A new call takes several round trips, and to a witness behind NAT a relay too. So the call that has carried one
// telling stays open for the next, while the command that asks for the votes is there.

const (
	// openCallLife is how long a call stays open with nothing to tell.
	openCallLife = 2 * time.Minute
	// openCallTime is how long we wait for an echo on such a call before we call anew. A router may have forgotten it.
	openCallTime = 3 * time.Second
)

// openCalls has at most one idle call to each other witness.
type openCalls struct {
	mu   sync.Mutex
	idle map[manifest.Key]*openCall
}

type openCall struct {
	conn   *keyapi.Conn
	spare  func() bool // reports whether it was in time to keep conn from being closed
	cancel func()
}

// take returns nil if no call is open.
func (o *openCalls) take(other manifest.Key) *keyapi.Conn {
	o.mu.Lock()
	defer o.mu.Unlock()
	call := o.idle[other]
	delete(o.idle, other)
	if call == nil || !call.spare() {
		return nil
	}
	call.cancel()
	return call.conn
}

// keep closes the call once ctx has ended, unless it is taken first.
func (o *openCalls) keep(ctx context.Context, other manifest.Key, conn *keyapi.Conn) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.idle == nil {
		o.idle = map[manifest.Key]*openCall{}
	}
	if earlier := o.idle[other]; earlier != nil {
		earlier.cancel()
	}
	ctx, cancel := context.WithTimeout(ctx, openCallLife)
	o.idle[other] = &openCall{conn, context.AfterFunc(ctx, func() { _ = conn.Close() }), cancel}
}

// tellOne returns another witness's echo within CallTime. The call stays open until ctx ends at the latest.
func (p *pool) tellOne(
	ctx context.Context, other manifest.OperatorRecord, telling *poollog.Telling,
) (poollog.Echo, error) {
	inTime, cancel := context.WithTimeout(ctx, CallTime)
	defer cancel()
	tellOn := func(conn *keyapi.Conn, patience time.Duration) (poollog.Echo, error) {
		asking, cancel := context.WithTimeout(inTime, patience)
		defer cancel()
		spare := context.AfterFunc(asking, func() { _ = conn.Close() })
		echo, err := askOne(conn, keyapi.TellVote, *telling)
		if err == nil {
			err = echo.Check(telling)
		}
		if spare() && err == nil {
			p.openCalls.keep(ctx, other.Identity, conn)
		} else {
			_ = conn.Close()
		}
		return echo, err
	}
	if conn := p.openCalls.take(other.Identity); conn != nil {
		if echo, err := tellOn(conn, openCallTime); err == nil {
			return echo, nil
		}
	}
	conn, welcome, err := p.keeper.greet(inTime, p.id, other)
	if err != nil {
		return poollog.Echo{}, err
	}
	if !welcome.Echoes {
		// An earlier release shows nothing, as a liar could. It must say so itself: anybody can make a call fail.
		_ = conn.Close()
		return poollog.Echo{}, nil
	}
	return tellOn(conn, CallTime)
}

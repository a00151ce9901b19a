package keymanager_test

import (
	"context"
	"errors"
	"maps"
	"net"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/node/keymanager"
	"github.com/splitkey/splitkey/internal/node/logkeeper"
)

// history is a lane's state before any record, and after each.
type history []*poolstate.State

// before returns the state after the last record before an epoch.
func (h history) before(epoch duty.Epoch) *poolstate.State {
	at := len(h) - 1
	for at > 0 && h[at].EpochAt(h[at].Time.Time()) >= epoch {
		at--
	}
	return h[at]
}

// node is what one member's execution node shows of a pool's lane.
type node struct {
	lane     *history
	lag      int        // of its reach behind the present epoch. With -1 it calls its head final
	stalled  duty.Epoch // if set, its reach goes no further
	headedAt duty.Epoch // if set, its head is of this epoch
}

func (n *node) reach(now duty.Epoch) duty.Epoch {
	reach := duty.Epoch(int(now) - n.lag)
	if n.stalled != 0 {
		return min(reach, n.stalled)
	}
	return reach
}

// read returns zero for a pool that the member does not serve.
func read[T any](m *member, pool manifest.Digest, from func(*node) T) (value T, serves bool) {
	m.w.mu.Lock()
	defer m.w.mu.Unlock()
	if n := m.nodes[pool]; n != nil {
		return from(n), true
	}
	return value, false
}

func (m *member) Pools() []manifest.Digest {
	m.w.mu.Lock()
	defer m.w.mu.Unlock()
	return slices.Collect(maps.Keys(m.nodes))
}

func (*member) CheckDefinitions() error { return nil }

func (m *member) Reach(pool manifest.Digest) (duty.Epoch, bool) {
	return read(m, pool, func(n *node) duty.Epoch { return n.reach(m.w.epoch()) })
}

func (m *member) HeadEpoch(pool manifest.Digest) (duty.Epoch, bool) {
	return read(m, pool, func(n *node) duty.Epoch {
		if n.headedAt != 0 {
			return n.headedAt
		}
		return m.w.epoch()
	})
}

func (m *member) before(pool manifest.Digest, epoch duty.Epoch) *poolstate.State {
	state, _ := read(m, pool, func(n *node) *poolstate.State { return n.lane.before(epoch) })
	return state
}

func (m *member) Final(pool manifest.Digest) *poolstate.State {
	reach, _ := m.Reach(pool)
	return m.before(pool, reach)
}

func (m *member) FinalEvenIfStopped(pool manifest.Digest) *poolstate.State { return m.Final(pool) }

func (m *member) Head(pool manifest.Digest) *poolstate.State {
	head, _ := m.HeadEpoch(pool)
	return m.before(pool, head+1)
}

func (m *member) FinalWord(pool manifest.Digest, before duty.Epoch) (anchor.Word, bool) {
	if reach, known := m.Reach(pool); !known || reach < before {
		return anchor.Word{}, false
	}
	return m.before(pool, before).Word, true
}

func (m *member) Access(pool manifest.Digest, key manifest.Key) logkeeper.Access {
	head := m.Head(pool)
	switch {
	case head == nil:
		return logkeeper.None
	case key == head.HotKey.Key:
		return logkeeper.Hot
	case m.peer(key) != nil, key == manifest.KeyOf(manifest.ReaderKey(pool)):
		return logkeeper.Reader
	}
	return logkeeper.None
}

func (m *member) Changed() <-chan struct{}                        { return m.changed }
func (*member) Refresh(context.Context, manifest.Digest)          {}
func (*member) Admits(manifest.Key) bool                          { return true }
func (*member) Accept(conn net.Conn, _ manifest.Key) *keyapi.Conn { return &keyapi.Conn{Conn: conn} }

func (*member) Serve(context.Context, *keyapi.Conn, keyapi.Request, manifest.Digest, manifest.Key) (bool, error) {
	return false, nil
}

var errDown = errors.New("the operator is down")

func (m *member) Call(_ context.Context, pool manifest.Digest, to manifest.OperatorRecord) (*keyapi.Conn, error) {
	var deaf bool
	if m.set(func() { deaf = m.deaf }); deaf {
		return nil, errDown
	}
	return m.peer(to.Identity).answer(pool, m.record.Identity, func(conn net.Conn) net.Conn { return conn })
}

func (m *member) Consult(ctx context.Context, pool manifest.Digest, to manifest.OperatorRecord) (*keyapi.Conn, error) {
	return m.Call(ctx, pool, to)
}

// answer takes a call, and returns the caller's end after the greeting.
func (m *member) answer(pool manifest.Digest, caller manifest.Key, wrap func(net.Conn) net.Conn) (*keyapi.Conn, error) {
	var manager *keymanager.Manager
	var lie func(keyapi.SwitchQuestion) (keyapi.SwitchProgress, error)
	if m.set(func() { manager, lie = m.manager, m.lie }); manager == nil && lie == nil {
		return nil, errDown
	}
	ours, theirs := net.Pipe()
	served := &keyapi.Conn{Conn: wrap(theirs)}
	m.set(func() { m.calls = append(m.calls, theirs) })
	go func() {
		defer func() { _ = theirs.Close() }()
		if lie == nil {
			_ = manager.ServePool(served, caller)
			return
		}
		for r, err := served.Next(time.Hour); err == nil; r, err = served.Next(time.Hour) {
			_ = keyapi.ShowSwitch.Serve(served, r, keyapi.InTurn(lie))
		}
	}()
	c := &call{Conn: &keyapi.Conn{Conn: ours}}
	if lie == nil {
		if _, err := ask(c, keyapi.Greet, keyapi.Greeting{Version: keyapi.Version, Pool: pool}); err != nil {
			return nil, errors.Join(err, ours.Close())
		}
	}
	return c.Conn, nil
}

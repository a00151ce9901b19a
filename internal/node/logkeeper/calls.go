package logkeeper

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"net"
	"time"

	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// Two operators of a pool have a link only if they share a committee. For all else, one calls the other as a pool does.

// CallTime is how long an operator may take to take our call, or to answer one question.
const CallTime = 10 * time.Second

// Dial connects to an operator as a client that holds a key. It keeps trying until the operator has taken or refused
// the call, or ctx ends. ctx bounds the connecting only.
type Dial func(ctx context.Context, to manifest.OperatorRecord, key ed25519.PrivateKey) (net.Conn, error)

// Call connects to one of a pool's operators under our identity, and greets it. We may then ask what a Reader may.
// ctx bounds the connecting only, and the caller closes the connection.
func (k *Keeper) Call(ctx context.Context, pool manifest.Digest, to manifest.OperatorRecord) (*keyapi.Conn, error) {
	return k.callWith(ctx, k.Dial, pool, to, k.Identity)
}

// Consult is Call for short questions. It also reaches a peer that we cannot dial, but that has a link to us.
func (k *Keeper) Consult(ctx context.Context, pool manifest.Digest, to manifest.OperatorRecord) (*keyapi.Conn, error) {
	if k.DialAnyWay == nil {
		return k.Call(ctx, pool, to)
	}
	return k.callWith(ctx, k.DialAnyWay, pool, to, k.Identity)
}

// callForLog is Call for what anybody may read. No stranger can crowd our identity out, but an operator refuses it if its
// log does not list us yet. We then call with the reader key, which gets no proof, secret or table.
func (k *Keeper) callForLog(ctx context.Context, pool manifest.Digest, to manifest.OperatorRecord) (*keyapi.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, CallTime)
	defer cancel()
	conn, err := k.Call(ctx, pool, to)
	if err == nil || ctx.Err() != nil {
		return conn, err
	}
	return k.callWith(ctx, k.Dial, pool, to, manifest.ReaderKey(pool))
}

func (k *Keeper) callWith(
	ctx context.Context, dial Dial, pool manifest.Digest, to manifest.OperatorRecord, key ed25519.PrivateKey,
) (*keyapi.Conn, error) {
	if dial == nil {
		return nil, errors.New("we can call nobody")
	}
	ctx, cancel := context.WithTimeout(ctx, CallTime)
	defer cancel()
	raw, err := dial(ctx, to, key)
	if err != nil {
		return nil, err
	}
	conn := &keyapi.Conn{Conn: k.OnCall(raw, to.ID)}
	keep := context.AfterFunc(ctx, func() { _ = conn.Close() })
	welcome, err := keyapi.Greet.AskOne(conn, keyapi.Greeting{Version: keyapi.Version, Pool: pool}, CallTime)
	if err = cmp.Or(err, welcome.Err()); !keep() || err != nil {
		_ = conn.Close()
		return nil, cmp.Or(ctx.Err(), err)
	}
	conn.Version = welcome.Answer.Version
	return conn, nil
}

// Accept returns our end of a client's call. The caller has checked that the other end holds the key.
func (k *Keeper) Accept(conn net.Conn, key manifest.Key) *keyapi.Conn {
	for _, directory := range k.Directories() {
		if caller, listed := directory.Operators[key]; listed {
			return &keyapi.Conn{Conn: k.OnCall(conn, caller.ID)}
		}
	}
	return &keyapi.Conn{Conn: conn}
}

// readersTurnOf returns the turn of a Reader. Each of the pool's operators has its own, and all others share one.
func (p *pool) readersTurnOf(key manifest.Key) turn {
	if key == p.readerKey {
		return p.keeper.readersTurn
	}
	own, _ := p.operatorsTurns.LoadOrStore(key, newTurn())
	return own.(turn)
}

package operator

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"net"
	"time"

	"github.com/splitkey/splitkey/internal/base/forwarder"
	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// dial is a logkeeper.Dial.
func (o *operator) dial(ctx context.Context, to manifest.OperatorRecord, key ed25519.PrivateKey) (net.Conn, error) {
	conn, err := o.forwarders.Visit(ctx, forwarder.Operator{Key: to.Identity, Addresses: o.addresses.Latest(to).Addresses()}, key)
	if err != nil {
		return nil, err
	}
	return abrupt{conn}, nil
}

// dialAnyWay is dial, which also goes over the links once the operator's own addresses and the forwarders have had their chance.
func (o *operator) dialAnyWay(ctx context.Context, to manifest.OperatorRecord, key ed25519.PrivateKey) (net.Conn, error) {
	dialling, giveUp := context.WithCancel(ctx)
	defer giveUp()
	var conn net.Conn
	var err error
	ended := make(chan struct{}, 1)
	go func() {
		conn, err = o.dial(dialling, to, key)
		wait.Signal(ended)
	}()
	for {
		select {
		case <-ended:
			if err != nil && !errors.Is(err, p2p.ErrNotAdmitted) {
				if carried := o.dialOverLinks(ctx, to, key); carried != nil {
					return carried, nil
				}
			}
			return conn, err
		case <-time.After(o.forwarders.Timeout):
		}
		if carried := o.dialOverLinks(ctx, to, key); carried != nil {
			giveUp()
			if <-ended; err != nil {
				return carried, nil
			}
			_ = carried.Close()
			return conn, nil
		}
	}
}

// dialOverLinks returns nil if it fails.
func (o *operator) dialOverLinks(ctx context.Context, to manifest.OperatorRecord, key ed25519.PrivateKey) net.Conn {
	ctx, cancel := context.WithTimeout(ctx, 2*max(o.forwarders.Timeout, time.Second))
	defer cancel()
	if ctx.Err() != nil {
		return nil
	}
	raw, err := o.openedLinks().Tunnel(ctx, to.Identity[:])
	if err != nil {
		return nil
	}
	conn, err := p2p.Caller{Key: key, Network: o.record.Network.GenesisValidatorsRoot}.Introduce(ctx, raw, to.Identity[:])
	if err != nil {
		return nil
	}
	return abrupt{conn}
}

// abrupt closes without a farewell, which would wait for a write that hangs.
type abrupt struct{ *tls.Conn }

func (c abrupt) Close() error { return c.NetConn().Close() }

func (o *operator) onCall(conn net.Conn, other cluster.OperatorID) net.Conn {
	return o.seams.Call(o.platform.ctx, conn, other)
}

package operator

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"net"

	"github.com/splitkey/splitkey/internal/base/forwarder"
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

// abrupt closes without a farewell, which would wait for a write that hangs.
type abrupt struct{ *tls.Conn }

func (c abrupt) Close() error { return c.NetConn().Close() }

func (o *operator) onCall(conn net.Conn, other cluster.OperatorID) net.Conn {
	return o.seams.Call(o.platform.ctx, conn, other)
}

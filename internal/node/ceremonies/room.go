package ceremonies

import (
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/keys/ceremony"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// checkDisk fails unless the disk has room for the rest of each table, and for so many bytes more.
func (a *Agent) checkDisk(more int64) error {
	for _, p := range a.List(manifest.Digest{}) {
		more += int64(p.Leaves-p.Made) * txmss.EntrySize
	}
	return a.tables.CheckRoom(more)
}

// Forwarders take 1 MiB a second from us for one hidden peer, and 2 MiB for all. Blocks need the bursts that a lower rate
// saves up, and no round trip shows that those are being spent. So we stay well under both bounds.
const (
	relayedToOne = 512 << 10 // bytes a second
	relayedToAll = 3 * relayedToOne
	relayedBurst = 128 << 10
)

// forwarderBudget paces what all ceremonies together send through forwarders. The zero value is ready.
type forwarderBudget struct{ limiters sync.Map } // by the peer's key, and by zero for all

func (b *forwarderBudget) limiter(peer manifest.Key, limit rate.Limit) *rate.Limiter {
	limiter, _ := b.limiters.LoadOrStore(peer, rate.NewLimiter(limit, relayedBurst))
	return limiter.(*rate.Limiter)
}

// pace leaves a direct connection as it is.
func (b *forwarderBudget) pace(conn net.Conn, peer manifest.Key) net.Conn {
	if !ceremony.IsRelayed(conn) {
		return conn
	}
	return pacedConn{conn, b.limiter(peer, relayedToOne), b.limiter(manifest.Key{}, relayedToAll)}
}

type pacedConn struct {
	net.Conn
	one, all *rate.Limiter
}

func (c pacedConn) Write(b []byte) (int, error) {
	now, cost := time.Now(), min(len(b), relayedBurst)
	time.Sleep(max(c.one.ReserveN(now, cost).DelayFrom(now), c.all.ReserveN(now, cost).DelayFrom(now)))
	return c.Conn.Write(b)
}

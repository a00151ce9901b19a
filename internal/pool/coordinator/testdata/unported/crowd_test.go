package coordinator_test

import (
	"crypto/ed25519"
	"net"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// fromElsewhere is a connection from another machine than the pool's.
type fromElsewhere struct{ net.Conn }

func (fromElsewhere) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, 66)} }

// crowd opens many connections to an operator with a key, from one machine.
func (w *world) crowd(m id, key ed25519.PrivateKey) {
	p := w.nodes[m].current()
	for range 32 {
		ours, theirs := net.Pipe()
		w.Cleanup(func() { _ = ours.Close() })
		go func() { _ = p.ServePool(&keyapi.Conn{Conn: fromElsewhere{theirs}}, manifest.KeyOf(key)) }()
	}
}

// The new hot key's notice can travel only with the two keys that the thief has too.
func TestACrowdOfConnectionsKeepsOutNoNewHotKey(t *testing.T) {
	inWorld(t, 4, func(w *world) {
		stolen := w.hotKey().writer.Key
		reader := manifest.ReaderKey(w.pool.State().Pool)
		w.hooks(nil, func(of id, toPool bool, b []byte) error {
			if !toPool && asksFor(b, keyapi.Notify.Name) {
				w.crowd(of, stolen)
				w.crowd(of, reader)
				time.Sleep(time.Millisecond)
			}
			return nil
		})
		w.ok(errorOf(w.pool.ReplaceHotKey(w.Context(), vault.Light)))
	})
}

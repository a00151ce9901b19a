package forwarder

import (
	"crypto/tls"
	"encoding/binary"
	"io"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/base/tunnel"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

// One key opens as many lines as it may, and sends packets to its own lines, which it hardly reads. It stays within its
// budget. What the forwarder holds for that key must not grow with the number of its lines.
func TestOneKeysLinesTogetherHoldLittleMemory(t *testing.T) {
	tier.Slow(t)
	const lines = 60
	inWorld(t, 2, func(w *world) {
		forwarder := w.startForwarders(0)[0]
		caller := p2p.Caller{Key: w.keys[w.key(1)], Protocol: p2p.ForwarderProtocol}
		var conns []*tls.Conn
		for process := range uint64(lines) {
			raw := must(w.hosts[1].Dial(w.Context(), w.pool.Operators[0].Addresses[0]))
			conn := must(caller.Introduce(w.Context(), raw, forwarder.self.Key[:]))
			must(conn.Write(encodeMessage(kindAttach, binary.BigEndian.AppendUint64(nil, process+1))))
			conns = append(conns, conn)
		}
		for range 200 { // seconds, most of which go into filling the network's buffers
			for i, conn := range conns {
				to := encodeParty(tunnel.Party{Key: w.key(1), Process: uint64(i + 1)})
				for range 8 {
					_, _ = conn.Write(encodeMessage(kindPacket, to, make([]byte, tunnel.MaxPacket)))
				}
			}
			time.Sleep(time.Second)
			for _, conn := range conns {
				_, _ = io.CopyN(io.Discard, conn, 3<<10) // so that no write times out
			}
		}

		held := 0
		forwarder.server.mu.Lock()
		defer forwarder.server.mu.Unlock()
		for _, l := range forwarder.server.guests[w.key(1)].lines {
			l.mu.Lock()
			held += l.bytes
			l.mu.Unlock()
		}
		if held > 4*queueRoom {
			w.Errorf("the forwarder's queues hold %d MiB for one key", held>>20)
		}
	})
}

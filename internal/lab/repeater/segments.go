package repeater

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/binary"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/base/sockets"
	"github.com/splitkey/splitkey/internal/base/tunnel"
	"github.com/splitkey/splitkey/internal/base/wait"
)

const (
	// copiesInTick is just within a key's budget at a forwarder.
	copiesInTick = 700
	ownProcess   = 1
	patience     = time.Second
)

// carrier is the tunnel.Carrier of one key. It keeps the last segment, and leaves the sending of it to others.
type carrier struct {
	lines   map[tunnel.Key]*tls.Conn
	segment atomic.Pointer[[]byte]
}

func (c *carrier) Relays(tunnel.Key) []tunnel.Key { return slices.Collect(maps.Keys(c.lines)) }
func (c *carrier) Lacks(_, _ tunnel.Key) bool     { return false }

func (c *carrier) Send(forwarder tunnel.Key, to tunnel.Party, packet []byte) {
	whole := message(kindPacket, binary.BigEndian.AppendUint64(to.Key[:], to.Process), packet)
	if packet[0] == kindSegment {
		c.segment.Store(&whole)
	} else if packet[0] < kindSegment {
		_, _ = c.lines[forwarder].Write(whole)
	}
}

// repeatSegments takes each peer that can be called for a forwarder, and the first that cannot for its victim.
func (l *liar) repeatSegments(ctx context.Context, key ed25519.PrivateKey, peers []p2p.Peer) {
	c := &carrier{lines: map[tunnel.Key]*tls.Conn{}}
	var hidden []tunnel.Key
	for _, peer := range slices.SortedFunc(slices.Values(peers), func(a, b p2p.Peer) int { return cmp.Compare(a.ID, b.ID) }) {
		if peer.ID == l.Self {
			continue
		}
		if line, err := l.openLine(ctx, key, peer); err == nil {
			c.lines[tunnel.Key(peer.Identity)] = line
		} else {
			hidden = append(hidden, tunnel.Key(peer.Identity))
		}
	}
	end := tunnel.NewEndpoint(tunnel.Config{Identity: key, Process: ownProcess, Carrier: c, Timeout: 2 * patience})
	defer func() { _ = end.Close() }()
	for forwarder, line := range c.lines {
		go eachMessage(line, func(kind byte, body []byte) {
			if kind == kindPacket && len(body) > partySize && body[partySize] == kindAcceptance {
				end.Receive(forwarder, tunnel.Party{Key: tunnel.Key(body), Process: binary.BigEndian.Uint64(body[32:])}, body[partySize:])
			}
		})
		go func() {
			for wait.Sleep(ctx, tick) {
				if segment := c.segment.Load(); segment != nil {
					_, _ = line.Write(bytes.Repeat(*segment, copiesInTick))
				}
			}
		}()
	}
	for len(hidden) > 0 && wait.Sleep(ctx, patience) { // the victim soon ends a tunnel that brings no hello
		dialling, cancel := context.WithTimeout(ctx, patience)
		if conn, err := end.Dial(dialling, hidden[0], func() bool { return false }); err == nil {
			_, _ = conn.Write([]byte{0})
			l.told()
		}
		cancel()
	}
}

// openLine returns a line that ends with ctx.
func (l *liar) openLine(ctx context.Context, key ed25519.PrivateKey, forwarder p2p.Peer) (*tls.Conn, error) {
	dialling, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	raw, err := cmp.Or(l.Sockets, sockets.TCP).Dial(dialling, forwarder.Address)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = raw.Close() })
	caller := p2p.Caller{Key: key, Network: l.Network, Protocol: p2p.ForwarderProtocol}
	line, err := caller.Introduce(ctx, raw, forwarder.Identity)
	if err != nil {
		return nil, err
	}
	_, err = line.Write(message(kindAttach, binary.BigEndian.AppendUint64(nil, ownProcess)))
	return line, err
}

// Package repeater is a Byzantine operator at the forwarders. It forges nothing, and only says things again.
//
// As a forwarder it passes nothing on, and repeats each knock that it sees in tunnels of its own (knocks.go).
// As a caller it sends a hidden peer one segment again and again, with its own key and its pool's reader key (segments.go).
// It speaks a line's protocol by hand, as docs/reference/formats.md has it, since the product's code would hold it back.
package repeater

import (
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/lab/faults"
)

// The kinds of message on a line, and of packet in a tunnel.
const (
	kindAttach, kindPacket, kindPing = 1, 2, 4
	kindAcceptance, kindSegment      = 2, 3

	partySize = 32 + 8
	// tick is how often the liar looks whether it lies.
	tick = 100 * time.Millisecond
)

// Links returns an opener whose operator repeats while lies reports true. It calls told for each lie.
func Links(open faults.Opener, lies func() bool, told func()) faults.Opener {
	return func(cfg p2p.Config, handler p2p.Handler) (p2p.Links, error) {
		l := &liar{Config: cfg, lies: lies, told: told}
		l.peers.Store(&cfg.Peers)
		l.ctx, l.stop = context.WithCancel(context.Background())
		cfg.Relays = falseForwarder{Relays: cfg.Relays, liar: l}
		var err error
		if l.Links, err = open(cfg, handler); err != nil {
			l.stop()
			return nil, err
		}
		go l.run()
		return l, nil
	}
}

type liar struct {
	p2p.Links
	p2p.Config
	peers atomic.Pointer[[]p2p.Peer]
	lies  func() bool
	told  func()
	ctx   context.Context
	stop  context.CancelFunc
}

func (l *liar) SetPeers(peers []p2p.Peer) error {
	l.peers.Store(&peers)
	return l.Links.SetPeers(peers)
}

func (l *liar) Close() error {
	l.stop()
	return l.Links.Close()
}

// await reports false if ctx ends before the lies have begun, or have ended.
func (l *liar) await(ctx context.Context, lying bool) bool {
	for l.lies() != lying {
		if !wait.Sleep(ctx, tick) {
			return false
		}
	}
	return ctx.Err() == nil
}

func (l *liar) run() {
	for wait.Sleep(l.ctx, tick) {
		peers := *l.peers.Load()
		if !l.lies() || len(peers) == 0 {
			continue
		}
		keys := []ed25519.PrivateKey{l.Identity}
		for _, pool := range l.Relays.PoolsOf(peers[0].Identity) {
			keys = append(keys, manifest.ReaderKey(pool))
		}
		ctx, cancel := context.WithCancel(l.ctx)
		for _, key := range keys {
			go l.repeatSegments(ctx, key, peers)
		}
		l.await(l.ctx, false)
		cancel()
	}
}

func message(kind byte, parts ...[]byte) []byte {
	body := slices.Concat(parts...)
	return append(binary.BigEndian.AppendUint16([]byte{kind}, uint16(len(body))), body...)
}

// eachMessage reads a line until it ends.
func eachMessage(line io.Reader, take func(kind byte, body []byte)) {
	for header := make([]byte, 3); ; {
		if _, err := io.ReadFull(line, header); err != nil {
			return
		}
		body := make([]byte, binary.BigEndian.Uint16(header[1:]))
		if _, err := io.ReadFull(line, body); err != nil {
			return
		}
		take(header[0], body)
	}
}

package p2p

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/base/sockets"
)

const (
	testTimeout = 200 * time.Millisecond
	// nowhere refuses every connection, so a node that lists a peer there can only be dialled.
	nowhere = "127.0.0.1:1"
)

func key(id ID) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(binary.BigEndian.AppendUint32(make([]byte, 28), uint32(id)))
}

func listed(id ID, address string) Peer {
	return Peer{ID: id, Address: address, Identity: key(id).Public().(ed25519.PublicKey)}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !holds(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// node is a network that records what it receives and logs.
type node struct {
	*network
	t       testing.TB
	cfg     Config
	door    net.Listener
	onFrame func(from ID, frame []byte) // runs before a frame is recorded
	linkUps atomic.Int64

	mu     sync.Mutex
	frames [][]byte
	logged bytes.Buffer
}

// newNode listens at once, so that its address is known, but is idle until run.
func newNode(t testing.TB, id ID) *node {
	n := &node{t: t, door: must(sockets.TCP.Listen("127.0.0.1:0"))}
	n.cfg = Config{Self: id, Identity: key(id), Timeout: testTimeout, Log: slog.New(slog.NewTextHandler(n, &slog.HandlerOptions{Level: slog.LevelDebug}))}
	t.Cleanup(func() { _ = n.door.Close() })
	return n
}

func (n *node) run(peers ...Peer) *node {
	n.cfg.Peers = peers
	n.network = must(start(n.cfg, n, n.door))
	n.t.Cleanup(func() { _ = n.Close() })
	return n
}

func (n *node) address() string { return n.door.Addr().String() }
func (n *node) entry() Peer     { return listed(n.cfg.Self, n.address()) }

func (n *node) Linked(ID) { n.linkUps.Add(1) }

func (n *node) Frame(from ID, frame []byte) {
	if n.onFrame != nil {
		n.onFrame(from, frame)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.frames = append(n.frames, frame)
}

func (n *node) Write(line []byte) (int, error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.logged.Write(line)
}

func (n *node) received() [][]byte {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.frames
}

func (n *node) has(frame string) bool {
	for _, got := range n.received() {
		if string(got) == frame {
			return true
		}
	}
	return false
}

func (n *node) hasLogged(text string) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return strings.Contains(n.logged.String(), text)
}

func (n *node) linksTo(id ID) []*link {
	p := n.peers()[id]
	p.mu.Lock()
	defer p.mu.Unlock()
	return append([]*link(nil), p.links...)
}

func (n *node) awaitLinks(count int) {
	n.t.Helper()
	eventually(n.t, "the links are up", func() bool { return n.Stats().Linked == count })
}

func (n *node) awaitFrame(frame string) {
	n.t.Helper()
	eventually(n.t, frame+" arrives", func() bool { return n.has(frame) })
}

func (n *node) awaitLog(text string) {
	n.t.Helper()
	eventually(n.t, "the log says "+text, func() bool { return n.hasLogged(text) })
}

// reach sends frame until it arrives.
func (n *node) reach(to *node, frame string) {
	n.t.Helper()
	eventually(n.t, frame+" gets through", func() bool {
		n.Send(to.cfg.Self, []byte(frame))
		return to.has(frame)
	})
}

// join links two nodes, with a as the dialler.
func join(a, b *node) {
	b.run(listed(a.cfg.Self, nowhere))
	a.run(b.entry())
	a.awaitLinks(1)
	b.awaitLinks(1)
}

// proxy forwards connections until it swallows them: they stay open, and
// nothing passes again, not even their end.
type proxy struct {
	net.Listener
	era  atomic.Int64 // odd while new connections are swallowed too
	sent atomic.Int64 // bytes forwarded, both ways
}

func newProxy(t *testing.T, target string) *proxy {
	p := &proxy{Listener: must(sockets.TCP.Listen("127.0.0.1:0"))}
	t.Cleanup(func() { _ = p.Close() })
	go func() {
		for {
			near, err := p.Accept()
			if err != nil {
				return
			}
			far, err := net.Dial("tcp", target)
			if err != nil {
				return
			}
			era := p.era.Load()
			go p.pump(t, era, near, far)
			go p.pump(t, era, far, near)
		}
	}()
	return p
}

func (p *proxy) pump(t *testing.T, era int64, from, to net.Conn) {
	buffer := make([]byte, 4096)
	for {
		n, err := from.Read(buffer)
		if era%2 == 0 && era == p.era.Load() {
			p.sent.Add(int64(n))
			_, _ = to.Write(buffer[:n])
		} else if err != nil {
			<-t.Context().Done()
		}
		if err != nil {
			_ = to.Close()
			return
		}
	}
}

func (p *proxy) swallow() { p.era.Add(1) }
func (p *proxy) heal()    { p.era.Add(1) }

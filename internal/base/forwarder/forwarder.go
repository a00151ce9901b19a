// Package forwarder lets two operators reach each other although neither can take a call, and lets a pool reach them.
//
// Every operator is a forwarder for its pools (server.go). All operators of a pool rank them in the same order. An operator
// that cannot be called, or that has moved, keeps a line to the first few that answer (roster.go). So any two such
// operators have several forwarders in common, and need no directory. Package tunnel makes a stream out of those lines.
//
// An operator learns whether it can be called by asking other operators to call it (reach.go, outset.go). If it can,
// it keeps no lines, and pays nothing. journal/decisions/relays.md has the reasons and the numbers.
package forwarder

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/base/sockets"
	"github.com/splitkey/splitkey/internal/base/tunnel"
	"github.com/splitkey/splitkey/internal/base/wait"
)

// Key is an Ed25519 public key.
type Key = tunnel.Key

// Operator is one of a pool's operators.
type Operator struct {
	Key       Key
	Name      string
	Addresses []string
	Retired   bool // it may use forwarders, and is one only for those that find no other
	Arrival   int  // zero for a founder, and then counting up as the pool admitted them
}

// Pool lists the operators that may be forwarders for each other.
type Pool struct {
	ID        [32]byte
	Reader    Key // a key that anybody may hold
	Operators []Operator
}

// Notes is what the two ends of a line tell each other, beside packets. It is called from many goroutines.
type Notes interface {
	// Greeting returns the first note for a new line, or nil.
	Greeting() []byte
	// Hear returns the reply to a note, or nil.
	Hear(note []byte) []byte
}

// Config is what a Node works with.
type Config struct {
	Caller  p2p.Caller
	Sockets sockets.Network
	Timeout time.Duration // the time scale of waits and retries
	Peers   int           // how many the operator is about to link to
	// Linking reports whether dials of those are due, and wait for a processor. It may be nil.
	Linking func() bool
	// Busy reports whether we are short of a processor. It may be nil.
	Busy  func() bool
	Notes Notes
	Log   *slog.Logger // nil discards
	// Admits reports whether a key is that of an operator or a pool that we work with. It is nil for a pool.
	Admits func(Key) bool
	// HasLeft reports whether an operator is retired and signs nothing, so that no duty needs its links. It may be nil.
	HasLeft func(Key) bool
}

// Node is one process's part in forwarding. It is safe for concurrent use.
type Node struct {
	Config
	self     tunnel.Party
	tunnels  *tunnel.Endpoint
	scouting *scouting
	server   *server
	roster   roster
	reach    reach
	changed  chan struct{} // tells run to look at the roster again
	pinging  sync.Mutex    // so that an older word does not overtake a newer

	ctx     context.Context // ends at Close
	stop    context.CancelFunc
	workers sync.WaitGroup
}

// Start returns a Node that knows no pool yet. An operator's links must dial through the Node's Sockets: see scouting.
func Start(cfg Config) *Node {
	cfg.Log = cmp.Or(cfg.Log, slog.New(slog.DiscardHandler))
	n := &Node{Config: cfg, changed: make(chan struct{}, 1)}
	n.self = tunnel.Party{Key: Key(cfg.Caller.Key.Public().(ed25519.PublicKey)), Process: max(1, rand.Uint64())}
	n.ctx, n.stop = context.WithCancel(context.Background())
	n.scouting = newScouting(n.ctx, cfg.Sockets)
	if n.isOperator() {
		n.Sockets = n.scouting
	}
	n.server = newServer()
	n.roster.init()
	n.reach.init()
	n.beginOutset()
	n.tunnels = tunnel.NewEndpoint(tunnel.Config{
		Identity: cfg.Caller.Key,
		Process:  n.self.Process,
		Carrier:  &n.roster,
		Timeout:  cfg.Timeout,
		Pause:    n.roster.sent.pause,
		Knows:    cfg.Admits,
	})
	n.workers.Go(n.keepLines)
	if n.isOperator() {
		n.workers.Go(n.keepChecking)
	}
	return n
}

func (n *Node) isBusy() bool { return n.Busy != nil && n.Busy() }

func (n *Node) isOperator() bool { return n.Admits != nil }

// Close ends our own lines and tunnels. The lines that others have to us end with the port that they came through.
func (n *Node) Close() error {
	n.stop()
	n.workers.Wait()
	return n.tunnels.Close()
}

// Accept implements p2p.Relays.
func (n *Node) Accept() (net.Conn, error) { return n.tunnels.Accept() }

// Dial implements p2p.Relays.
func (n *Node) Dial(ctx context.Context, identity ed25519.PublicKey) (net.Conn, error) {
	if err := n.awaitHold(ctx); err != nil {
		return nil, err
	}
	// The next dial may follow soon, and should not have to open the lines again.
	const lingerTimeouts = 4
	release := n.demandLines()
	defer func() { time.AfterFunc(lingerTimeouts*n.Timeout, release) }()
	defer time.AfterFunc(n.Timeout/2, n.rotateNow).Stop()
	return n.tunnels.Dial(ctx, Key(identity), func() bool { return false })
}

// demandLines has us keep lines until the result is called.
func (n *Node) demandLines() (release func()) {
	n.roster.demands.Add(1)
	wait.Signal(n.changed)
	return func() {
		if n.isOperator() { // a pool's command is short, and keeps its lines to its end
			n.roster.demands.Add(-1)
		}
	}
}

// Tell sends a note on every line, ours and the others'.
func (n *Node) Tell(note []byte) {
	for _, l := range n.roster.live.Load().byForwarder {
		l.send(kindNote, note)
	}
	n.server.tell(note)
}

func (n *Node) greet(l *line) {
	note := n.Notes.Greeting()
	if note != nil {
		l.send(kindNote, note)
	}
}

func (n *Node) hear(l *line, note []byte) {
	reply := n.Notes.Hear(note)
	if reply != nil {
		l.send(kindNote, reply)
	}
}

// Status is how an operator is reached, and what it does for others.
type Status struct {
	Reach
	Moved     bool     `json:"moved,omitempty"`  // a pool's log has a former address of ours
	Relays    []string `json:"relays,omitempty"` // the names of the operators that we have a line to
	Lines     int      `json:"lines_served"`     // that others have to us
	Forwarded uint64   `json:"bytes_forwarded"`

	Dependents []string         `json:"dependents,omitempty"` // the names of the operators whose links may end with us
	SoleRelays map[[32]byte]Key `json:"-"`                    // by the id of each pool in which we have just one
	HasSoleWay bool             `json:"-"`                    // some tunnel gets answers through just one
}

// Status returns a snapshot.
func (n *Node) Status() Status {
	s := Status{Relays: n.roster.live.Load().names, Lines: n.server.count(), Forwarded: n.server.forwarded.Load()}
	s.Dependents, s.SoleRelays = n.dependents(), map[[32]byte]Key{}
	for pool, ways := range n.roster.forwardersByPool() {
		if len(ways) == 1 {
			s.SoleRelays[pool] = ways[0]
		}
	}
	s.HasSoleWay = slices.ContainsFunc(n.tunnels.Ways(), func(ways []Key) bool { return len(ways) == 1 })
	n.reach.mu.Lock()
	defer n.reach.mu.Unlock()
	s.Reach = n.reach.last
	s.Moved = n.reach.moved
	return s
}

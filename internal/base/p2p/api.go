// Package p2p keeps one authenticated, encrypted link to each listed peer and
// carries opaque frames over it.
//
// A link is TCP and TLS 1.3 between pinned Ed25519 identities, with keys from both ML-KEM and X25519.
// Where UDP gets through, short frames go
// beside that stream, by package datagram. Delivery is best effort. Frames may overtake each other, and very rarely
// one comes twice. Those under way when a link breaks are lost. An idle link costs one parked goroutine,
// and no traffic unless it must keep a NAT open.
// journal/decisions/links.md has the reasons and the numbers.
package p2p

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"net"
	"time"

	"github.com/splitkey/splitkey/internal/base/datagram"
	"github.com/splitkey/splitkey/internal/base/sockets"
)

// ID is our own name for an operator. Others may know that operator by another, so a link goes by identity keys alone.
type ID uint32

// Peer is an operator that we link to.
type Peer struct {
	ID            ID
	Address       string
	MoreAddresses []string // tried after Address
	Identity      ed25519.PublicKey
	Budget        Budget
	// Passive is for a peer that we have no business with now. A passive peer may call us.
	// We dial a passive peer only when there is something to send, and do not count it in Stats.
	Passive bool
}

func (p Peer) addresses() []string { return append([]string{p.Address}, p.MoreAddresses...) }

// Budget limits what we read from a peer. Over budget we read more slowly.
// A peer that stays over budget for Config.Timeout loses its link and its backlog. A rate of zero is no limit.
type Budget struct {
	FramesPerSecond, BytesPerSecond float64
	FrameBurst, ByteBurst           int
}

// Config says who we are and whom we link to.
type Config struct {
	Self     ID
	Identity ed25519.PrivateKey
	Network  [32]byte
	Listen   string
	Sockets  sockets.Network // nil is TCP
	Peers    []Peer          // an entry for Self is ignored
	Clients  ClientHandler   // nil admits none
	Relays   Relays          // nil uses none, and is none
	Timeout  time.Duration   // the time scale of waits and retries: a quarter of a slot
	Log      *slog.Logger    // nil discards
	// NewTags are the first bytes of the frames that we know, and that a peer may not. Each link announces them.
	// Such a frame leaves only on a link whose other end has announced its tag too, and is otherwise dropped.
	NewTags []byte
	// Overdue is asked each time that a frame is about to leave, and has it dropped. It must not block. Nil drops none.
	Overdue func(frame []byte) bool
	// HasTime reports whether a frame could bear it if its loss were repaired half a second later than usual.
	// That saves acknowledgements. It must not block. With nil, no frame could.
	HasTime func(frame []byte) bool
	// CanWait reports whether a frame for a peer with no link can wait until the peer is needed, or has its turn.
	// Any other frame makes the dial due. It must not block. With nil, no frame can.
	CanWait func(frame []byte) bool
	// Rush returns for how much longer duties need the processor and the path, or zero. Among many peers, no dial begins
	// meanwhile that can wait. It must not block, or call the links. With nil, there is no rush.
	Rush func() time.Duration
	// Fellows returns up to so many peers that share a committee with a peer, and so have links to it. Where a route is
	// broken, a link goes through those. It must not block, or call the links. With nil, no link goes through a peer,
	// and none through us.
	Fellows func(peer ID, most int) []ID
	// OnChange is called whenever Peers, Linked, Unlinked or SelfTwinReporters of the Stats may have changed. It may be nil.
	// It must not block, or call the links.
	OnChange func()
}

// Handler receives what the links bring. It is called from many goroutines,
// perhaps before Open returns, and a call under way may outlast Close.
type Handler interface {
	// Frame owns frame. It may block, which holds up that link only.
	Frame(from ID, frame []byte)
	// Linked reports a new link, before any of its frames. The link may
	// replace one on which frames were lost.
	Linked(peer ID)
}

// Links is the sending side of the links to all peers.
type Links interface {
	// Send never blocks. The frame is shared and must not change afterwards.
	Send(to ID, frame []byte)
	// SetPeers replaces the list of peers, and leaves alone the links of those that stay with
	// the same identity. A faulty list changes nothing.
	SetPeers([]Peer) error
	// VersionOf returns the version of a peer's build, or 0 while the peer has no link.
	VersionOf(peer ID) int
	// Knows reports whether a peer has a link, and has announced one of the NewTags. It never waits.
	// The peer may come back as another release at any time, so ask for each use.
	Knows(peer ID, tag byte) bool
	// WaitingDials counts the dials that are due and wait for our processor, and all that wait with no failure before them.
	WaitingDials() (due, untried int)
	// Busy reports whether dials have lately had to wait for a processor.
	Busy() bool
	// ReportsTwin reports whether the Stats have any SelfTwinReporters, and as a rule costs nothing.
	ReportsTwin() bool
	// Need says that a peer's link is needed at a time. If it has none, it is dialled well before, and ahead of the others.
	Need(peer ID, at time.Time)
	// Tunnel opens a stream to the port of a peer that has a link, over the links of their fellows. It is for a short call
	// where only the peer can dial. ctx bounds the opening only.
	Tunnel(ctx context.Context, identity ed25519.PublicKey) (net.Conn, error)
	// Carriers returns, for each link that is a detour, the peers of which any one can carry it. As a rule it costs nothing.
	Carriers() [][]ID
	Stats() Stats
	Close() error
}

// Stats is a snapshot of the links, as an operator's status shows it. Its lists are sorted.
type Stats struct {
	Listen            string `json:"listen,omitempty"` // the address of our port
	Peers             int    `json:"peers"`
	Linked            int    `json:"linked"`
	Unlinked          []ID   `json:"unlinked,omitempty"`            // peers with no link, or with one that has stopped answering
	Twins             []ID   `json:"twins,omitempty"`               // peers whose identity two live processes hold
	SelfTwinReporters []ID   `json:"self_twin_reporters,omitempty"` // peers that say so of us; any one of them may be lying
	Dropped           uint64 `json:"frames_dropped"`                // not sent: no room, too old, unknown to the peer, or no such peer
	Oversize          uint64 `json:"frames_oversize"`               // received and skipped

	Relayed     []ID          `json:"relayed,omitempty"` // linked peers that we reach only through other operators
	WhyUnlinked map[ID]string `json:"why_unlinked,omitempty"`

	StreamOnly []ID           `json:"stream_only,omitempty"` // linked peers with which datagrams do not get through
	Datagrams  datagram.Stats `json:"datagrams"`
}

package forwarder

import (
	"crypto/ed25519"
	"crypto/tls"
	"encoding/binary"
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/splitkey/splitkey/internal/base/p2p"
	"github.com/splitkey/splitkey/internal/base/tunnel"
)

const (
	// allKeysFactor is how many keys can use their whole budgets at once. Beyond that, the keys take turns.
	allKeysFactor = 4
	// idleTime is how long a caller may say nothing. An honest one pings far more often.
	idleTime = time.Minute
	// twinLines is how many of a key's lines get an opening. An older process may be dead, with its line still open.
	twinLines = 2
	// A key may ask for so many callbacks at once, and then for one in each callbackPause.
	callbackBurst = 4 * MaxAddresses
	callbackPause = 2 * time.Second
)

// server is our work as a forwarder for others.
type server struct {
	work      *rate.Limiter // of all keys together
	byPool    sync.Map      // *inTurn at work, by the id of the pool
	forwarded atomic.Uint64 // bytes
	queues    *queues
	census    census
	seed      maphash.Seed // of the digests in a wantList

	mu     sync.Mutex
	guests map[Key]*guest
	claim  uint64 // the number of our claim to an absence, or 0
	claims uint64 // how many we have raised

	pinged chan struct{} // see AwaitGuests
}

// guest is all that we keep for one key. It outlasts the key's lines, so that a new line brings no new budget.
type guest struct {
	work        *inTurn
	share       *share
	callbacks   *rate.Limiter
	fromReaders *rate.Limiter // what we pass on to this key
	markedAt    atomic.Int64  // its last mark, in Unix nanoseconds
	queued      int           // bytes, in all its lines; guarded by the mutex of the queues
	lines       []attached    // oldest first; guarded by the server's mutex
}

type attached struct {
	*line
	process uint64
}

func newServer() *server {
	work := rate.NewLimiter(allKeysFactor*workPerSecond, allKeysFactor*workBurst)
	return &server{work: work, queues: new(queues), seed: maphash.MakeSeed(), guests: map[Key]*guest{}, pinged: make(chan struct{}, 1)}
}

// Welcomes implements p2p.Relays.
func (n *Node) Welcomes(identity ed25519.PublicKey) bool {
	return n.roster.lists(Key(identity)) || n.Admits(Key(identity))
}

// PoolsOf implements p2p.Relays.
func (n *Node) PoolsOf(identity ed25519.PublicKey) [][32]byte {
	n.roster.mu.Lock()
	defer n.roster.mu.Unlock()
	if c := n.roster.candidates[Key(identity)]; c != nil {
		return c.pools
	}
	return nil
}

// Serve implements p2p.Relays. The links have checked that the caller holds the key, and bound its connections.
func (n *Node) Serve(conn *tls.Conn, identity ed25519.PublicKey) {
	// That bounds our memory only if no wait outlasts the connection.
	ctx, cancel := p2p.UntilHangUp(n.ctx, conn)
	defer cancel()
	key := Key(identity)
	if n.roster.lists(key) {
		n.Called(identity)
	}
	g := n.guestOf(key)
	l := newLine(conn, n.server.queues, &g.queued)
	l.window.atForwarder = true
	defer l.hangUp()
	sayRoom := func() {
		if l.window.isAnswered() {
			l.sendAtOnce(kindRoom, n.roomFor(key, g))
		}
	}
	next := func() (byte, []byte, error) {
		_ = conn.SetReadDeadline(time.Now().Add(idleTime)) // fails only if the read will too
		return readMessage(ctx, conn, g.work, g.share)
	}

	kind, body, err := next()
	if err == nil && kind == kindCallback {
		n.reach.noteCallback(key, body)
	}
	if err != nil || kind != kindAttach || len(body) != processSize {
		return
	}
	caller := tunnel.Party{Key: key, Process: binary.BigEndian.Uint64(body)}
	defer n.server.attach(key, g, attached{line: l, process: caller.Process})()
	n.greet(l)
	isReader := false // the line may be older than our news of its pool, and may outlast that pool
	for {
		kind, body, err := next()
		if err != nil {
			return
		}
		switch kind {
		case kindPacket:
			isReader = isReader || n.roster.isReader(key)
			if !isReader || n.server.takesFromReader(body) {
				n.server.forward(l, caller, body)
			}
		case kindPing:
			n.server.notePing(l, body)
			sayRoom()
			l.sendAtOnce(kindPing)
		case kindMark:
			if len(body) == markSize {
				g.markedAt.Store(time.Now().UnixNano())
				sayRoom()
				l.sendAtOnce(kindMark, body)
			}
		case kindForwarderMark:
			l.window.noteEcho(body)
		case kindHold:
			l.hold(body)
		case kindNote:
			n.hear(l, body)
		case kindCallMe:
			if n.roster.lists(key) && g.callbacks.Allow() {
				go n.callBack(key, body)
			}
		}
	}
}

func (n *Node) guestOf(key Key) *guest {
	s := n.server
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.guests[key] == nil {
		s.guests[key] = &guest{
			work:        newInTurn(rate.NewLimiter(workPerSecond, workBurst)),
			share:       newShare(func() budget { return s.budgetOf(n.poolsOrZero(key)) }),
			callbacks:   rate.NewLimiter(rate.Every(callbackPause), callbackBurst),
			fromReaders: rate.NewLimiter(readersPerSecond, readersBurst),
		}
	}
	return s.guests[key]
}

// forgetGuests frees what we keep for keys that have no line, and are admitted no longer.
func (s *server) forgetGuests(admits func(Key) bool) {
	var gone []Key
	s.mu.Lock()
	for key, g := range s.guests {
		if len(g.lines) == 0 {
			gone = append(gone, key)
		}
	}
	s.mu.Unlock()
	gone = slices.DeleteFunc(gone, admits)
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, key := range gone {
		if len(s.guests[key].lines) == 0 {
			delete(s.guests, key)
		}
	}
}

func (s *server) attach(key Key, g *guest, a attached) (detach func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.guests[key] = g
	g.lines = append(g.lines, a)
	digest := s.digestOf(key)
	for _, other := range s.guests {
		for _, asker := range other.lines {
			if asker.wanted.take(digest) {
				asker.send(kindPresent, key[:])
			}
		}
	}
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		g.lines = slices.DeleteFunc(g.lines, func(other attached) bool { return other == a })
	}
}

// forward passes a packet on, in the name of the key that its line has proved.
func (s *server) forward(from *line, sender tunnel.Party, body []byte) {
	receiver, packet, ok := splitParty(body)
	if !ok {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	lines := s.linesOf(receiver)
	if len(lines) == 0 && receiver.Process == 0 {
		from.wanted.add(s.digestOf(receiver.Key))
		from.send(kindAbsent, receiver.Key[:])
	}
	for _, to := range lines {
		if to.takes(sender.Key, packet) {
			to.sendFor(sender.Key, kindPacket, encodeParty(sender), packet)
			from.carries.Store(true)
			s.forwarded.Add(uint64(len(packet)))
		}
	}
}

// wantList is the keys that we have called absent on one line, as sorted digests. The server's mutex guards it.
// Whole keys would take too much memory, and a false match costs only a message that the other end ignores.
type wantList []uint32

func (s *server) digestOf(key Key) uint32 { return uint32(maphash.Comparable(s.seed, key)) }

func (w *wantList) add(digest uint32) {
	if len(*w) == maxAbsent {
		*w = nil
	}
	if i, found := slices.BinarySearch(*w, digest); !found {
		*w = slices.Insert(*w, i, digest)
	}
}

func (w *wantList) take(digest uint32) (found bool) {
	i, found := slices.BinarySearch(*w, digest)
	if found {
		*w = slices.Delete(*w, i, i+1)
	}
	return found
}

// linesOf returns the newest line of a process, or the newest few lines of a key. It needs s.mu held.
func (s *server) linesOf(party tunnel.Party) (lines []*line) {
	g := s.guests[party.Key]
	if g == nil {
		return nil
	}
	for _, a := range slices.Backward(g.lines) {
		if a.process == party.Process {
			return []*line{a.line}
		}
		if party.Process == 0 && len(lines) < twinLines {
			lines = append(lines, a.line)
		}
	}
	return lines
}

func (s *server) tell(note []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, g := range s.guests {
		for _, a := range g.lines {
			a.send(kindNote, note)
		}
	}
}

func (s *server) count() (lines int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, g := range s.guests {
		lines += len(g.lines)
	}
	return lines
}

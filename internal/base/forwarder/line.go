package forwarder

import (
	"container/list"
	"context"
	"crypto/tls"
	"encoding/binary"
	"io"
	"time"

	"golang.org/x/time/rate"

	"github.com/splitkey/splitkey/internal/base/tunnel"
	"github.com/splitkey/splitkey/internal/base/wait"
)

// Layout: A line to a forwarder
//
// A line to a forwarder belongs to the links' version. It is a client's connection, with an operator's or a pool's key,
// that asks in TLS for the protocol `relay`. Each message is its kind (1), its length (2) and its body. A reader skips a
// kind that it does not know. A party is a key (32) and a number that the process drew at its start (8); 0 stands for any
// process.
//
//   - 1, attach, the caller's first: its process's number (8).
//   - 2, packet: a party and a tunnel's packet. The party is the receiver on the way to the forwarder, and the sender on
//     the way from it.
//   - 3, 8, absent, present: a key (32) that has no line to the forwarder, or now has one.
//   - 4, ping, which the forwarder echoes with no body: 1 if the caller is hidden, and has a tunnel with no other way or a
//     pool with no other forwarder, 2 if each other way may leave, and otherwise 0 (1). A caller that knows kind 13 adds
//     the last number that it has heard in one, or 0 (8).
//   - 5, call me: a nonce (16) and an address.
//   - 6, callback, the only message of that call: the nonce (16).
//   - 7, note: one `address book page` record.
//   - 9, mark, which the forwarder echoes: 16 bytes that only the caller reads.
//   - 10, the forwarder's mark, which the caller echoes. After its attach, a caller sends an empty one to ask for these and
//     for kind 11: 16 bytes that only the forwarder reads.
//   - 11, room, before each echo of a ping or a mark: how much the caller may have under way (4).
//   - 12, hold, to the forwarder: a key (32), and a number (2): the forwarder is to pass on from that key one of so many
//     parts of 1 MiB a second.
//   - 13, leaving, from the forwarder: the number of its claim to an absence, or 0 if it has none (8). The caller answers
//     with a ping. It comes whenever the claim changes, and before the echo of a ping that has another number.
//
// A pool's forwarders are tried in the order of the SHA-256 of `splitkey relay rank`, the pool's id (32) and the operator's
// key (32). Four are also tried in the order of their first admission, with the founders first, in the order above.

// A message on a line is its kind (1), its length (2) and its body. A reader skips a kind that it does not know.
const (
	kindAttach   byte = 1 // the caller's first message: its process (8)
	kindPacket   byte = 2 // a party, and a tunnel's packet. The party is first the receiver, and then the sender
	kindAbsent   byte = 3 // a key that has no line to this forwarder
	kindPing     byte = 4 // a need (1) and a claim (8). The forwarder echoes it, with no body
	kindCallMe   byte = 5 // a nonce and an address, at which the forwarder is to call the sender
	kindCallback byte = 6 // the only message of that call: the nonce
	kindNote     byte = 7 // for Notes
	kindPresent  byte = 8 // a key that was absent, and now has a line
	kindMark     byte = 9 // the forwarder echoes it, with its body: see window

	// A forwarder sends these only to a caller that has sent an empty kindForwarderMark.
	kindForwarderMark byte = 10 // the caller echoes it, with its body
	kindRoom          byte = 11 // how much the caller may have under way (4): see room.go

	kindHold byte = 12 // a key, and of how many parts the forwarder is to pass on one (2): see downlink.go

	kindLeaving byte = 13 // the forwarder's claim (8): see dependents.go
)

const (
	headerSize  = 3
	processSize = 8
	partySize   = len(Key{}) + processSize
)

const (
	// A line's queue holds queueRoom bytes at most, and half of that for any one key.
	queueRoom = 3 << 20
	// batchSize is the most work that goes into one write, unless one message is more.
	batchSize = 16 << 10
	// urgentRoom is for the messages that wait for no window: the echoes of several full ones.
	urgentRoom = 4 << 10
	// writeTime is how long the other end may read nothing.
	writeTime = 10 * time.Second
	// A forwarder says when an absent key arrives, so the search for a dead peer costs next to nothing.
	// That message could be dropped, so we ask again after absenceLife.
	absenceLife = time.Minute
	maxAbsent   = 2048
	// slowEcho is longer than a round trip to the other side of the earth.
	slowEcho = 400 * time.Millisecond
)

// We read from one key at a bounded rate. Work is counted in bytes, with a least price for each kind of message.
const (
	workPerSecond = 2 << 20
	workBurst     = 16 << 20 // a block with all its blobs, for several members
	messagePrice  = 256
	notePrice     = 32 << 10 // a note may cost signature checks and a long reply, and a claim a look at each tunnel
)

func priceOf(kind byte, length int) int {
	if kind == kindNote || kind == kindLeaving {
		return max(length, notePrice)
	}
	return max(length, messagePrice)
}

// newPace returns how fast we write to one relay: a little slower than the forwarder reads. So what has to wait does so in
// our own queue, where the keys take turns, and not in the network, where a vote would wait behind all of it.
func newPace() *rate.Limiter { return rate.NewLimiter(workPerSecond*7/8, workBurst*7/8) }

func encodeParty(party tunnel.Party) []byte {
	return binary.BigEndian.AppendUint64(party.Key[:], party.Process)
}

// splitParty takes the party off the body of a packet's message.
func splitParty(body []byte) (_ tunnel.Party, packet []byte, ok bool) {
	if len(body) < partySize || len(body) > partySize+tunnel.MaxPacket {
		return tunnel.Party{}, nil, false
	}
	return tunnel.Party{Key: Key(body), Process: binary.BigEndian.Uint64(body[len(Key{}):])}, body[partySize:], true
}

// readMessage waits until all the budgets can afford the next message, and only then reads its body.
func readMessage(ctx context.Context, r io.Reader, budgets ...budget) (kind byte, body []byte, _ error) {
	var header [headerSize]byte
	if _, err := io.ReadFull(r, header[:]); err != nil {
		return 0, nil, err
	}
	kind = header[0]
	length := int(binary.BigEndian.Uint16(header[1:]))
	price := priceOf(kind, length)
	for _, b := range budgets {
		if err := b.WaitN(ctx, price); err != nil {
			return 0, nil, err
		}
	}
	body = make([]byte, length)
	if _, err := io.ReadFull(r, body); err != nil {
		return 0, nil, err
	}
	return kind, body, nil
}

func encodeMessage(kind byte, parts ...[]byte) []byte {
	length := 0
	for _, part := range parts {
		length += len(part)
	}
	b := append(make([]byte, 0, headerSize+length), kind)
	b = binary.BigEndian.AppendUint16(b, uint16(length))
	for _, part := range parts {
		b = append(b, part...)
	}
	return b
}

// line is an authenticated connection to a forwarder, at either end. It has a writing goroutine only while it has messages.
type line struct {
	conn   *tls.Conn
	wanted wantList      // at the forwarder's end
	pace   *rate.Limiter // at the caller's end
	window *window

	reliance

	*queues               // its mutex guards the fields below
	place   *list.Element // among the waiting lines, while the queue has messages
	ofKey   *int          // the bytes in the queues of all lines of the same key
	lanes   []*lane       // the queue; the first has its turn
	laneOf  map[Key]*lane
	bytes   int
	urgent  []byte // messages that go ahead of the queue
	held    debts  // at the forwarder's end
	writing bool
	broken  bool
	absent  map[Key]time.Time // at the caller's end: the keys that the forwarder has called absent, and when

	pingedAt time.Time // zero unless an echo is awaited
	echoTime time.Duration
}

func newLine(conn *tls.Conn, all *queues, ofKey *int) *line {
	return &line{conn: conn, window: newWindow(), queues: all, ofKey: ofKey, held: debts{}, absent: map[Key]time.Time{}}
}

func (l *line) ping(word callerWord) {
	l.mu.Lock()
	if l.pingedAt.IsZero() {
		l.pingedAt = time.Now()
	}
	l.mu.Unlock()
	l.send(kindPing, word.encode())
}

func (l *line) noteEcho() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.pingedAt.IsZero() {
		l.echoTime = time.Since(l.pingedAt)
		l.pingedAt = time.Time{}
	}
}

func (l *line) isSlow(now time.Time) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.echoTime > slowEcho || !l.pingedAt.IsZero() && now.Sub(l.pingedAt) > slowEcho
}

func (l *line) noteAbsent(key Key) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.absent) == maxAbsent {
		clear(l.absent)
	}
	l.absent[key] = time.Now()
}

// notePresent reports whether the key had been called absent.
func (l *line) notePresent(key Key) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	_, wasAbsent := l.absent[key]
	delete(l.absent, key)
	return wasAbsent
}

func (l *line) lacks(key Key) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	since, isAbsent := l.absent[key]
	return isAbsent && time.Since(since) < absenceLife
}

// hangUp never blocks, unlike closing the TLS connection, which writes.
func (l *line) hangUp() { _ = l.conn.NetConn().Close() }

func (l *line) send(kind byte, parts ...[]byte) { l.sendFor(Key{}, kind, parts...) }

// sendFor never blocks. It drops the message if the queue has no room for it. The cause is a packet's sender at the
// forwarder's end, and its receiver at the caller's. It is zero for the line's own messages.
func (l *line) sendFor(cause Key, kind byte, parts ...[]byte) {
	message := encodeMessage(kind, parts...)
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.broken || !l.makeRoom(cause, message) {
		return
	}
	l.push(cause, message)
	l.startWriter()
}

// sendAtOnce is send for a short message that must not wait for the window. If an echo did, each end could wait for the other.
func (l *line) sendAtOnce(kind byte, parts ...[]byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.broken && len(l.urgent) < urgentRoom {
		l.urgent = append(l.urgent, encodeMessage(kind, parts...)...)
		l.window.hurried.Store(true)
		wait.Signal(l.window.opened)
		l.startWriter()
	}
}

// startWriter needs l.mu held.
func (l *line) startWriter() {
	if !l.writing {
		l.writing = true
		go l.write()
	}
}

func (l *line) write() {
	for batch, price := l.takeBatch(); batch != nil; batch, price = l.takeBatch() {
		if l.pace != nil {
			_ = l.pace.WaitN(context.Background(), price) // a short wait, which cannot fail
		}
		if price > 0 {
			batch = append(batch, l.window.noteWrite(price)...)
		}
		_ = l.conn.SetWriteDeadline(time.Now().Add(writeTime)) // fails only if the write will too
		if _, err := l.conn.Write(batch); err != nil {
			l.hangUp()
			l.mu.Lock()
			l.broken = true
			l.dropQueue()
			l.mu.Unlock()
			return
		}
		l.window.awaitRoom()
	}
}

// takeBatch returns nil if the queue is empty. The writer must then end. Urgent messages go alone, and have no price.
func (l *line) takeBatch() (batch []byte, price int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.urgent != nil {
		batch, l.urgent = l.urgent, nil
		l.window.hurried.Store(false)
		return batch, 0
	}
	for len(l.lanes) > 0 {
		next := l.lanes[0].messages[0]
		more := priceOf(next[0], len(next)-headerSize)
		if batch == nil {
			batch = l.pop()
		} else if price+more <= batchSize {
			batch = append(batch, l.pop()...)
		} else {
			break
		}
		price += more
	}
	l.writing = batch != nil
	return batch, price
}

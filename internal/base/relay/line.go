package relay

import (
	"container/list"
	"context"
	"crypto/tls"
	"encoding/binary"
	"io"
	"time"

	"github.com/splitkey/splitkey/internal/base/tunnel"
)

// A message on a line is its kind (1), its length (2) and its body. A reader skips a kind that it does not know.
const (
	kindAttach   byte = 1 // the caller's first message: its process (8)
	kindPacket   byte = 2 // a party, and a tunnel's packet. The party is first the receiver, and then the sender
	kindAbsent   byte = 3 // a key that has no line to this relay
	kindPing     byte = 4 // the relay echoes it
	kindCallMe   byte = 5 // a nonce and an address, at which the relay is to call the sender
	kindCallback byte = 6 // the only message of that call: the nonce
	kindNote     byte = 7 // for Notes
	kindPresent  byte = 8 // a key that was absent, and now has a line
)

const (
	headerSize  = 3
	processSize = 8
	partySize   = len(Key{}) + processSize
)

const (
	// A line's queue holds queueRoom bytes at most, and half of that from any one key.
	queueRoom = 3 << 20
	// batchSize is the most that goes into one write, unless one message is longer.
	batchSize = 16 << 10
	// writeTime is how long the other end may read nothing.
	writeTime = 10 * time.Second
	// A relay says when an absent key arrives, so the search for a dead peer costs next to nothing.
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
	notePrice     = 32 << 10 // a note may cost signature checks, and a long reply
)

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
	price := max(length, messagePrice)
	if kind == kindNote {
		price = max(price, notePrice)
	}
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

// line is an authenticated connection to a relay, at either end. It has a writing goroutine only while it has messages.
type line struct {
	conn   *tls.Conn
	wanted wantList // at the relay's end

	*queues               // its mutex guards the fields below
	place   *list.Element // among the waiting lines, while the queue has messages
	ofKey   *int          // the bytes in the queues of all lines of the same key
	queue   []queued
	bytes   int
	bytesBy map[Key]int
	writing bool
	broken  bool
	absent  map[Key]time.Time // at the caller's end: the keys that the relay has called absent, and when

	pingedAt time.Time // zero unless an echo is awaited
	echoTime time.Duration
}

type queued struct {
	origin  Key // whom we forward the message for; zero for our own
	message []byte
}

func (q queued) size() int { return max(len(q.message), messagePrice) }

func newLine(conn *tls.Conn, all *queues, ofKey *int) *line {
	return &line{conn: conn, queues: all, ofKey: ofKey, absent: map[Key]time.Time{}}
}

func (l *line) ping() {
	l.mu.Lock()
	if l.pingedAt.IsZero() {
		l.pingedAt = time.Now()
	}
	l.mu.Unlock()
	l.send(kindPing)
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

// sendFor never blocks. It drops the message if the queue has no room for it.
func (l *line) sendFor(origin Key, kind byte, parts ...[]byte) {
	q := queued{origin: origin, message: encodeMessage(kind, parts...)}
	l.mu.Lock()
	defer l.mu.Unlock()
	isFull := l.bytes+q.size() > queueRoom || *l.ofKey+q.size() > keyRoom
	if l.broken || isFull || l.bytesBy[origin]+q.size() > queueRoom/2 {
		return
	}
	l.push(q)
	if !l.writing {
		l.writing = true
		go l.write()
	}
}

func (l *line) write() {
	for batch := l.takeBatch(); batch != nil; batch = l.takeBatch() {
		_ = l.conn.SetWriteDeadline(time.Now().Add(writeTime)) // fails only if the write will too
		if _, err := l.conn.Write(batch); err != nil {
			l.hangUp()
			l.mu.Lock()
			l.broken = true
			l.dropQueue()
			l.mu.Unlock()
			return
		}
	}
}

// takeBatch returns nil if the queue is empty. The writer must then end.
func (l *line) takeBatch() (batch []byte) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for len(l.queue) > 0 && (batch == nil || len(batch)+len(l.queue[0].message) <= batchSize) {
		q := l.pop()
		if batch == nil {
			batch = q.message
		} else {
			batch = append(batch, q.message...)
		}
	}
	l.writing = batch != nil
	return batch
}

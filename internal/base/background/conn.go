// Package background is for long work that must leave room for duties. A Conn carries several streams over one
// connection, and slows down before a queue builds up on its path. Processors bounds the work's part of the machine.
package background

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/splitkey/splitkey/internal/base/wait"
)

// Layout: The streams of a ceremony
//
// After the answer to `join-ceremony`, `fetch-table`, `fetch-table-from` or `take-probe`, the connection carries streams, in frames of one byte and a
// big-endian 32-bit count. A byte under 0x80 names a stream, and so many bytes follow. 0x80 plus a stream says that so many
// more of its bytes were read, and 0xff that so many more bytes have come. A stream may have 1 MiB unread.

const (
	// StreamRoom is how many bytes may be written to a stream before its reader takes any.
	StreamRoom = 1 << 20
	// longestTurn is the most bytes that one stream sends while the others wait.
	longestTurn = StreamRoom / 4

	pingInterval = 5 * time.Second
	silenceLimit = 30 * time.Second

	// mostSteps is how many frames and reads, together, we take from a connection in a second. Each costs microseconds
	// however short it is, and a gigabit of whole frames needs about half as many.
	mostSteps = 20_000
)

// A frame is a byte and a 32-bit count. Under creditFrame, the byte names a stream, and so many of its bytes follow.
const (
	headerSize   = 5
	creditFrame  = 0x80 // plus a stream: so many more of its bytes were read
	receiptFrame = 0xff // so many more bytes of any streams have come
)

var errBroken = errors.New("the other end has broken the rules of the streams")

// Conn is one end of some streams. Both ends must have as many.
type Conn struct {
	raw    net.Conn
	uplink *Uplink
	failed chan struct{}
	owing  chan struct{} // signalled when a receipt or a credit is due
	// These two are locks, which are held across waits.
	turn, writing chan struct{}
	frame         []byte // belongs to the holder of turn

	mu      sync.Mutex
	err     error
	streams []stream
	window  window
	hasRoom sync.Cond
	unacked int // the bytes for which we owe a receipt
}

type stream struct {
	conn    *Conn
	number  byte
	changed sync.Cond
	inbox   bytes.Buffer
	read    int // the bytes for which we owe a credit
	credit  int // the bytes that we may send
}

// NewConn takes over a connection, for fewer than 127 streams. It shares an Uplink with no other.
func NewConn(raw net.Conn, streams int) *Conn { return new(Uplink).NewConn(raw, streams) }

// NewConn is the function of that name, for a connection that goes over this uplink.
func (u *Uplink) NewConn(raw net.Conn, streams int) *Conn {
	c := &Conn{
		raw: raw, uplink: u, failed: make(chan struct{}), owing: make(chan struct{}, 1),
		turn: make(chan struct{}, 1), writing: make(chan struct{}, 1),
		streams: make([]stream, streams), window: window{size: leastWindow},
	}
	c.hasRoom.L = &c.mu
	for i := range c.streams {
		c.streams[i] = stream{conn: c, number: byte(i), changed: sync.Cond{L: &c.mu}, credit: StreamRoom}
	}
	go func() { c.fail(c.readFrames()) }()
	go func() { c.fail(c.sendReceipts()) }()
	return c
}

// Stream returns a stream. One goroutine may read it while another writes. What has come can be read after a failure too.
func (c *Conn) Stream(number int) io.ReadWriter { return &c.streams[number] }

// Wait returns once the connection has failed, or is closed, and says why.
func (c *Conn) Wait() error {
	<-c.failed
	return c.err
}

// Close ends all streams. Bytes that are under way may be lost.
func (c *Conn) Close() { c.fail(net.ErrClosed) }

func (c *Conn) fail(err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.err != nil {
		return
	}
	c.err = err
	close(c.failed)
	go func() { _ = c.raw.Close() }() // TLS may wait to say farewell
	c.hasRoom.Broadcast()
	for i := range c.streams {
		c.streams[i].changed.Broadcast()
	}
}

// readFrames never waits for a stream's reader, so that no stream holds up another.
func (c *Conn) readFrames() error {
	const tlsRecord = 16 << 10
	budget := &stepBudget{raw: c.raw, limiter: rate.NewLimiter(mostSteps, mostSteps)}
	in, header := bufio.NewReaderSize(budget, tlsRecord), make([]byte, headerSize)
	var payload bytes.Buffer // grows only as the bytes come
	for ; ; budget.spend() {
		if err := c.raw.SetReadDeadline(time.Now().Add(silenceLimit)); err != nil {
			return err
		}
		if _, err := io.ReadFull(in, header); err != nil {
			return err
		}
		kind, count := header[0], int(binary.BigEndian.Uint32(header[1:]))
		if kind < creditFrame {
			if count == 0 || count > longestFrame {
				return errBroken
			}
			payload.Reset()
			if _, err := io.CopyN(&payload, in, int64(count)); err != nil {
				return err
			}
		}
		if !c.take(kind, count, payload.Bytes()) {
			return errBroken
		}
	}
}

// stepBudget holds a connection's reader to mostSteps. TCP then holds up the other end.
type stepBudget struct {
	raw     io.Reader
	limiter *rate.Limiter
	unpaid  int
}

func (b *stepBudget) Read(p []byte) (int, error) {
	b.spend()
	return b.raw.Read(p)
}

// spend pays for many steps at once, since a sleep costs more than a step.
func (b *stepBudget) spend() {
	if b.unpaid++; b.unpaid == mostSteps/100 {
		time.Sleep(b.limiter.ReserveN(time.Now(), b.unpaid).Delay())
		b.unpaid = 0
	}
}

// take reports whether a frame is within the rules.
func (c *Conn) take(kind byte, count int, payload []byte) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if kind == receiptFrame {
		c.hasRoom.Signal()
		now := time.Now()
		isSound := c.window.acknowledge(count, now)
		if isSound && count > 0 && c.window.base > 0 {
			c.window.uplinksFrame = c.uplink.acknowledge(count, &c.window, now)
		}
		return isSound
	}
	if int(kind&^creditFrame) >= len(c.streams) {
		return false
	}
	s := &c.streams[kind&^creditFrame]
	s.changed.Broadcast()
	if kind >= creditFrame {
		s.credit += count
		return s.credit <= StreamRoom
	}
	s.inbox.Write(payload[:count])
	c.unacked += count
	wait.Signal(c.owing)
	return s.inbox.Len()+s.read <= StreamRoom
}

func (c *Conn) sendReceipts() error {
	pings := time.NewTicker(pingInterval)
	defer pings.Stop()
	for frames := []byte{}; ; {
		select {
		case <-c.failed:
			return net.ErrClosed
		case <-c.owing:
		case <-pings.C:
		}
		c.mu.Lock()
		frames, c.unacked = appendHeader(frames[:0], receiptFrame, c.unacked), 0
		for i := range c.streams {
			if s := &c.streams[i]; s.read > 0 {
				frames, s.read = appendHeader(frames, creditFrame|s.number, s.read), 0
			}
		}
		c.mu.Unlock()
		if err := c.write(frames); err != nil {
			return err
		}
	}
}

func appendHeader(b []byte, kind byte, count int) []byte {
	return binary.BigEndian.AppendUint32(append(b, kind), uint32(count))
}

func (c *Conn) write(frames []byte) error {
	c.writing <- struct{}{}
	defer func() { <-c.writing }()
	_, err := c.raw.Write(frames)
	return err
}

func (s *stream) Read(b []byte) (int, error) {
	c := s.conn
	c.mu.Lock()
	defer c.mu.Unlock()
	for s.inbox.Len() == 0 {
		if c.err != nil {
			return 0, c.err
		}
		s.changed.Wait()
	}
	n, err := s.inbox.Read(b)
	if s.read += n; s.read >= longestTurn/2 { // a smaller credit waits for a receipt to go with
		wait.Signal(c.owing)
	}
	return n, err
}

func (s *stream) Write(b []byte) (written int, _ error) {
	for written < len(b) {
		part := b[written:min(len(b), written+longestTurn)]
		s.takeCredit(len(part))
		if err := s.sendInTurn(part); err != nil {
			s.conn.fail(err)
			return written, s.conn.Wait()
		}
		written += len(part)
	}
	return written, nil
}

func (s *stream) takeCredit(count int) {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	for s.credit < count && s.conn.err == nil {
		s.changed.Wait()
	}
	s.credit -= count
}

func (s *stream) sendInTurn(b []byte) error {
	c := s.conn
	c.turn <- struct{}{}
	defer func() { <-c.turn }()
	for len(b) > 0 {
		count, err := c.takeRoom(len(b))
		if err != nil {
			return err
		}
		c.frame, b = append(appendHeader(c.frame[:0], s.number, count), b[:count]...), b[count:]
		if err := c.write(c.frame); err != nil {
			return err
		}
	}
	return nil
}

// takeRoom waits until the window lets a frame go, and returns its length.
func (c *Conn) takeRoom(most int) (int, error) {
	c.mu.Lock()
	pause := c.window.pause(most, time.Now())
	c.mu.Unlock()
	time.Sleep(pause)

	c.mu.Lock()
	for c.window.isFull() && c.err == nil {
		c.hasRoom.Wait()
	}
	most = min(most, c.window.frameSize())
	pause = c.uplink.pause(most, &c.window, time.Now())
	c.mu.Unlock()
	time.Sleep(pause)

	c.mu.Lock()
	defer c.mu.Unlock()
	return c.window.send(most, time.Now()), c.err
}

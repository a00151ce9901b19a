package p2p

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/splitkey/splitkey/internal/base/datagram"
	"github.com/splitkey/splitkey/internal/base/wait"
)

// lingerTime is how long a retired link has to deliver what is under way.
const lingerTime = 10 * time.Second

// link is one authenticated connection. It has a reading goroutine, and a
// writing one only while there is something to write. Those two take peer.mu
// themselves; send, retire, drop, enqueue, wakeWriter and takeSignal need it held.
type link struct {
	peer        *peer
	socket      *socket
	conn        *tls.Conn
	incarnation uint64
	version     int    // the peer's, which may be later than ours
	announced   tagSet // the new tags that the peer knows
	serial      header // the peer's serial when this link came up
	began       time.Time

	ctx  context.Context // ends when the link is dropped
	stop context.CancelFunc
	busy atomic.Bool // the reader waits for the Handler or the Budget, not for the peer

	flow   *datagram.Flow // nil without UDP; the reader sets it once, with peer.mu held
	repair header         // the signal that has announced the next frame as a repair, or zero; only the reader uses it

	// The rest is guarded by peer.mu.
	queue      queue
	recent     recent
	ping, pong header // signals to be written, or zero
	writing    bool
	retired    bool // takes no more frames, and ends once both directions have
	readDone   bool
	writeDone  bool

	liveness liveness
	alarm    *time.Timer
	alarmDue time.Time
	silentAt time.Time // unless the latest ping is answered
	acked    uint64    // see noteAcks
	probing  bool      // the flow was down then
	heardAt  time.Time
	aliveAt  header // the peer's serial when we sent the latest ping that was answered

	toldShut    bool // we have told the peer that we cannot be called
	toldTwin    bool // we have told the peer that it has a twin
	reportsTwin bool // the peer has told us that we have a twin
}

func newLink(p *peer, s *socket, conn *tls.Conn, incarnation uint64) *link {
	l := &link{peer: p, socket: s, conn: conn, incarnation: incarnation, serial: p.serial, aliveAt: p.serial}
	l.ctx, l.stop = context.WithCancel(context.Background())
	l.began = time.Now()
	l.beginActivity()
	return l
}

func (l *link) send(e entry) {
	if l.withholds(e.frame) {
		return
	}
	if l.flow != nil && l.flow.Send(e.frame, e.sent) {
		return // the flow finds out whether the peer is there
	}
	l.expectAnswer(e.sent)
	l.enqueue(e)
}

// enqueue sends a frame on the stream.
func (l *link) enqueue(e entry) {
	n := l.peer.network
	n.dropped.Add(l.queue.expire(e.sent.Add(-4 * n.timeout))) // a slot old, and of no use
	if !l.queue.push(e) {
		n.dropped.Add(1)
	}
	l.wakeWriter()
}

// retire ends the link without losing a frame: the writer finishes the one that
// it is on and says goodbye, and the reader goes on until the other side has too.
func (l *link) retire() {
	if l.retired {
		return
	}
	l.retired = true
	l.stopAlarm()
	_ = l.socket.SetDeadline(time.Now().Add(lingerTime)) // fails only on a closed socket
	if l.flow != nil {
		l.flow.Retire()
	}
	l.peer.passOnQueue(l)
	l.wakeWriter()
}

// drop ends the link at once.
func (l *link) drop(reason error) {
	p := l.peer
	i := slices.Index(p.links, l)
	if i < 0 {
		return
	}
	p.network.log.Debug("link down", "peer", p.ID, "reason", reason)
	p.links = slices.Delete(p.links, i, i+1)
	if l.liveness >= asked && p.inService() == 0 {
		l.salvage(&p.waiting)
	}
	l.retired, l.writeDone = true, true
	l.stopAlarm()
	l.endActivity()
	l.stop()
	l.socket.hangUp()
	if l.flow != nil {
		l.flow.Close()
	}
	p.passOnQueue(l)
	p.reviewLinks()
}

// finish records that one direction has ended, with nil if it did so in good order.
func (l *link) finish(direction *bool, err error) {
	l.peer.mu.Lock()
	defer l.peer.mu.Unlock()
	*direction = true
	if err != nil || l.readDone && l.writeDone {
		l.drop(err)
		return
	}
	l.retire()
	l.peer.reviewLinks()
}

func (l *link) wakeWriter() {
	owes := !l.queue.empty() || l.ping != 0 || l.pong != 0 || l.toldTwin != l.peer.twins || l.retired
	owes = owes || l.toldShut != l.claimsShut()
	owes = owes || l.flow != nil && l.flow.HasRepairs()
	if owes && !l.writing && !l.writeDone {
		l.writing = true
		go l.write()
	}
}

var records = sync.Pool{New: func() any { return new([recordSize]byte) }}

// write sends all that is queued, as many frames to a write as fit in a record.
func (l *link) write() {
	buffer := records.Get().(*[recordSize]byte)
	defer records.Put(buffer)
	var rest []byte // of a frame that did not fit in the last record
	for {
		n := copy(buffer[:], rest)
		record, goodbye := buffer[:n], false
		if rest = rest[n:]; len(rest) == 0 {
			record, rest, goodbye = l.fill(record)
		}
		if goodbye {
			l.finish(&l.writeDone, l.conn.CloseWrite())
		}
		if len(record) == 0 {
			return
		}
		if _, err := l.conn.Write(record); err != nil {
			l.finish(&l.writeDone, err)
			return
		}
	}
}

// fill adds signals and frames to record up to its capacity, and returns what is
// left of the last frame. With nothing to write, the writer must end: with a
// goodbye if the link is retired.
func (l *link) fill(record []byte) (filled, rest []byte, goodbye bool) {
	l.peer.mu.Lock()
	defer l.peer.mu.Unlock()
	for len(record)+2*headerSize <= cap(record) { // a repair has two headers
		if signal := l.takeSignal(); signal != 0 {
			record = signal.appendTo(record)
			continue
		}
		signal, frame := l.takeRepair()
		if signal == 0 && l.queue.empty() {
			break
		}
		if signal == 0 {
			frame = l.queue.pop().frame
		}
		if l.withholds(frame) || l.peer.network.dropsOverdue(frame) { // it may have been queued for another link
			continue
		}
		if signal != 0 {
			record = signal.appendTo(record)
		}
		l.remember(frame)
		record = header(len(frame)).appendTo(record)
		n := min(len(frame), cap(record)-len(record))
		record, rest = append(record, frame[:n]...), frame[n:]
	}
	if len(record) == 0 {
		l.writing, goodbye = l.retired, l.retired // after a goodbye, no other writer may start
	} else {
		l.noteWrite()
	}
	return record, rest, goodbye
}

func (l *link) takeSignal() (signal header) {
	switch {
	case l.pong != 0:
		signal, l.pong = l.pong, 0
	case l.ping != 0:
		signal, l.ping = l.ping, 0
	case l.toldTwin != l.peer.twins:
		signal, l.toldTwin = signalTwin, l.peer.twins
		if l.toldTwin {
			signal |= 1
		}
	case l.toldShut != l.claimsShut():
		signal = signalShut
		l.toldShut = !l.toldShut
		if l.toldShut {
			signal |= 1
		}
	}
	return signal
}

func (l *link) read() {
	l.busy.Store(true)
	l.peer.network.handler.Linked(l.peer.ID)
	l.startFlow()
	err := readFrames(l, l)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	if err == nil && l.flow != nil {
		l.flow.AwaitDelivery()
	}
	l.finish(&l.readDone, err)
}

// Read reads from the peer at the pace of its budget of bytes.
func (l *link) Read(b []byte) (int, error) {
	l.busy.Store(false)
	n, err := l.conn.Read(b)
	l.busy.Store(true)
	if n > 0 {
		if err := l.spend(&l.peer.bytes, n); err != nil {
			return 0, err
		}
	}
	return n, err
}

// spend notes that the peer was heard, and waits until it can afford n tokens.
func (l *link) spend(budget *bucket, n int) error {
	l.peer.mu.Lock()
	now := time.Now()
	l.heard(now)
	debt := budget.charge(now, n)
	if budget.exhaustedFor(l.peer.network.timeout) {
		// What waits in the kernels' buffers could take minutes to read, and hold up the peer's votes long after its flood.
		l.drop(errors.New("it stays over its budget"))
	}
	l.peer.mu.Unlock()
	if debt > 0 {
		wait.Sleep(l.ctx, debt)
	}
	if l.ctx.Err() != nil {
		return net.ErrClosed
	}
	return nil
}

// A link is the receiver of its own frames.

func (l *link) admit() error { return l.spend(&l.peer.frames, 1) }

func (l *link) frame(frame []byte) {
	switch n := l.peer.network; {
	case l.isRepeated():
	case n.detours != nil && isCarried(frame):
		n.detours.take(l, frame)
	default:
		n.handler.Frame(l.peer.ID, frame)
	}
}

var errOversize = errors.New("it is too long")

func (l *link) skipped() {
	line, due := l.peer.network.oversize.Add(uint32(l.peer.ID), errOversize)
	if due {
		l.peer.network.log.Warn(line)
	}
}

func (l *link) signal(h header) {
	l.peer.mu.Lock()
	defer l.peer.mu.Unlock()
	switch h.kind() {
	case signalPing:
		l.pong = signalPong | h.argument()
		l.wakeWriter()
	case signalPong:
		// aliveAt only moves forwards, and never past the serial of our latest ping.
		// A peer therefore cannot switch its twins on and off to fill our log.
		l.aliveAt = max(l.aliveAt, min(h.argument(), l.peer.serial))
		l.peer.reviewTwins()
	case signalRepair:
		l.repair = h
	case signalShut:
		l.peer.saysShut = h.argument() != 0
	case signalTwin:
		l.noteTwinReport(h.argument() != 0)
	}
}

package p2p

import (
	"errors"
	"time"

	"github.com/splitkey/splitkey/internal/base/sockets"
)

// delayedAck is how long a kernel may hold an acknowledgement back, with some to spare.
const delayedAck = 50 * time.Millisecond

// liveness is how long a link has gone without a sign of life. Any byte from the peer makes the link responsive again.
// All methods in this file but onAlarm need peer.mu held.
type liveness uint8

const (
	responsive liveness = iota
	expecting           // we opened a conversation, and nothing has come back
	repairing           // a datagram is overdue, and we will soon see whether the stream is stuck too
	asked               // we have sent a ping, and will soon see the same
	pinged
	// A silent link is kept and used while we dial for a better one: its peer
	// may only be paused, and then no dial gets as far as a handshake.
	silent
)

// expectAnswer starts the alarm, but only for a frame that opens a conversation.
// The last frame of a conversation is never answered, and a ping for each would be a large part of all traffic.
func (l *link) expectAnswer(now time.Time) {
	if timeout := l.peer.network.timeout; l.liveness == responsive && now.Sub(l.heardAt) > timeout/2 {
		l.setAlarm(expecting, timeout/2)
	}
}

// watchRepair follows a datagram that is overdue. Mostly one end is only busy, and a ping would add to the work of both.
func (l *link) watchRepair() {
	patience, known := l.noteAcks()
	l.probing = true
	l.silentAt = time.Now().Add(2 * l.peer.network.timeout)
	if known {
		l.setAlarm(repairing, patience)
	} else {
		l.sendPing(asked, patience)
	}
}

// noteAcks notes how far the peer's machine has acknowledged the stream, and returns how long it may take to go on.
func (l *link) noteAcks() (patience time.Duration, known bool) {
	acks, known := sockets.AcksOf(l.socket.Conn)
	l.acked, l.probing = acks.Bytes, false
	timeout := l.peer.network.timeout
	return max(timeout/8, min(acks.RoundTrip*5/4+delayedAck, timeout/2)), known
}

// isStuck reports whether the peer's machine may have taken nothing since noteAcks. No stall of a process does that.
func (l *link) isStuck() bool {
	if l.probing && l.flow.Up() {
		return false // the route is only lossy, as a crowded one is, and a detour would crowd it more
	}
	acks, known := sockets.AcksOf(l.socket.Conn)
	return !known || acks.Owed && acks.Bytes == l.acked
}

// challenge asks whether a link is still alive now that its peer has made a newer one.
func (l *link) challenge() {
	l.noteAcks()
	l.sendPing(pinged, 4*l.peer.network.timeout)
}

func (l *link) sendPing(state liveness, wait time.Duration) {
	l.ping = signalPing | l.peer.serial
	l.wakeWriter()
	l.setAlarm(state, wait)
}

func (l *link) heard(now time.Time) {
	l.heardAt = now
	wasSilent := l.liveness == silent
	l.peer.endSearch(l, now)
	l.stopAlarm()
	if wasSilent {
		l.peer.reviewLinks()
	}
}

func (l *link) stopAlarm() {
	if l.liveness != responsive {
		l.liveness = responsive
		l.alarm.Stop()
	}
}

func (l *link) setAlarm(state liveness, wait time.Duration) {
	l.liveness, l.alarmDue = state, time.Now().Add(wait)
	if l.alarm == nil {
		l.alarm = time.AfterFunc(wait, l.onAlarm)
	} else {
		l.alarm.Reset(wait)
	}
}

func (l *link) onAlarm() {
	p := l.peer
	p.mu.Lock()
	defer p.mu.Unlock()
	timeout := p.network.timeout
	switch late := time.Since(l.alarmDue); {
	case l.liveness == responsive || l.liveness == silent || late < 0:
		// The alarm was stopped or moved as it rang.
	case late > timeout/2 || l.busy.Load():
		// We ourselves were paused or behind, so the answer may be waiting unread.
		l.setAlarm(l.liveness, timeout)
	case l.liveness == expecting:
		patience, _ := l.noteAcks()
		l.silentAt = time.Now().Add(timeout * 3 / 2)
		l.sendPing(asked, patience)
	case l.liveness == repairing && !l.isStuck():
		l.liveness = responsive
		l.expectAnswer(time.Now())
	case l.liveness == repairing:
		l.sendPing(pinged, max(time.Until(l.silentAt), timeout/2))
		l.seekPeer()
	case l.liveness == asked:
		if l.setAlarm(pinged, max(time.Until(l.silentAt), timeout/2)); l.isStuck() {
			l.seekPeer()
		}
	case p.inService() > 1:
		l.drop(errors.New("no answer to a ping"))
	default:
		l.liveness = silent
		if p.reviewLinks(); !l.isStuck() {
			l.seekPeer() // a proxy may acknowledge what it cannot pass on
		}
	}
}

func (l *link) seekPeer() {
	if l == l.peer.current(l.incarnation) {
		l.peer.seek()
	}
}

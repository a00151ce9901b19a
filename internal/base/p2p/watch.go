package p2p

import (
	"errors"
	"time"
)

// watchState is how far a link has gone without a sign of life. Any byte from
// the peer makes it calm again. All methods here but onAlarm need peer.mu held.
type watchState uint8

const (
	calm      watchState = iota
	expecting            // we opened a conversation, and nothing has come back
	pinged
	// A silent link is kept and used while we dial for a better one: its peer
	// may only be paused, and then no dial gets as far as a handshake.
	silent
)

// expectAnswer watches only a frame that opens a conversation. The last frame
// of one is never answered, and a ping for each would be a large part of all traffic.
func (l *link) expectAnswer(now time.Time) {
	if timeout := l.peer.mesh.timeout; l.watch == calm && now.Sub(l.heardAt) > timeout/2 {
		l.setAlarm(expecting, timeout)
	}
}

// challenge asks whether a link is still alive now that its peer has made a newer one.
func (l *link) challenge() { l.sendPing(4 * l.peer.mesh.timeout) }

func (l *link) sendPing(wait time.Duration) {
	l.ping = signalPing | l.peer.serial
	l.wakeWriter()
	l.setAlarm(pinged, wait)
}

func (l *link) heard(now time.Time) {
	l.heardAt = now
	wasSilent := l.watch == silent
	l.stopWatching()
	if wasSilent {
		l.peer.reviewLinks()
	}
}

func (l *link) stopWatching() {
	if l.watch != calm {
		l.watch = calm
		l.alarm.Stop()
	}
}

func (l *link) setAlarm(state watchState, wait time.Duration) {
	l.watch, l.alarmDue = state, time.Now().Add(wait)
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
	timeout := p.mesh.timeout
	switch late := time.Since(l.alarmDue); {
	case l.watch == calm || l.watch == silent || late < 0:
		// The alarm was stopped or moved as it rang.
	case late > timeout/2 || l.busy.Load():
		// It is we who were paused or behind: the answer may be waiting unread.
		l.setAlarm(l.watch, timeout)
	case l.watch == expecting:
		l.sendPing(timeout)
	case p.inService() > 1:
		l.drop(errors.New("no answer to a ping"))
	default:
		l.watch = silent
		p.reviewLinks()
	}
}

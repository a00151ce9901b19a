package p2p

import (
	"errors"
	"time"
)

// liveness is how long a link has gone without a sign of life. Any byte from the peer makes the link responsive again.
// All methods in this file but onAlarm need peer.mu held.
type liveness uint8

const (
	responsive liveness = iota
	expecting           // we opened a conversation, and nothing has come back
	asked               // we have sent a ping, and will soon ask the peer's fellows too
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

// ask pings the peer, and gives it so long to answer.
func (l *link) ask(patience time.Duration) {
	l.silentAt = time.Now().Add(patience)
	l.sendPing(asked, l.peer.network.timeout/8)
}

// challenge asks whether a link is still alive now that its peer has made a newer one.
func (l *link) challenge() { l.sendPing(pinged, 4*l.peer.network.timeout) }

func (l *link) sendPing(state liveness, wait time.Duration) {
	l.ping = signalPing | l.peer.serial
	l.wakeWriter()
	l.setAlarm(state, wait)
}

func (l *link) heard(now time.Time) {
	l.heardAt = now
	wasSilent := l.liveness == silent
	l.peer.detour.pause = min(l.peer.detour.pause, l.peer.network.timeout/2) // a false alarm must not put off the next search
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
		l.ask(timeout * 3 / 2)
	case l.liveness == asked:
		l.setAlarm(pinged, max(time.Until(l.silentAt), timeout/2))
		if l == p.current(l.incarnation) {
			p.seek()
		}
	case p.inService() > 1:
		l.drop(errors.New("no answer to a ping"))
	default:
		l.liveness = silent
		p.reviewLinks()
	}
}

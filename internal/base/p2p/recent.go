package p2p

import "time"

// recent is what a link has lately written to its stream. A route breaks unseen, and the frames by which we find that
// out are those of a duty under way. So they go again on the link that takes the broken one's place.
// All methods in this file but onRest need peer.mu held.
type recent struct {
	frames  queue
	wroteAt time.Time
	rest    *time.Timer // nil while the stream is idle
}

func (l *link) remember(frame []byte) {
	if now := time.Now(); !isCarried(frame) { // a tunnel repairs its own losses
		l.recent.frames.expire(now.Add(-2 * l.peer.network.timeout))
		l.recent.frames.push(entry{frame, now})
	}
}

// noteWrite has the kernel end the connection if what we write stays unacknowledged. That limit must not hold for an
// idle stream: Linux applies it to keep-alives too, and would end the link for a single lost one.
func (l *link) noteWrite() {
	if l.recent.rest == nil && !l.writeDone {
		_ = l.socket.setUserTimeout(l.peer.network.userTimeout()) // fails only on a closed socket
		l.beginActivity()
	}
	l.recent.wroteAt = time.Now()
}

func (l *link) beginActivity() { l.recent.rest = time.AfterFunc(l.restTime(), l.onRest) }

// restTime is long enough for the kernel to give up on the last write.
func (l *link) restTime() time.Duration { return 2 * l.peer.network.userTimeout() }

func (l *link) onRest() {
	l.peer.mu.Lock()
	defer l.peer.mu.Unlock()
	switch left := l.restTime() - time.Since(l.recent.wroteAt); {
	case l.recent.rest == nil:
	case left > 0:
		l.recent.rest.Reset(left)
	case l.writing:
		l.recent.rest.Reset(l.restTime())
	default:
		l.endActivity()
		_ = l.socket.setUserTimeout(0) // fails only on a closed socket
	}
}

func (l *link) endActivity() {
	if l.recent.rest != nil {
		l.recent.rest.Stop()
	}
	l.recent = recent{}
}

// seemsBrokenBeside reports whether a newer link to the same process has come because one end gave up on this one.
// The other reasons are that two dials have crossed, and that a direct route has opened.
func (l *link) seemsBrokenBeside(newer *link) bool {
	isBetter := l.socket.relayed && !newer.socket.relayed
	return !l.retired && (l.liveness == silent || !isBetter && time.Since(l.began) > l.peer.network.timeout)
}

// salvage moves to a queue every frame that may not have arrived, oldest first.
func (l *link) salvage(to *queue) {
	n, now := l.peer.network, time.Now()
	l.recent.frames.expire(now.Add(-2 * n.timeout))
	n.dropped.Add(l.recent.frames.moveTo(to) + l.queue.moveTo(to))
	if l.flow == nil {
		return
	}
	l.flow.Retire()
	for signal, frame := l.takeRepair(); signal != 0; signal, frame = l.takeRepair() {
		if !to.push(entry{frame, now}) {
			n.dropped.Add(1)
		}
	}
}

package tunnel

import (
	"cmp"
	"math/rand/v2"
	"net"
	"slices"
	"time"
)

// All methods in this file but onTimer need c.mu held.

const (
	// shortPacket is the longest packet that goes through two forwarders at once.
	shortPacket = 3 << 10
	// One short packet in scoutEvery also goes through a forwarder that is drawn at random.
	// So we find a forwarder that is new, or that has recovered.
	scoutEvery = 16
)

// sender is the half of a Conn that sees to it that what was written arrives.
type sender struct {
	underWay   []*segment // from the first segment that has not arrived
	nextNumber uint64
	paths      map[Key]*path // by forwarder
	keptAt     time.Time     // when the other side last kept a segment
	silentFrom time.Time     // the last acknowledgement, or the end of a time with nothing under way

	timer    *time.Timer
	timerDue time.Time // zero while the timer is stopped
}

// segment is a part of the stream that we have sent.
type segment struct {
	number   uint64
	packet   []byte
	arrived  bool
	resent   int
	sentAt   time.Time     // the last time
	via      *path         // the best path that it took then, or nil if there was no forwarder
	patience time.Duration // that of the path, then
}

func (s *segment) isShort() bool { return len(s.packet) <= shortPacket }

func (c *Conn) send(data []byte) {
	now := time.Now()
	if len(c.underWay) == 0 {
		c.silentFrom = now
	}
	s := &segment{number: c.nextNumber, packet: c.ours.pack(kindSegment, c.id, c.nextNumber, data)}
	c.nextNumber++
	c.underWay = append(c.underWay, s)
	c.transmit(s, c.choosePaths(s, now), now)
	c.wakeBy(c.dueTime(s))
}

// rankedPaths returns a path for each forwarder that we can send to, the most promising first.
func (c *Conn) rankedPaths(now time.Time) []*path {
	forwarders := c.endpoint.Carrier.Relays(c.other.Key)
	paths := make([]*path, len(forwarders))
	for i, forwarder := range forwarders {
		if c.paths[forwarder] == nil {
			c.paths[forwarder] = newPath(forwarder, c.endpoint.Timeout)
		}
		paths[i] = c.paths[forwarder]
	}
	slices.SortFunc(paths, func(a, b *path) int { return cmp.Compare(a.cost(now), b.cost(now)) })
	return paths
}

// choosePaths returns the paths that a segment should take, the best first.
func (c *Conn) choosePaths(s *segment, now time.Time) []*path {
	const copies = 2
	paths := c.rankedPaths(now)
	switch {
	case !s.isShort():
		return paths[:min(len(paths), 1)]
	case len(paths) <= copies || !paths[0].works(now):
		return paths
	case rand.N(scoutEvery) == 0:
		scout := paths[copies+rand.N(len(paths)-copies)]
		return append(paths[:copies], scout)
	}
	return paths[:copies]
}

func (c *Conn) transmit(s *segment, paths []*path, now time.Time) {
	s.sentAt = now
	s.via = nil
	if len(paths) > 0 {
		s.via = paths[0]
		s.patience = s.via.patience()
	}
	for _, p := range paths {
		p.noteSent(s, now)
		c.endpoint.Carrier.Send(p.forwarder, c.other, s.packet)
	}
}

// dueTime is when a segment counts as lost.
func (c *Conn) dueTime(s *segment) time.Time {
	latest := s.sentAt.Add(c.endpoint.Timeout)
	if s.via == nil {
		return s.sentAt.Add(c.endpoint.Timeout / 8)
	}
	patience := s.patience << min(s.resent, 4)
	due := s.sentAt.Add(patience)
	if !s.isShort() {
		// A long segment may wait behind many others. It is not lost while those arrive.
		due = later(s.sentAt, s.via.answeredAt).Add(2 * patience)
		if s.resent > 0 && s.via.answeredAt.After(s.sentAt) {
			// On a thin line it now waits behind its own first copy too, and each further copy would make that worse.
			// A path that falls silent still gets only one timeout, or we would give the tunnel up meanwhile.
			longest := c.endpoint.Timeout << min(2*s.resent, 4)
			latest = s.sentAt.Add(min(longest, s.via.answeredAt.Sub(s.sentAt)+c.endpoint.Timeout))
		}
	}
	if due.After(latest) {
		return latest
	}
	return due
}

func (c *Conn) takeAcknowledgement(forwarder Key, number uint64, kept bool, firstMissed uint64) {
	now := time.Now()
	p := c.paths[forwarder]
	if p == nil || !p.noteAnswer(number, now) {
		return // a replay
	}
	c.silentFrom = now
	if kept {
		c.keptAt = now
	}
	for _, s := range c.underWay {
		if s.number < firstMissed || kept && s.number == number {
			s.arrived = true
		}
	}
	for len(c.underWay) > 0 && c.underWay[0].arrived {
		c.underWay[0] = nil // for the garbage collector
		c.underWay = c.underWay[1:]
	}
	c.resendLost(now)
}

// resendLost sends again what is overdue, and sets the timer for the rest.
//
// A short segment goes again through every forwarder. While nothing at all gets through, only the first segment does,
// whatever its length. The answer to that segment shows which forwarders work.
func (c *Conn) resendLost(now time.Time) {
	if len(c.underWay) == 0 {
		c.underWay = nil
		c.stopTimer()
		if c.closed {
			c.end(net.ErrClosed)
		}
		return
	}
	for i, s := range c.underWay {
		if s.arrived {
			continue
		}
		if !now.Before(c.dueTime(s)) {
			somethingWorks := c.keptAt.After(s.sentAt)
			if !somethingWorks && i > 0 {
				continue
			}
			paths := c.rankedPaths(now)
			if somethingWorks && !s.isShort() {
				s.via.penalise()
				paths = c.choosePaths(s, now)
			}
			c.transmit(s, paths, now)
			s.resent++
		}
		c.wakeBy(c.dueTime(s))
	}
}

// wakeBy has onTimer called at a moment, or sooner.
func (c *Conn) wakeBy(due time.Time) {
	if !c.timerDue.IsZero() && !due.Before(c.timerDue) {
		return
	}
	c.timerDue = due
	if c.timer == nil {
		c.timer = time.AfterFunc(time.Until(due), c.onTimer)
	} else {
		c.timer.Reset(time.Until(due))
	}
}

func (c *Conn) stopTimer() {
	c.timerDue = time.Time{}
	if c.timer != nil {
		c.timer.Stop()
	}
}

func (c *Conn) onTimer() {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := time.Now()
	c.timerDue = time.Time{}
	if len(c.underWay) > 0 && now.Sub(c.silentFrom) > c.giveUpTime() {
		c.end(errSilent)
		return
	}
	c.resendLost(now)
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

package background

import (
	"io"
	"math"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// sharedTarget is the queue that an Uplink aims at, in both directions together. It is well under QueueTarget, so that no
	// connection's window closes for it, and each can take at once what another leaves unused.
	sharedTarget = QueueTarget / 2
	// standingQueue is the least that shows a full link.
	standingQueue = 2 * time.Millisecond
	// mostGrowth, in each period, bounds the queue that builds before its receipts show it.
	mostGrowth = 1.0 / 16
	// leastUse is the part of the rate, or at first of a window, that a period must deliver for its queue to count as ours.
	leastUse = 0.75
	// mostDoubts is how many queues that are not ours we pass over. The link may have slowed, so its rate is then unknown again.
	mostDoubts = 16
	// leastRate, in bytes a second, lets a round trip have some frames.
	leastRate = 32 << 10
	// rateLife is for how long a connection that meets no queue keeps to the rate. On a full link each meets one all the time.
	rateLife = time.Second
	// capBurst holds the longest frame.
	capBurst = 2 * longestFrame
)

// Uplink paces all of a machine's connections together, and holds them to its owner's cap. The zero value has no cap.
//
// A window knows only its own connection. When one connection rests, the others need some round trips to grow into its
// room, and must shrink again when it returns. That left a seventh of the link unused: journal/decisions/ceremony-speed.md.
type Uplink struct {
	mu       sync.Mutex
	capMbit  uint32
	out, in  *rate.Limiter // nil with no cap
	rate     float64       // in bytes a second; zero until the link has been full
	next     time.Time     // when the next frame is due
	heldBack bool          // a frame has waited in this period
	doubts   int           // the periods with a queue that was not ours, since the rate was last set
	carried  int64         // all bytes that have had a receipt

	// A period lasts a round trip.
	since     time.Time
	length    time.Duration
	delivered int
	hadLoss   bool          // so neither the queue nor what was delivered shows the link, and the windows must judge
	queue     time.Duration // the shortest that any receipt has shown, and so one that all connections have in common
}

// SetCap limits what is sent, and likewise what is downloaded. Zero is no limit.
func (u *Uplink) SetCap(mbit uint32) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if mbit == u.capMbit {
		return
	}
	if u.capMbit, u.out, u.in = mbit, nil, nil; mbit > 0 {
		const payloadShare = 0.91 // of what a line carries; the rest is headers and acknowledgements
		limit := rate.Limit(float64(mbit) * 1e6 / 8 * payloadShare)
		u.out, u.in = rate.NewLimiter(limit, capBurst), rate.NewLimiter(limit, capBurst)
	}
}

// Cap returns the last that was set.
func (u *Uplink) Cap() (mbit uint32) {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.capMbit
}

// Download returns a stream that is read within the cap. It is for one that sends nothing back, which would pace it.
func (c *Conn) Download(stream int) io.Reader { return download{&c.streams[stream]} }

type download struct{ *stream }

func (d download) Read(b []byte) (int, error) {
	count, err := d.stream.Read(b[:min(len(b), capBurst)])
	u := d.conn.uplink
	u.mu.Lock()
	pause := reserve(u.in, count, time.Now())
	u.mu.Unlock()
	time.Sleep(pause)
	return count, err
}

func reserve(limiter *rate.Limiter, count int, now time.Time) time.Duration {
	if limiter == nil {
		return 0
	}
	return limiter.ReserveN(now, min(count, capBurst)).DelayFrom(now)
}

// pause returns how long a frame of some window must wait.
func (u *Uplink) pause(count int, w *window, now time.Time) time.Duration {
	u.mu.Lock()
	defer u.mu.Unlock()
	capped := reserve(u.out, count, now)
	if now.Sub(w.queuedAt) > rateLife {
		u.rate = 0 // it was that of another peer's path, or of its false receipts
	}
	if u.rate == 0 {
		return capped
	}
	if earliest := now.Add(-QueueTarget / 8); u.next.Before(earliest) { // a timer that was so late costs nothing
		u.next = earliest
	}
	due := u.next.Sub(now)
	u.next, u.heldBack = u.next.Add(time.Duration(float64(count)/u.rate*float64(time.Second))), u.heldBack || due > 0
	return max(due, capped)
}

// acknowledge takes a receipt that a connection's window has just taken.
// It returns the longest frame that is no queue to speak of, or zero until the link's rate is known.
func (u *Uplink) acknowledge(count int, w *window, now time.Time) (frame int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.carried += int64(count)
	u.adapt(count, w, now)
	return int(min(u.rate*(QueueTarget/4).Seconds(), longestFrame))
}

func (u *Uplink) adapt(count int, w *window, now time.Time) {
	base := w.goal() - QueueTarget
	u.delivered, u.queue, u.length = u.delivered+count, min(u.queue, w.lastTrip-base), max(u.length, base, QueueTarget)
	if w.lastTrip-base >= standingQueue {
		w.queuedAt = now
	}
	u.hadLoss = u.hadLoss || w.isHeldUp
	elapsed := now.Sub(u.since)
	if elapsed < u.length {
		return
	}
	delivery := float64(u.delivered) / elapsed.Seconds()
	switch {
	case u.queue >= standingQueue && !u.hadLoss && elapsed < 2*u.length: // a rest shows nothing of the link
		if u.isOurQueue(delivery, w) {
			mend := float64(sharedTarget-u.queue) / float64(u.length+sharedTarget) / 2
			u.rate, u.doubts = max(delivery*(1+min(max(mend, -0.5), mostGrowth)), leastRate), 0
		} else if u.doubts++; u.doubts >= mostDoubts {
			u.rate, u.doubts = 0, 0
		}
	case u.heldBack:
		u.rate *= 1 + min(float64(sharedTarget)/float64(u.length+sharedTarget)/2, mostGrowth)
	}
	u.since, u.length, u.delivered, u.queue, u.heldBack, u.hadLoss = now, 0, 0, math.MaxInt64, false, false
}

// isOurQueue reports whether we have sent enough to cause the period's queue. A stall or another program can delay a few
// bytes too, and what was delivered then says nothing of the link.
func (u *Uplink) isOurQueue(delivery float64, w *window) bool {
	if u.rate == 0 {
		return u.queue >= sharedTarget && delivery*w.goal().Seconds() >= leastUse*float64(w.size)
	}
	return delivery >= leastUse*u.rate
}

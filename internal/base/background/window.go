package background

import "time"

const (
	// QueueTarget is how much longer we let a round trip become than it is on an empty path.
	QueueTarget = 25 * time.Millisecond

	leastWindow   = 3 * shortestFrame
	mostWindow    = 32 << 20
	shortestFrame = 1400                // unless there is less to send
	longestFrame  = 64<<10 - headerSize // so that it fills four records of TLS

	// baseMemory is how long the shortest round trip is remembered, at least. A path may become longer.
	baseMemory = 5 * time.Minute
)

// window bounds the bytes that are under way, by the time that their receipts take.
//
// TCP alone would fill the queue at the path's narrowest point, and every vote would wait in it. A longer round trip shows
// such a queue, whoever's bytes are in it. So other traffic takes the path from us, and does not have to share it.
type window struct {
	size, flying int
	frames       []flight // oldest first

	base, formerBase time.Duration // the shortest round trip since baseSince, and in the period before
	baseSince        time.Time
}

type flight struct {
	left   int // the bytes that have no receipt yet
	flying int // all that were under way once this frame had left
	sent   time.Time
}

func (w *window) goal() time.Duration { return min(w.base, w.formerBase) + QueueTarget }

// frameSize is what we send in an eighth of the target, so that a frame by itself is no queue to speak of.
func (w *window) frameSize() int {
	return min(max(int(int64(w.size)*int64(QueueTarget/8)/int64(w.goal())), shortestFrame), longestFrame)
}

func (w *window) isFull() bool { return w.flying+w.frameSize() > w.size }

// send returns the length of the next frame.
func (w *window) send(most int, now time.Time) int {
	count := min(most, w.frameSize())
	w.flying += count
	w.frames = append(w.frames, flight{count, w.flying, now})
	return count
}

// acknowledge reports false for a receipt of bytes that were never sent.
func (w *window) acknowledge(count int, now time.Time) bool {
	if count > w.flying {
		return false
	}
	for w.flying -= count; count > 0; {
		oldest := &w.frames[0]
		part := min(count, oldest.left)
		if count, oldest.left = count-part, oldest.left-part; oldest.left == 0 {
			w.adapt(*oldest, now)
			w.frames = w.frames[1:]
		}
	}
	return true
}

// adapt moves towards the size at which a frame's round trip would have met the target.
func (w *window) adapt(f flight, now time.Time) {
	trip := max(now.Sub(f.sent), time.Microsecond)
	switch {
	case w.base == 0:
		w.base, w.formerBase, w.baseSince = trip, trip, now
	case now.Sub(w.baseSince) > baseMemory:
		// Our own queue must drain, or each period would take it for part of the path, and add another.
		w.base, w.formerBase, w.baseSince, w.size = trip, w.base, now, leastWindow
	}
	w.base = min(w.base, trip)
	goal := w.goal()
	fitting := int(float64(f.flying) * min(2, float64(goal)/float64(trip)))
	switch {
	case trip > goal:
		w.size = max(min(w.size, fitting), leastWindow)
	case f.sent.Before(w.baseSince): // the queue is to drain
	case goal-trip > QueueTarget*3/4: // on a long path with no queue, fitting is hardly more than we have
		w.size = min(max(w.size, fitting, f.flying*4/3+1), mostWindow)
	default:
		w.size = min(max(w.size, fitting), mostWindow)
	}
}

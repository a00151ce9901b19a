package background

import "time"

const (
	// QueueTarget is how much longer we let a round trip become than it is on an empty path.
	QueueTarget = 25 * time.Millisecond

	leastWindow   = 3 * shortestFrame
	mostWindow    = 32 << 20
	shortestFrame = 1400                // unless there is less to send
	longestFrame  = 64<<10 - headerSize // so that it fills four records of TLS

	// A frame fills whole packets of TCP, with its header and that of TLS.
	packetSize, frameOverhead = 1448, headerSize + 22

	// baseMemory is how long the shortest round trip is remembered, at least. A path may become longer.
	baseMemory = 5 * time.Minute
)

// window bounds the bytes that are under way, by the time that their receipts take.
//
// TCP alone would fill the queue at the path's narrowest point, and every vote would wait in it. A longer round trip shows
// such a queue, whoever's bytes are in it. So other traffic takes the path from us, and does not have to share it.
type window struct {
	size, flying int
	frames       []flight  // oldest first
	next         time.Time // when the next frame is due
	uplinksFrame int       // as its Uplink last said
	queuedAt     time.Time // when its Uplink last found a queue in one of its receipts

	base, formerBase time.Duration // the shortest round trip since baseSince, and in the period before
	baseSince        time.Time

	// A lost packet holds up all frames behind it, for the round trip in which it is sent again. A queue grows by degrees.
	lastTrip time.Duration
	isHeldUp bool      // a lost packet may have lengthened that trip
	leapAt   time.Time // when a round trip was last longer than the one before by half of the base
}

type flight struct {
	left   int // the bytes that have no receipt yet
	flying int // all that were under way once this frame had left
	size   int // the window's then
	sent   time.Time
}

func (w *window) goal() time.Duration { return min(w.base, w.formerBase) + QueueTarget }

// frameSize is what we send in an eighth of the target, so that a frame by itself is no queue to speak of. Each frame draws
// a receipt, though. So a connection that has only a part of a known uplink sends up to four times as much.
func (w *window) frameSize() int {
	size := int(int64(w.size) * int64(QueueTarget/8) / int64(w.goal()))
	size = max(size, min(4*size, w.uplinksFrame))
	return min(max((size+frameOverhead)/packetSize*packetSize-frameOverhead, shortestFrame), longestFrame)
}

func (w *window) isFull() bool { return w.flying+w.frameSize() > w.size }

// pause returns how long the next frame must wait, so that a window's frames are spread over a round trip.
// Several connections share the uplink, and their bursts would meet there.
func (w *window) pause(most int, now time.Time) time.Duration {
	const headroom = 1.1                                                // lets the window grow
	if earliest := now.Add(-QueueTarget / 4); w.next.Before(earliest) { // a timer that was so late costs nothing
		w.next = earliest
	}
	due := w.next
	w.next = due.Add(time.Duration(float64(w.goal()) * float64(min(most, w.frameSize())) / float64(w.size) / headroom))
	return due.Sub(now)
}

// send returns the length of the next frame.
func (w *window) send(most int, now time.Time) int {
	count := min(most, w.frameSize())
	w.flying += count
	w.frames = append(w.frames, flight{count, w.flying, w.size, now})
	return count
}

// acknowledge reports false for a receipt of bytes that were never sent.
func (w *window) acknowledge(count int, now time.Time) bool {
	if count > w.flying {
		return false
	}
	if count > 0 && now.Sub(w.frames[0].sent) > w.lastTrip+w.base/2 {
		w.leapAt = now
	}
	for w.flying -= count; count > 0; {
		oldest := &w.frames[0]
		part := min(count, oldest.left)
		if count, oldest.left = count-part, oldest.left-part; oldest.left == 0 {
			if count == 0 { // the newest frame of a receipt has waited least for a lost packet
				w.adapt(*oldest, now)
			}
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
		w.size = max(int(float64(w.size)/2*float64(w.goal()-QueueTarget)/float64(w.goal())), leastWindow)
		w.base, w.formerBase, w.baseSince = trip, w.base, now
	}
	w.base, w.lastTrip, w.isHeldUp = min(w.base, trip), trip, f.sent.Before(w.leapAt)
	goal := w.goal()
	fitting := min(2*f.size, int(float64(f.flying)*float64(goal)/float64(trip)))
	if trip > goal {
		w.shrink(f, trip)
		return
	}
	switch {
	case f.sent.Before(w.baseSince): // the queue is to drain
	case goal-trip > QueueTarget*3/4: // on a long path with no queue, fitting is hardly more than we have
		w.size = min(max(w.size, fitting, f.flying*9/8+shortestFrame), mostWindow)
	default:
		w.size = min(max(w.size, fitting), mostWindow)
	}
}

// shrink takes a late receipt. If a lost packet may be the cause, we give way only a little, and see the next round trip.
func (w *window) shrink(f flight, trip time.Duration) {
	factor := float64(w.goal()) / float64(trip)
	if w.isHeldUp {
		factor = max(factor, 0.95)
	}
	w.size = max(min(w.size, int(float64(f.size)*factor)), leastWindow)
}

package blockbody

import "time"

// leastLoad is how many bytes a stream must have delivered, to show what limits it.
const leastLoad = 64 << 10

// load is what one stream's receipts show about our uplink.
type load struct {
	delivered int // bytes
	queued    int // of those, the ones that waited on their way

	// Sums over the pieces that waited: what all streams delivered during the piece's round trip, and that trip.
	carried int
	took    time.Duration
}

func (l *load) note(size int, waited time.Duration, carried int, trip time.Duration) {
	l.delivered += size
	if waited >= queueTarget/2 {
		l.queued += size
		l.carried += carried
		l.took += trip
	}
}

// full reports whether the stream's way has had no room to spare.
func (l *load) full() bool { return l.queued > leastWindow && 3*l.queued >= l.delivered }

func (b *sender) fullStreams() (full int) {
	for _, s := range b.streams {
		if s.load.full() {
			full++
		}
	}
	return full
}

// timeForCopies returns how long our uplink needs until so many members hold the block body, or 0 unless it has shown its limit.
// That takes f+1 full streams, since f members can feign a queue, and no stream that has room.
func (b *sender) timeForCopies(holders int) time.Duration {
	var perSecond float64
	for _, s := range b.streams {
		switch {
		case s.load.delivered < leastLoad:
		case s.load.full():
			perSecond = max(perSecond, float64(s.load.carried)/s.load.took.Seconds())
		default:
			return 0
		}
	}
	if b.fullStreams() <= b.Committee.F() || perSecond == 0 {
		return 0
	}
	return time.Duration(float64(b.lacking(holders)) / perSecond * float64(time.Second))
}

package blockbody

import (
	"math"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/instance"
	"github.com/splitkey/splitkey/internal/core/wire"
)

const (
	// firstPiece goes to every member. It is short enough to show an empty path's round trip.
	firstPiece = 1 << 10
	// leastPiece is the least that is worth a frame and a receipt, if the window has room for it.
	leastPiece = 8 << 10
	// leastWindow is about what TCP sends at once on an idle link.
	leastWindow = 12 << 10
	// queueTarget is how long our pieces may wait on their way: in a socket, at our uplink, or at a relay's.
	// A vote that takes the same way waits as long.
	queueTarget = 20 * time.Millisecond
	// mostJitter bounds what a receipt that was lost and repeated can add to that.
	mostJitter = 80 * time.Millisecond
	// mostPerMillisecond bounds a window by its round trip. A relay takes a burst at once and the rest slowly, so fast
	// receipts do not show that the way has room. Our go-ahead and our votes would wait behind all that is under way.
	mostPerMillisecond = 24 << 10
	// pacingGrain is how long before its time a piece may leave, so that one waking sends several.
	pacingGrain = 5 * time.Millisecond
)

// stream is the way of our padding and our block body to one member.
//
// The member answers each piece with a receipt. The bytes under way grow while the pieces arrive as fast as on an empty
// path, and shrink when they arrive slower. So no queue builds up, even in a router that we cannot see.
type stream struct {
	to       cluster.OperatorID
	unheard  map[uint32]sentPiece // by the index that the receipt will have
	pieces   int
	paddings int
	sent     int  // bytes of the block body
	received int  // of those, the ones that have receipts
	padded   int  // bytes
	clogged  bool // the latest piece met a long queue, which more padding would leave in the block body's way
	willing  bool // the member has answered a padding

	underWay int       // bytes with no receipt
	window   int       // how many may be under way
	warmed   int       // the window that the padding has opened
	next     time.Time // when the next piece is due

	emptyTrip time.Duration // the shortest round trip of a piece, or 0
	emptyWay  time.Duration // its shortest way there, plus the difference of the clocks
	newest    time.Time     // when the latest piece that has a receipt was sent
	latest    uint32        // that piece's index
	jitter    time.Duration // by how much a way can exceed the shortest with no queue

	load load
}

type sentPiece struct {
	size    int
	at      time.Time
	carried int // what all streams had delivered by then
}

// pieceSize returns the size of the next piece, or 0 if the window has no room for one.
func (s *stream) pieceSize() int {
	parts := 4
	if s.willing {
		parts = 8 // which paces better, and takes more of the member's budget of frames
	}
	size := min(max(s.window/parts, leastPiece), max(s.window/2, firstPiece), wire.MaxPiece)
	if s.underWay+size > s.window {
		return 0
	}
	return size
}

// timeFor returns how long some more bytes take. A window doubles in each round trip, unless its way is full.
func (s *stream) timeFor(bytes int) time.Duration {
	trips := float64(bytes) / float64(s.window)
	if !s.load.full() {
		trips = math.Log2(1 + float64(bytes)/float64(max(s.window, s.warmed)))
	}
	return time.Duration(trips * float64(s.emptyTrip))
}

// noteSent spreads a window over a round trip, or over half of one until it has met a queue.
// In one burst it would make a queue on a path that has room.
func (s *stream) noteSent(index uint32, piece sentPiece) {
	s.unheard[index] = piece
	s.underWay += piece.size
	spread := s.emptyTrip / 2
	if s.load.queued > 0 {
		spread = s.emptyTrip
	}
	if s.window > 4*leastWindow {
		s.next = instance.Later(s.next, piece.at.Add(-pacingGrain)).Add(spread * time.Duration(piece.size) / time.Duration(s.window))
	}
}

// noteReceipt takes a piece's receipt, which the member stamped at arrived. It returns how long the piece has waited in queues.
//
// Only the way there counts: the member's own block body may fill the way back.
// No piece overtakes another in a queue. So the time that one gains on an earlier one is jitter, which no smaller window
// would cure.
func (s *stream) noteReceipt(index uint32, arrived, now time.Time) (waited time.Duration) {
	piece := s.unheard[index]
	delete(s.unheard, index)
	s.underWay -= piece.size
	if index < wire.MaxPieces {
		s.received += piece.size
	} else {
		s.willing = true
	}
	trip, way := max(1, now.Sub(piece.at)), arrived.Sub(piece.at)
	if s.emptyTrip == 0 {
		s.emptyTrip, s.emptyWay = trip, way
	}
	s.emptyTrip, s.emptyWay = min(s.emptyTrip, trip), min(s.emptyWay, way)
	excess := max(0, min(way-s.emptyWay, trip-s.emptyTrip)) // the round trip bounds what a clock's step can add

	s.jitter -= s.jitter / 16
	if piece.at.Before(s.newest) || piece.at.Equal(s.newest) && index < s.latest {
		s.jitter = min(max(s.jitter, excess), mostJitter)
	} else {
		s.newest, s.latest = piece.at, index
	}
	return excess - s.jitter
}

// fitWindow takes how long a piece has waited. A stream that is not foremost gets only what the uplink has to spare:
// its window shrinks at half the wait, down to one short piece that shows that we are alive.
func (s *stream) fitWindow(size int, waited time.Duration, foremost bool) {
	switch {
	case waited < queueTarget/2:
		s.window += size
	case !foremost:
		s.window = max(firstPiece, s.window-size)
	case waited < queueTarget:
		s.window += size / 4
	default:
		s.window = max(leastWindow, s.window-size/2)
	}
	s.window = min(s.window, mostPerMillisecond*int((s.emptyTrip+queueTarget).Milliseconds()))
}

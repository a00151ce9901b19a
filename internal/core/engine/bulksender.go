package engine

import (
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

const (
	// firstPiece goes to every member. It is short enough to show an empty path's round trip.
	firstPiece = 1 << 10
	// leastPiece keeps the largest bulk within wire.MaxPieces.
	leastPiece = 8 << 10
	// leastWindow is about what TCP sends at once on an idle link.
	leastWindow = 12 << 10
	// queueTarget is how long our pieces may wait on their way: in a socket, at our uplink, or at a relay's.
	// A vote that takes the same way waits as long.
	queueTarget = 20 * time.Millisecond
)

// bulkSender sends the bulk that we have proposed.
//
// A bulk that is not large goes to every member at once, because the members wait for it before they vote.
//
// A large bulk could fill our uplink for seconds. It goes to one member at a time, the nearest first, because
// one whole copy is worth more than many parts. The member answers each piece with a receipt.
// The bytes under way grow while receipts come as fast as on an empty path, and shrink when they come slower.
// So no queue builds up, even in a router that we cannot see.
// The members wait for a large bulk too, until we see that it would make the block late, and give the go-ahead.
type bulkSender struct {
	*instance
	bulk      []byte
	outline   qbft.Digest
	began     time.Time
	patience  time.Time // until when the members may wait for the bulk
	wentAhead bool
	streams   []*stream // to each other member; none until the first pieces are sent
	nearest   []*stream // those that have answered, in the order of their first receipts
}

// stream is the way of the bulk to one member.
type stream struct {
	to     cluster.OperatorID
	sent   int // bytes
	pieces []sentPiece

	underWay    int           // bytes with no receipt
	window      int           // how many may be under way
	emptyTrip   time.Duration // the shortest round trip of a piece
	lastTrip    time.Duration
	queued      bool      // the last two pieces have waited for queueTarget or more
	lastChanged time.Time // when a receipt last came, or an idle stream was last sent a piece
}

type sentPiece struct {
	size int // 0 once its receipt has come
	at   time.Time
}

func newBulkSender(in *instance, value duty.Bulky) *bulkSender {
	return &bulkSender{
		instance: in,
		bulk:     value.Bytes(),
		outline:  qbft.DigestOf(value.Outline().Bytes()),
		began:    in.now.Wall,
		patience: patienceFor(in, value),
	}
}

// patienceFor returns until when the members may wait for a large bulk that we propose now.
func patienceFor(in *instance, value duty.Bulky) time.Time {
	// The votes must still fit in this round. And they should end in the first half of the duty's time,
	// since a later block gets fewer attestations.
	length := in.pace.due.Sub(in.pace.opens)
	wait := in.timeLeft() / time.Duration(in.committee.F()+3)
	latest := in.pace.opens.Add(length * 3 / 8)

	// A self-built Gloas block is published before its envelope. If we died in between, the only copy of the payload
	// would be lost. So such a bulk gets nearly all the time that the members give a first round.
	if block, hasBid := value.(*duty.BidBlock); hasBid && block.SelfBuilt() {
		wait = in.timeLeft() / time.Duration(max(2, in.committee.F()+1)) * 7 / 8
		latest = in.pace.opens.Add(length / 2)
	}
	return in.now.Wall.Add(min(wait, latest.Sub(in.now.Wall)))
}

// sendUntil sends what may be sent now, unless so many other members hold the bulk.
func (b *bulkSender) sendUntil(holders int) {
	if b.streams == nil {
		b.begin()
	}
	if len(b.bulk) <= largeBulk {
		return
	}
	for _, s := range b.nearest {
		if s.sent == len(b.bulk) && s.underWay == 0 {
			holders--
		}
	}
	if holders <= 0 {
		return
	}
	if s := b.current(); s != nil {
		size := min(max(s.window/4, leastPiece), wire.MaxPiece)
		for s.sent < len(b.bulk) && s.underWay+size <= s.window {
			b.sendPiece(s, size)
		}
		b.wakeAt(b.stallsAt(s))
	}
}

// begin sends each member the first piece, and all the others if the bulk is not large.
func (b *bulkSender) begin() {
	for _, id := range inTurn(b.committee, b.id, len(b.committee.Members)) {
		if id != b.self {
			s := &stream{to: id, window: leastWindow}
			b.streams = append(b.streams, s)
			b.sendPiece(s, firstPiece)
		}
	}
	for _, s := range b.streams {
		for len(b.bulk) <= largeBulk && s.sent < len(b.bulk) {
			b.sendPiece(s, leastWindow) // each round trip of a cold link then brings a piece at least
		}
	}
}

// goAheadIfLate tells the members to wait no longer for a large bulk, unless its next copy will be whole in time.
func (b *bulkSender) goAheadIfLate() {
	if b.wentAhead || len(b.bulk) <= largeBulk {
		return
	}
	switch {
	case len(b.nearest) == 0 && b.began.Add(b.timeForCopy()).Before(b.patience):
		return // if no receipt ever comes, then no partial would either
	case b.now.Wall.Add(b.timeForCopy()).Before(b.patience):
		b.wakeAt(b.patience)
		return
	}
	b.wentAhead = true
	b.broadcast(b.committee.Members, &wire.GoAhead{Instance: b.id, Outline: b.outline})
}

// timeForCopy returns how long the next whole copy will take.
// A window doubles in each round trip, until its pieces meet a queue.
func (b *bulkSender) timeForCopy() (total time.Duration) {
	s := b.current()
	if s == nil {
		s = &stream{window: leastWindow, lastTrip: b.nearestTrip()}
	}
	window := s.window
	for left := len(b.bulk) - s.sent + s.underWay; left > 0; {
		total += s.lastTrip
		left -= window
		if !s.queued {
			window *= 2
		}
	}
	return total
}

// nearestTrip returns the shortest round trip that was measured to a member, or zero.
func (b *bulkSender) nearestTrip() (shortest time.Duration) {
	for _, meter := range b.meters {
		if meter != nil && meter.measured && (shortest == 0 || meter.roundTrip() < shortest) {
			shortest = max(1, meter.roundTrip())
		}
	}
	return shortest
}

// current returns the nearest stream that is neither finished nor stalled, or nil.
func (b *bulkSender) current() *stream {
	for _, s := range b.nearest {
		switch {
		case s.underWay == 0 && s.sent == len(b.bulk):
		case s.underWay > 0 && b.reached(b.stallsAt(s)):
		default:
			return s
		}
	}
	return nil
}

// stallsAt returns when a member that sends no more receipts is passed over. That leaves TCP time to repeat a packet.
func (b *bulkSender) stallsAt(s *stream) time.Time {
	return s.lastChanged.Add(2*s.emptyTrip + 300*time.Millisecond)
}

func (b *bulkSender) sendPiece(s *stream, size int) {
	size = min(size, len(b.bulk)-s.sent)
	b.send(s.to, &wire.Piece{
		Instance: b.id,
		BulkSize: uint32(len(b.bulk)),
		Index:    uint32(len(s.pieces)),
		Bytes:    b.bulk[s.sent : s.sent+size],
	})
	if s.underWay == 0 {
		s.lastChanged = b.now.Wall
	}
	s.pieces = append(s.pieces, sentPiece{size, b.now.Wall})
	s.sent += size
	s.underWay += size
}

// onReceipt takes a member's receipt, and fits the member's window to how long the piece has waited.
func (b *bulkSender) onReceipt(from cluster.OperatorID, index uint32) {
	for _, s := range b.streams {
		if s.to != from || int(index) >= len(s.pieces) || s.pieces[index].size == 0 {
			continue
		}
		piece := s.pieces[index]
		s.pieces[index].size = 0
		s.underWay -= piece.size
		s.lastChanged = b.now.Wall

		trip := max(1, b.now.Wall.Sub(piece.at))
		if s.emptyTrip == 0 {
			s.emptyTrip = trip
			b.nearest = append(b.nearest, s)
		}
		s.emptyTrip = min(s.emptyTrip, trip)
		s.queued = min(trip, s.lastTrip)-s.emptyTrip >= queueTarget
		s.lastTrip = trip
		switch waited := trip - s.emptyTrip; {
		case waited < queueTarget/2:
			s.window += piece.size
		case waited < queueTarget:
			s.window += piece.size / 4
		default:
			s.window = max(leastWindow, s.window-piece.size/2)
		}
	}
}

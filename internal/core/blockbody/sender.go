package blockbody

import (
	"cmp"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/instance"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

const (
	// mostPadding opens one link's window so far that 21 blobs take three round trips, where a cold link takes eight.
	mostPadding = 512 << 10
	// mostPaddingInAll bounds what a proposal costs us, but for far links, if its block turns out small.
	mostPaddingInAll = 2 << 20
)

// zeros is what every padding is cut from.
var zeros [wire.MaxPiece]byte

// sender sends our own block body, and before it the padding that warms the links while our node builds.
//
// A block body that is not large goes to every member at once, because the members wait for it before they vote.
// A large block body could fill our uplink for seconds, so each stream paces it.
//
// One whole copy is worth more than many parts. So the member that has most comes first.
// Each window goes by its own member's receipts. So a member that answers slowly, or not at all, holds no other up.
type sender struct {
	*instance.Instance
	blockBody []byte    // nil while we only pad
	awaited   int       // how many of its bytes the votes wait for
	paced     progress  // from when our speed is measured
	streams   []*stream // to each other member
	padded    int       // bytes
	carried   int       // the bytes of all pieces and paddings that have receipts
}

// progress is how far the block body had got at a moment.
type progress struct {
	at      time.Time
	lacking int // the bytes that all members together had yet to give receipts for
}

func newSender(in *instance.Instance) *sender {
	b := &sender{Instance: in}
	for _, id := range instance.InTurn(in.Committee, in.ID, len(in.Committee.Members)) {
		if id != in.Self {
			b.streams = append(b.streams, &stream{to: id, window: leastWindow, unheard: map[uint32]sentPiece{}})
		}
	}
	return b
}

// take ends the padding, and has sendUntil send a value's block body.
func (b *sender) take(value duty.Outlined, awaited int) {
	if b.blockBody != nil {
		return
	}
	b.blockBody, b.awaited = value.Bytes(), awaited

	// If the padding has filled the uplink, warm windows would share it out evenly. The f nearest members must come first.
	warm := slices.DeleteFunc(slices.Clone(b.streams), func(s *stream) bool { return s.emptyTrip == 0 })
	slices.SortStableFunc(warm, func(s, other *stream) int { return cmp.Compare(s.emptyTrip, other.emptyTrip) })
	queues := 0
	for _, s := range warm {
		s.warmed = s.window
		if s.load.queued > 0 {
			queues++
		}
	}
	if queues > b.Committee.F() { // f members can feign one
		for _, s := range warm[min(len(warm), b.Committee.F()):] {
			s.window = min(s.window, leastWindow)
		}
	}
}

// lacking returns how many bytes have yet to get receipts, for so many members to hold the block body.
func (b *sender) lacking(holders int) (bytes int) {
	furthestFirst := func(s, other *stream) int { return other.received - s.received }
	for _, s := range slices.SortedFunc(slices.Values(b.streams), furthestFirst)[:holders] {
		bytes += len(b.blockBody) - s.received
	}
	return bytes
}

// reachesBy reports whether so many members should hold the block body by a moment.
// It goes by our windows and our uplink's known limit, or else by our speed.
//
// f members can give receipts for pieces that they have not read. Their streams then seem to have room, which hides
// the limit. So once f+1 streams are full, the windows alone are not believed.
func (b *sender) reachesBy(holders int, moment time.Time) bool {
	left := moment.Sub(b.Now.Wall)
	if float64(b.lacking(holders)) <= b.speed()*left.Seconds() {
		return true
	}
	forWindows, forCopies := b.timeForWindows(holders), b.timeForCopies(holders)
	limitHidden := forCopies == 0 && b.fullStreams() > b.Committee.F()
	return forWindows > 0 && !limitHidden && max(forWindows, forCopies) <= left
}

// speed returns how many bytes a second have got receipts since f members have held the block body, or 0 until then.
// Those f may have read none of it.
func (b *sender) speed() float64 {
	if b.paced.at.IsZero() {
		return 0
	}
	return float64(b.paced.lacking-b.lacking(len(b.streams))) / max(queueTarget, b.Now.Wall.Sub(b.paced.at)).Seconds()
}

// timeForWindows returns how long our windows need until so many members hold the block body, or 0 unless 2f have answered.
// So f members that feign a slow link cannot make f copies seem slow.
func (b *sender) timeForWindows(holders int) time.Duration {
	var times []time.Duration
	for _, s := range b.streams {
		if s.emptyTrip > 0 {
			times = append(times, s.timeFor(len(b.blockBody)-s.received))
		}
	}
	if len(times) < 2*b.Committee.F() {
		return 0
	}
	slices.Sort(times)
	return times[holders-1]
}

// pad opens the windows, ours and those of TCP.
func (b *sender) pad() {
	for _, s := range b.streams {
		b.padStream(s)
	}
}

// padStream sends the padding that is due. A member that does not answer the first padding gets no other.
func (b *sender) padStream(s *stream) {
	if s.paddings == 0 {
		b.sendPadding(s, firstPiece)
	}
	for b.wantsPadding(s) && s.paddings < wire.MaxPieces && b.mayGoOn(s) {
		b.sendPadding(s, s.pieceSize())
	}
}

// wantsPadding reports whether a link that has answered may get more. A far one has a limit of its own:
// the near links would use up all padding before it had answered twice.
func (b *sender) wantsPadding(s *stream) bool {
	if s.emptyTrip >= farLink {
		return s.padded < mostFarPadding && !s.clogged
	}
	return s.emptyTrip > 0 && s.padded < mostPadding && b.padded < mostPaddingInAll
}

// mayGoOn reports whether a stream's next piece may leave now.
func (b *sender) mayGoOn(s *stream) bool {
	if s.pieceSize() == 0 {
		return false
	}
	return b.Reached(s.next.Add(-pacingGrain)) || b.Awaited(s.next)
}

// holders returns how many other members have given receipts for all of the block body.
func (b *sender) holders() (count int) {
	for _, s := range b.streams {
		if b.blockBody != nil && s.received == len(b.blockBody) {
			count++
		}
	}
	return count
}

// sendUntil sends what may be sent now, unless so many other members hold the block body.
func (b *sender) sendUntil(holders int) {
	if b.holders() >= holders {
		return
	}
	for _, s := range b.streams {
		if s.pieces == 0 {
			b.sendPiece(s, firstPiece)
		}
	}
	for _, s := range b.streams {
		for b.awaited <= Large && s.sent < b.awaited {
			b.sendPiece(s, leastWindow) // each round trip of a cold link then brings a piece at least
		}
		for s.sent < len(b.blockBody) && b.mayGoOn(s) {
			b.sendPiece(s, s.pieceSize())
		}
	}
}

// sendAhead is sendUntil for a large block body that we have not proposed. It serves only the members that answer padding.
func (b *sender) sendAhead(holders int) {
	if b.holders() >= holders {
		return
	}
	for _, s := range b.streams {
		if s.paddings == 0 {
			b.sendPadding(s, firstPiece)
		}
		for s.willing && s.sent < len(b.blockBody) && b.mayGoOn(s) {
			b.sendPiece(s, s.pieceSize())
		}
	}
}

// foremost reports whether a stream is among the f that have got furthest. With us, their members make f+1 holders.
// The furthest unfinished stream always is, since a holder may be faulty.
func (b *sender) foremost(s *stream) bool {
	ahead := 0
	for _, other := range b.streams {
		if other.received > s.received && other.received < len(b.blockBody) {
			ahead++
		}
	}
	return ahead < max(1, b.Committee.F()-b.holders())
}

func (b *sender) sendPadding(s *stream, size int) {
	index := uint32(wire.MaxPieces + s.paddings)
	b.Send(s.to, &wire.Padding{Instance: b.ID, Index: index, Bytes: zeros[:size]})
	s.noteSent(index, sentPiece{size, b.Now.Wall, b.carried})
	s.paddings++
	s.padded += size
	b.padded += size
}

func (b *sender) sendPiece(s *stream, size int) {
	left := len(b.blockBody) - s.sent
	least := (left-1)/(wire.MaxPieces-s.pieces) + 1 // for the rest to fit in the pieces that remain
	size = min(max(size, least), left)
	index := uint32(s.pieces)
	b.Send(s.to, &wire.Piece{Instance: b.ID, BodySize: uint32(len(b.blockBody)), Index: index, Bytes: b.blockBody[s.sent : s.sent+size]})
	s.noteSent(index, sentPiece{size, b.Now.Wall, b.carried})
	s.pieces++
	s.sent += size
}

// onReceipt takes a receipt that a member stamped at arrived, and fits that member's window.
func (b *sender) onReceipt(from cluster.OperatorID, index uint32, arrived time.Time) {
	for _, s := range b.streams {
		piece, unheard := s.unheard[index]
		if s.to != from || !unheard {
			continue
		}
		b.carried += piece.size
		waited := s.noteReceipt(index, arrived, b.Now.Wall)
		s.clogged = waited > mostJitter
		s.fitWindow(piece.size, waited, b.foremost(s))
		s.load.note(piece.size, waited, b.carried-piece.carried, b.Now.Wall.Sub(piece.at))
		if index < wire.MaxPieces && s.received == len(b.blockBody) {
			if b.holders() == b.Committee.F() {
				b.paced = progress{b.Now.Wall, b.lacking(len(b.streams))}
			}
			b.handOn()
		}
	}
}

// handOn gives the streams that come first, now that one has finished, the windows that their padding had opened.
func (b *sender) handOn() {
	for _, s := range b.streams {
		if b.foremost(s) {
			s.window, s.warmed = max(s.window, s.warmed), 0
		}
	}
}

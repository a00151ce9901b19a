package adversary

import (
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file attacks the bulk that follows a block's outline, as its sender and as its receiver.

// manyCopies is the size up to which the adversary's own uplink can carry a bulk to every member in time.
const manyCopies = 512 << 10

// bulkName names the one bulk that a member may send in an instance.
type bulkName struct {
	id   wire.Instance
	from cluster.OperatorID
}

// bulk returns the bytes behind an outline, or nil if we have none.
func (v *value) bulk() []byte {
	if v.whole == nil {
		return nil
	}
	return v.whole.Bytes()
}

// bendBulk sends the bulk of a value that we have proposed. The lies decide who gets what, and when.
func (a *adversary) bendBulk(p *plot, to []qbft.Member, r qbft.Round, v *value) {
	bulk := v.bulk()
	if bulk == nil {
		return
	}
	if len(bulk) > wire.SmallFrame && !p.lies.has(stall) {
		a.send(p.bendingLies(), a.now, p, to, &wire.GoAhead{Instance: p.id, Outline: v.digest}) // whatever the size
	}
	if len(bulk) > manyCopies {
		// One of these is healthy. The uplink would carry no copy in time, if it had to carry them all.
		to = p.among(to, p.honest[:max(1, p.voters.F()-len(p.accomplices))])
		to = slices.DeleteFunc(to, func(m qbft.Member) bool { return slices.Contains(p.accomplices, m) })
	}
	way := a.gangRandom(p.id, "bulk").IntN(4)
	start := a.now
	var pause time.Duration
	switch {
	case p.lies.has(withhold) && way < 3:
		to = p.among(to, p.enough()[:min(way, len(p.enough()))]) // to nobody, to one, or to two
	case p.lies.has(withhold):
		// All pieces come, but the last byte is not the one that the outline names.
		bulk = slices.Clone(bulk)
		bulk[len(bulk)-1] ^= 1
	case p.lies.has(stall):
		// The first piece comes with the proposal, and the others just before the members give up on them.
		start = a.stallUntil(p, r)
		share := a.due(p).Sub(start) / time.Duration(max(2, p.voters.F()+2-int(r)))
		pause = a.lastMoment(p, start.Add(share)).Sub(start)
	}
	a.sendBulk(p.bendingLies(), p, to, bulk, start, pause)
}

// sendBulk sends a bulk in pieces: a short one at start, and the others a pause later.
func (a *adversary) sendBulk(l lies, p *plot, to []qbft.Member, bulk []byte, start time.Time, pause time.Duration) {
	if len(bulk) == 0 {
		return
	}
	piece := wire.Piece{Instance: p.id, BulkSize: uint32(len(bulk)), Bytes: bulk[:1]}
	a.send(l, start, p, to, &piece)
	for piece.Bytes = range slices.Chunk(bulk[1:], wire.MaxPiece) {
		piece.Index++
		a.send(l, start.Add(pause), p, to, &piece)
	}
}

// onPiece gathers a member's block, so that its signature can be submitted if it is slashable.
// A liar that votes answers each piece, and so takes the place of a member that would submit the block.
// A liar that withholds answers the first piece only, and so is chosen as the nearest member.
func (a *adversary) onPiece(from cluster.OperatorID, piece *wire.Piece) {
	if a.inGang(from) {
		return
	}
	name := bulkName{piece.Instance, from}
	if a.assemblies[name] == nil {
		a.assemblies[name] = new(wire.Assembly)
	}
	pieces := a.assemblies[name]
	fresh, _ := pieces.Add(piece)
	if !fresh {
		return
	}
	if pieces.Complete() {
		if block, err := duty.ParseBulk(piece.Instance.Kind, pieces.Join()); err == nil {
			a.memory.seeBlock(block)
		}
	}
	told := a.liesFor(piece.Instance)
	if told.has(voting&^stall) && (piece.Index == 0 || !told.has(withhold)) {
		receipt := &wire.Receipt{Instance: piece.Instance, Index: piece.Index}
		a.post(told&withhold, a.now, from, wire.Encode(a.now, receipt))
	}
}

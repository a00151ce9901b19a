package adversary

import (
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file attacks the block body that follows a block's outline, as its sender and as its receiver.

// manyCopies is the size up to which the adversary's own uplink can carry a block body to every member in time.
const manyCopies = 512 << 10

// slowReceipt is how long a liar keeps a receipt back: short enough not to be taken for dead.
const slowReceipt = 250 * time.Millisecond

// bodyName names the one block body that a member may send in an instance.
type bodyName struct {
	id   wire.Instance
	from cluster.OperatorID
}

// blockBody returns the bytes behind an outline, or nil if we have none.
func (v *value) blockBody() []byte {
	if v.whole == nil {
		return nil
	}
	return v.whole.Bytes()
}

// bendBody sends the block body of a value that we have proposed. The lies decide who gets what, and when.
func (a *adversary) bendBody(p *plot, to []qbft.Member, r qbft.Round, v *value) {
	blockBody := v.blockBody()
	if blockBody == nil {
		return
	}
	if len(blockBody) > wire.SmallFrame && !p.lies.has(stall) {
		a.send(p.bendingLies(), a.now, p, to, &wire.GoAhead{Instance: p.id, Outline: v.digest}) // whatever the size
	}
	if len(blockBody) > manyCopies {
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
		blockBody = slices.Clone(blockBody)
		blockBody[len(blockBody)-1] ^= 1
	case p.lies.has(stall):
		// The first piece comes with the proposal, and the others just before the members give up on them.
		start = a.stallUntil(p, r)
		share := a.due(p).Sub(start) / time.Duration(max(2, p.voters.F()+2-int(r)))
		pause = a.lastMoment(p, start.Add(share)).Sub(start)
	}
	a.sendBody(p.bendingLies(), p, to, blockBody, start, pause)
}

// sendBody sends a block body in pieces: a short one at start, and the others a pause later.
func (a *adversary) sendBody(l lies, p *plot, to []qbft.Member, blockBody []byte, start time.Time, pause time.Duration) {
	if len(blockBody) == 0 {
		return
	}
	piece := wire.Piece{Instance: p.id, BodySize: uint32(len(blockBody)), Bytes: blockBody[:1]}
	a.send(l, start, p, to, &piece)
	for piece.Bytes = range slices.Chunk(blockBody[1:], wire.MaxPiece) {
		piece.Index++
		a.send(l, start.Add(pause), p, to, &piece)
	}
}

// depose attacks an honest leader while its block body is on the way, in half of the proposals. It reports whether it has.
// The gang votes towards that leader alone, so that f+1 members seem to hold the block body. And it asks for the last round,
// so that the first honest member to leave a round takes all others along.
func (a *adversary) depose(p *plot, o proposal) bool {
	leader := p.voters.Leader(o.round)
	if !p.id.Kind.HasBody() || !p.lies.has(withhold) || p.keys[leader] != nil || a.gangRandom(p.id, "depose").IntN(2) == 0 {
		return false
	}
	a.say(withhold, p, []qbft.Member{leader}, p.vote(qbft.Prepare, o.round, o.value))
	if p.once(move{what: "ask for the last round"}) {
		a.say(withhold, p, p.honest, p.roundChange(qbft.MaxRound, nil))
	}
	return true
}

// onPadding misleads a member about its uplink, in half of the proposals. Its receipts show a queue that is not there,
// and the gang declares shortfalls to every other member, so that those may leave the first rounds alone.
func (a *adversary) onPadding(from cluster.OperatorID, padding *wire.Padding) {
	told := a.liesFor(padding.Instance)
	if a.inGang(from) || !told.has(voting&^stall) {
		return
	}
	stamp := a.now
	if told.has(withhold) && a.gangRandom(padding.Instance, "padding").IntN(2) == 0 {
		if padding.Index > wire.MaxPieces {
			stamp = stamp.Add(slowReceipt / 8)
		} else if (uint64(from)+uint64(padding.Instance.Slot))%2 == 0 {
			a.post(withhold, a.now, from, wire.Encode(a.now, &wire.Shortfall{Instance: padding.Instance}))
		}
	}
	a.post(told&withhold, stamp, from, wire.Encode(stamp, &wire.Receipt{Instance: padding.Instance, Index: padding.Index}))
}

// onPiece gathers a member's block, so that its signature can be submitted if it is slashable.
// A liar that votes answers each piece, and so takes the place of a member that would submit the block.
// A liar that withholds answers the first piece at once, and the others slowly or not at all.
func (a *adversary) onPiece(from cluster.OperatorID, piece *wire.Piece) {
	if a.inGang(from) {
		return
	}
	name := bodyName{piece.Instance, from}
	if a.assemblies[name] == nil {
		a.assemblies[name] = new(wire.Assembly)
	}
	pieces := a.assemblies[name]
	fresh, _ := pieces.Add(piece)
	if !fresh {
		return
	}
	if pieces.Complete() {
		if block, err := duty.ParseBody(piece.Instance.Kind, pieces.Join()); err == nil {
			a.memory.seeBlock(block)
		}
	}
	told := a.liesFor(piece.Instance)
	at := a.now
	if told.has(withhold) && piece.Index > 0 {
		if a.gangRandom(piece.Instance, "receipts").IntN(2) == 0 {
			return
		}
		at = at.Add(slowReceipt)
	}
	if told.has(voting &^ stall) {
		receipt := &wire.Receipt{Instance: piece.Instance, Index: piece.Index}
		a.post(told&withhold, at, from, wire.Encode(at, receipt))
	}
}

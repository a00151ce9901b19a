// Package blockbody carries the bodies of a proposal's blocks between the members. It is a pure machine.
//
// Frames go in, with our own block and an [Aim]. Out come frames, and the answers of answers.go: what we hold, what is
// on its way, and when enough members will hold ours. It knows nothing of rounds, leaders or votes.
//
//   - A body of up to 272 KiB goes from the leader to every member at once.
//   - Of a larger one with an envelope, the block goes at once. The envelope trails it from the leader, paced to the uplink.
//   - Any other large body goes from every member as soon as it is built, paced to the uplink. Links are warmed with padding
//     while the node builds, since a cold one needs seven round trips for 1 MiB.
package blockbody

import (
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/instance"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Large is the size over which a block body is large: 256 KiB, and room for the proofs of two blobs.
const Large = 272 << 10

// middling is the size over which a block body takes a cold link more than two round trips.
const middling = 3 * leastWindow

// ParseBody asks the driver to call Run beside the engine, and to hand back the result.
// The largest block takes a tenth of a second to hash and decode, and the votes of other duties must not wait for that.
type ParseBody struct {
	id     wire.Instance
	pieces *wire.Assembly // complete, and so never changed again
	block  []byte         // in their place: a block whose envelope trails
}

// ParsedBody answers a ParseBody.
type ParsedBody struct {
	ID    wire.Instance
	value duty.Outlined
	err   error
}

func (ParseBody) IsAction() {}
func (ParsedBody) IsEvent() {}

// Run joins, hashes and decodes the block body. It reads nothing that the engine changes.
func (p ParseBody) Run() ParsedBody {
	body := p.block
	if body == nil {
		body = p.pieces.Join()
	}
	value, err := duty.ParseBody(p.id.Kind, body)
	return ParsedBody{p.id, value, err}
}

// Transfer carries the block bodies of one proposal, and holds them: our own, and one from each other member at most.
type Transfer struct {
	in       *instance.Instance
	warmer   *Warmer
	own      duty.Outlined // nil until our beacon node has answered
	held     []heldBody
	incoming []incomingBody // by the sender's place
	sender   *sender
	trailers instance.Places // the other members that let envelopes trail, or none unless we do
}

type heldBody struct {
	outline []byte
	value   duty.Outlined
}

type incomingBody struct {
	pieces    wire.Assembly
	lastPiece time.Time
	paddings  int
	blockSeen bool // the part before its envelope has come, or there is none that we would take
}

func newTransfer(in *instance.Instance, warmer *Warmer) *Transfer {
	return &Transfer{in: in, warmer: warmer, incoming: make([]incomingBody, len(in.Committee.Members)), sender: newSender(in)}
}

// KeepOwn holds our own beacon node's value, if that is Outlined. A large one is ready to be sent from now on.
func (t *Transfer) KeepOwn(value duty.Value) {
	own, outlined := value.(duty.Outlined)
	if outlined && t.own == nil {
		t.own = own
		// Ours comes first, so that another member's copy of the same block body cannot hide it.
		t.held = slices.Insert(t.held, 0, heldBody{own.Outline().Bytes(), own})
	}
	if t.OwnIsLarge() {
		t.sender.take(t.own, t.ownAwaited())
	}
}

// Keep holds a member's block body, and reports whether it was one.
func (t *Transfer) Keep(parsed ParsedBody) (kept bool) {
	if parsed.err != nil {
		t.in.Counters.Malformed++
		return false
	}
	t.held = append(t.held, heldBody{parsed.value.Outline().Bytes(), parsed.value})
	return true
}

// NoteProposal makes our block body ready to be sent, if it is our own value that we have proposed.
func (t *Transfer) NoteProposal(outline []byte) {
	if t.own != nil && t.Whole(outline) == t.own {
		t.sender.take(t.own, t.ownAwaited())
	}
}

// Receive takes a member's frame, which was sent at a time by that member's clock. An error shows a frame that no
// honest member sends.
func (t *Transfer) Receive(from cluster.OperatorID, frame wire.BodyFrame, sent time.Time) error {
	switch frame := frame.(type) {
	case *wire.Piece:
		return t.receivePiece(from, frame)
	case *wire.Receipt:
		t.sender.onReceipt(from, frame.Index, sent)
	case *wire.Padding:
		t.answerPadding(from, frame.Index)
	}
	return nil
}

// receivePiece has the block body parsed once it is complete.
func (t *Transfer) receivePiece(from cluster.OperatorID, piece *wire.Piece) error {
	body := &t.incoming[t.in.Committee.Position(from)]
	fresh, err := body.pieces.Add(piece)
	if !fresh {
		return err
	}
	body.lastPiece = t.in.Now.Wall
	if piece.BodySize > Large {
		t.in.Send(from, &wire.Receipt{Instance: t.in.ID, Index: piece.Index})
	}
	if body.pieces.Complete() {
		t.in.Do(ParseBody{id: t.in.ID, pieces: &body.pieces})
	} else {
		t.parseBlockPart(body, int(piece.BodySize))
	}
	return nil
}

func (t *Transfer) answerPadding(from cluster.OperatorID, index uint32) {
	if body := &t.incoming[t.in.Committee.Position(from)]; body.paddings < wire.MaxPieces {
		body.paddings++
		t.in.Send(from, &wire.Receipt{Instance: t.in.ID, Index: index})
	}
}

// Aim is what our uplink is used for.
type Aim uint8

const (
	// Rest leaves the uplink to the votes.
	Rest Aim = iota
	// WarmLinks opens the links while our node builds.
	WarmLinks
	// SendAhead brings a large block body that we have not proposed to 2f members, of whom f are healthy.
	SendAhead
	// SendToAll is for a leader. Each further holder may be the vote that it lacks.
	SendToAll
	// Secure brings a decided block body to f members. With us, that makes f+1 holders.
	Secure
)

// Send sends the pieces or the padding whose turn has come.
func (t *Transfer) Send(aim Aim) {
	if t.own != nil {
		t.warmer.builtTiny = len(t.own.Bytes()) <= middling
	}
	switch committee := t.in.Committee; aim {
	case Rest:
	case WarmLinks:
		t.sender.pad()
	case SendAhead:
		t.sender.sendAhead(2 * committee.F())
	case SendToAll:
		t.sender.sendUntil(len(committee.Members) - 1)
	case Secure:
		t.sender.sendUntil(committee.F())
	}
}

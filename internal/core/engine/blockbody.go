package engine

import (
	"bytes"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// A committee agrees on the outline of a duty.Outlined value, and the block body follows from the member that proposed it.
// Every member collects the partials, and each one that holds the block body submits the signature.
//
// An outline whose block body we lack is hearsay: we vote for it once f+1 members have.
// So a decided outline's block body is with a healthy member, and the slowest links hold nobody up.
//
// Every member sends a large block body of its own as soon as it has one. So a later leader's copies are not begun afresh.
//
// A large block body may not reach anybody in time. So there is one exception, late in the duty's time:
// we vote for the outline alone if the round's leader gives the go-ahead, its block body is large, and so is our own node's.
// The leader may then be the block body's only holder. A Byzantine leader cannot bring that exception about,
// neither by making its own block body large nor by being slow: see turns.go.

// largeBody is the size over which a block body is large: 256 KiB, and room for the proofs of two blobs.
const largeBody = 272 << 10

// ParseBody asks the driver to call Run beside the engine, and to hand back the result.
// The largest block takes a tenth of a second to hash and decode, and the votes of other duties must not wait for that.
type ParseBody struct {
	id     wire.Instance
	pieces *wire.Assembly // complete, and so never changed again
}

// ParsedBody answers a ParseBody.
type ParsedBody struct {
	id    wire.Instance
	value duty.Outlined
	err   error
}

func (ParseBody) isAction() {}
func (ParsedBody) isEvent() {}

// Run joins, hashes and decodes the block body. It reads nothing that the engine changes.
func (p ParseBody) Run() ParsedBody {
	value, err := duty.ParseBody(p.id.Kind, p.pieces.Join())
	return ParsedBody{p.id, value, err}
}

// bodyStore holds the block bodies of one task: our own, and one from each other member at most.
type bodyStore struct {
	*instance
	own      duty.Outlined // nil until our beacon node has answered
	held     []heldBody
	incoming []incomingBody // by the sender's place
	news     int            // counts the block bodies, each of which can change a verdict
	heeded   qbft.Digest    // the outline whose go-ahead counts now, or zero
	short    placeSet       // the members that have declared a shortfall
	sender   *bodySender
}

type heldBody struct {
	outline []byte
	value   duty.Outlined
}

type incomingBody struct {
	pieces    wire.Assembly
	lastPiece time.Time
	paddings  int
	goAhead   qbft.Digest // the outline that the member has given the go-ahead for, or zero
}

func newBodyStore(in *instance) *bodyStore {
	return &bodyStore{instance: in, incoming: make([]incomingBody, len(in.committee.Members)), sender: newBodySender(in)}
}

// keepOwn holds our own beacon node's value, if that is Outlined.
func (s *bodyStore) keepOwn(value duty.Value) {
	own, outlined := value.(duty.Outlined)
	if outlined && s.own == nil {
		s.own = own
		s.news++
		// Ours comes first, so that another member's copy of the same block body cannot hide it.
		s.held = slices.Insert(s.held, 0, heldBody{own.Outline().Bytes(), own})
	}
	if s.ownIsLarge() {
		s.sender.take(s.own)
	}
}

func (s *bodyStore) keep(value duty.Outlined) {
	s.news++
	s.held = append(s.held, heldBody{value.Outline().Bytes(), value})
}

// behind returns the value that has an encoded outline, or nil if we do not hold it.
func (s *bodyStore) behind(outline []byte) duty.Outlined {
	for _, h := range s.held {
		if bytes.Equal(h.outline, outline) {
			return h.value
		}
	}
	return nil
}

// check returns why an outline's block body is not valid, if we hold that block body.
func (s *bodyStore) check(outline duty.Outline, view duty.View) error {
	if whole := s.behind(outline.Bytes()); whole != nil {
		return whole.Fits(view)
	}
	return nil
}

// awaits reports whether we lack an outline's block body, and may not vote for the outline alone.
func (s *bodyStore) awaits(outline duty.Outline) bool {
	excused := s.bothLarge(outline) && s.heeded == qbft.DigestOf(outline.Bytes())
	return !excused && s.behind(outline.Bytes()) == nil
}

// bothLarge reports whether an outline's block body is large, and so is our own node's.
func (s *bodyStore) bothLarge(outline duty.Outline) bool {
	return outline != nil && outline.BodySize() > largeBody && s.ownIsLarge()
}

func (s *bodyStore) ownIsLarge() bool { return s.own != nil && len(s.own.Bytes()) > largeBody }

// largeOnesHeld counts the other members' large block bodies that we hold.
func (s *bodyStore) largeOnesHeld() (count int) {
	for _, h := range s.held {
		if h.value != s.own && len(h.value.Bytes()) > largeBody {
			count++
		}
	}
	return count
}

// ownIsMiddling reports whether our own block body is not large, but takes a cold link more than two round trips.
func (s *bodyStore) ownIsMiddling() bool {
	return s.own != nil && len(s.own.Bytes()) > 3*leastWindow && !s.ownIsLarge()
}

// noteProposal begins to send our block body, if it is our own value that we have proposed.
func (s *bodyStore) noteProposal(outline []byte) {
	if s.own != nil && s.behind(outline) == s.own {
		s.sender.take(s.own)
	}
}

// receive takes a member's piece, and has the block body parsed once it is complete.
func (s *bodyStore) receive(from cluster.OperatorID, piece *wire.Piece) error {
	in := &s.incoming[s.committee.Position(from)]
	fresh, err := in.pieces.Add(piece)
	if !fresh {
		return err
	}
	in.lastPiece = s.now.Wall
	if piece.BodySize > largeBody {
		s.send(from, &wire.Receipt{Instance: s.id, Index: piece.Index})
	}
	if in.pieces.Complete() {
		s.do(ParseBody{s.id, &in.pieces})
	}
	return nil
}

func (s *bodyStore) answerPadding(from cluster.OperatorID, index uint32) {
	if in := &s.incoming[s.committee.Position(from)]; in.paddings < wire.MaxPieces {
		in.paddings++
		s.send(from, &wire.Receipt{Instance: s.id, Index: index})
	}
}

// deliverBody gives a task a frame about a block body.
func (e *Engine) deliverBody(t *task, f taskFrame) {
	if t.blockBody == nil {
		e.dropMalformed(f.from.id, errNoBody)
		return
	}
	switch frame := f.frame.(type) {
	case *wire.Piece:
		if err := t.blockBody.receive(f.from.id, frame); err != nil {
			e.dropMalformed(f.from.id, err)
		}
	case *wire.GoAhead:
		if in := &t.blockBody.incoming[t.committee.Position(f.from.id)]; in.goAhead == (qbft.Digest{}) {
			in.goAhead = frame.Outline
		}
	case *wire.Receipt:
		t.blockBody.sender.onReceipt(f.from.id, frame.Index, f.sent)
	case *wire.Padding:
		t.blockBody.answerPadding(f.from.id, frame.Index)
	case *wire.Shortfall:
		t.blockBody.short = t.blockBody.short.with(t.committee.Position(f.from.id))
	}
}

// onParsedBody lets a task vote for, or submit, the value whose block body has come.
func (e *Engine) onParsedBody(parsed ParsedBody) {
	t := e.slot.taskByID[parsed.id]
	if t == nil {
		return
	}
	if parsed.err != nil {
		e.counters.Malformed++
		return
	}
	lacked := t.whole() == nil
	t.blockBody.keep(parsed.value)
	for _, d := range t.duties {
		if set := t.partialSets[d.Validator]; lacked && set != nil && set.isComplete() {
			e.useSignature(t, set)
		}
	}
	e.advance(t)
}

// sendBody sends those of our pieces whose turn has come. Call it after a step's votes, which then leave first.
func (e *Engine) sendBody(t *task) {
	if t.blockBody == nil || t.agreement == nil {
		return
	}
	sender := t.blockBody.sender
	if t.blockBody.own != nil {
		e.builtTiny = !t.blockBody.ownIsLarge() && !t.blockBody.ownIsMiddling()
	}
	if t.message == nil && t.blockBody.ownIsLarge() {
		t.agreement.declareShortfall()
	}
	switch {
	case sender.blockBody == nil:
		// A node that answers at once leaves no time to warm a link.
		if t.blockBody.own == nil && t.message == nil && !e.builtTiny && t.awaited(t.began.Add(proposalMargin(t.pace)/2)) {
			sender.pad()
		}
	case t.message == nil && !t.agreement.leads():
		if t.agreement.sendsAhead() {
			sender.sendAhead(2 * t.committee.F()) // of whom f are healthy
		}
	case t.message == nil:
		sender.sendUntil(len(t.committee.Members) - 1) // each further holder may be the vote that we lack
		// A leader that hears nobody would get no partials, and its block would be lost with the members' signature.
		if t.heard.size() > 0 || t.before != nil && t.before.heard.size() > 0 {
			sender.goAheadIfLate(t.agreement.fellShort())
		}
	case t.whole() != duty.Value(t.blockBody.own):
		// Another member's value was decided.
	case e.head.Root == t.message.Root() && !e.owesEnvelope(t):
		// The network has the block. Our uplink is now needed for the votes on that block.
	default:
		sender.sendUntil(t.committee.F()) // with us, that makes f+1 holders
	}
}

// sendsAhead reports whether we send our block body although another member leads. Once we have voted, the uplink is for that
// round's votes. An uplink that is too thin for 2f copies is filled only for a turn before the last call:
// its queue holds up our receipts, and so the leader's block body.
func (a *agreement) sendsAhead() bool {
	if !a.blockBody.ownIsLarge() || a.consensus.Phase().Proposed {
		return false
	}
	f := a.voters.F()
	mayUseTurn := a.firstLeaders(f).has(a.committee.Position(a.self)) && int(a.round()) < f && !a.fellShort()
	return mayUseTurn || !a.uplinkIsThin()
}

// whole returns the decided value with its block body, if it has one. It returns nil while we lack either.
func (t *task) whole() duty.Value {
	outline, outlined := t.value.(duty.Outline)
	if !outlined {
		return t.value
	}
	if whole := t.blockBody.behind(outline.Bytes()); whole != nil {
		return whole
	}
	return nil
}

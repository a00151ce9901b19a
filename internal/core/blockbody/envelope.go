package blockbody

import (
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// From Gloas on, what makes a block body large is the envelope of a self-built block, and the block itself comes first.
// So that block travels as a small body does, and is held as soon as it has come. The envelope trails, paced as a large body is.

// LetEnvelopesTrail has the transfer work so, if 2f other members do. Earlier releases vote only for a whole body, or after
// f+1 others. With fewer of us, their longer turns must stay ours too.
func (t *Transfer) LetEnvelopesTrail(knows func(cluster.OperatorID, byte) bool) {
	for place, id := range t.in.Committee.Members {
		if id != t.in.Self && knows(id, wire.TagSlotQuestion) { // which came with the same release
			t.trailers = t.trailers.With(place)
		}
	}
	if t.trailers.Size() < 2*t.in.Committee.F() {
		t.trailers = 0
	}
}

// AwaitsEnvelopes reports whether the member at a place keeps its partial back for an envelope that trails, as we do.
func (t *Transfer) AwaitsEnvelopes(place int) bool { return t.trailers.Has(place) }

// Trails reports whether no vote waits for the envelope of an outline's block.
func (t *Transfer) Trails(outline duty.Outline) bool {
	bid, hasBid := outline.(*duty.BidOutline)
	return t.trailers != 0 && hasBid && bid.SelfBuilt() && bid.BodySize() > Large
}

// awaited returns how many bytes of a block body the votes wait for. It needs only the body's first bytes.
func (t *Transfer) awaited(first []byte, size int) int {
	if block := duty.BlockPart(first); t.trailers != 0 && size > Large && block > 0 && block <= Large {
		return block
	}
	return size
}

// Block returns what we can publish of an outline: the whole value, or else the block whose envelope trails. It may be nil.
func (t *Transfer) Block(outline duty.Outline) duty.Outlined {
	if whole := t.Whole(outline.Bytes()); whole != nil || !t.Trails(outline) {
		return whole
	}
	for _, h := range t.held {
		if h.value.Message() == outline.Message() {
			return h.value
		}
	}
	return nil
}

// parseBlockPart has a member's block parsed, once, if that has come before its envelope.
func (t *Transfer) parseBlockPart(body *incomingBody, size int) {
	if body.blockSeen || t.trailers == 0 || size <= Large {
		return
	}
	first := body.pieces.First(duty.BlockPartShownBy)
	awaited := t.awaited(first, size)
	if awaited == size {
		body.blockSeen = first != nil
		return
	}
	if block := body.pieces.First(awaited); block != nil {
		body.blockSeen = true
		t.in.Do(ParseBody{id: t.in.ID, block: block})
	}
}

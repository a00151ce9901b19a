package engine

import (
	"github.com/splitkey/splitkey/internal/core/instance"
	"github.com/splitkey/splitkey/internal/core/proposal"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// No vote waits for a large envelope, so a block can be decided while its builder alone holds that. Once the block is signed,
// no other may be. So the partials wait: a member signs once it holds the envelope, or f+1 others have signed, or it is late.
// The envelope then outlives its builder whenever its copies are quick enough, and never costs the block.

// holdsBack reports whether our partial on the decided block still waits for the envelope.
func (b *blockRules) holdsBack() bool {
	outline, outlined := b.value.(duty.Outline)
	if !outlined || !b.body.Trails(outline) || b.signing.HasBegun() {
		return false
	}
	if b.body.Whole(outline.Bytes()) != nil && !b.lends() { // a lender has no node to publish it through
		return false
	}
	return b.signers().Size() <= b.Committee.F() && !b.Awaited(proposal.LastCallForEnvelope(&b.Instance, b.slot.gate.answerTime))
}

// signers returns the members whose partials have come, of those that wait as we do.
func (b *blockRules) signers() (places instance.Places) {
	for _, f := range b.slot.inbox.held[b.ID] {
		switch f.frame.(type) {
		case *wire.Partials, *wire.LeafPartials:
			if place := b.Committee.Position(f.from.id); b.body.AwaitsEnvelopes(place) {
				places = places.With(place)
			}
		}
	}
	return places
}

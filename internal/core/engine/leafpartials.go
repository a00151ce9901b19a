package engine

import (
	"slices"

	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/izar"
)

// This file releases and collects leanXMSS partials. None can be checked alone, but three cost only a few hundred hashes
// to combine and verify. So the collector does that on the loop, and never waits for the fourth.

func (s *leafScheme) release(e *Engine, t *task, results []*slashing.SignResult) {
	partials := make([]wire.LeafPartial, len(results))
	for i, r := range results {
		use := r.Opening.Use()
		partials[i] = wire.LeafPartial{
			Validator: r.Duty.Validator, Leaf: use.Leaf, Root: r.SigningRoot, Randomizer: use.Randomizer, Share: r.LeafPartial,
		}
	}
	for chunk := range slices.Chunk(partials, wire.MaxLeafPartials) {
		e.step.Broadcast(t.recipients(), &wire.LeafPartials{Instance: t.ID, Message: t.Message, Partials: chunk})
	}
	for i := range partials {
		s.take(e, t, e.Self, &partials[i])
	}
	if t.ID.Kind.Unhurried() {
		e.step.WakeAt(e.step.Now.Wall) // another task may wait for this lane
	}
}

// deliverLeafFrame gives coin shares or leanXMSS partials to a task, if it is ready for them.
func (e *Engine) deliverLeafFrame(t *task, f taskFrame) (taken bool) {
	s, hashBased := t.scheme.(*leafScheme)
	if !hashBased {
		return true // the sender goes by another fork, and either of us may be behind
	}
	switch frame := f.frame.(type) {
	case *wire.Coins:
		if len(t.Duties) == 0 {
			return false // our node has withdrawn the list of duties for a moment, and no share is sent twice
		}
		s.hearCoins(e, t, f.from.id, frame)
	case *wire.LeafPartials:
		if t.Message == nil || s.message != t.Message || len(t.partialSets) == 0 {
			return false
		}
		if frame.Message != t.Message {
			e.step.Counters.BadPartials += uint64(len(frame.Partials))
			return true
		}
		for i := range frame.Partials {
			if partial := &frame.Partials[i]; partial.Root == s.root {
				t.Mark(&t.MemberTrace(f.from.id).Partial)
				s.take(e, t, f.from.id, partial)
			}
		}
	}
	return true
}

// take keeps a member's first partial for a validator, if we collect.
func (s *leafScheme) take(e *Engine, t *task, from cluster.OperatorID, partial *wire.LeafPartial) {
	set := t.partialSets[partial.Validator]
	if t.collector == nil || set == nil || set.validator.Izar == nil || set.senders.Has(set.validator.X(from)-1) {
		return
	}
	set.senders = set.senders.With(set.validator.X(from) - 1)
	leaf := s.tossOf(partial.Validator, s.root).leaf(partial.Leaf)
	leaf.partials[set.validator.Izar.SeatOf(from)] = partial
	s.collect(e, t, set.duty, leaf, s.root)
}

// collect completes a validator's signature at a leaf, if that has three good partials. We need not have signed there.
func (s *leafScheme) collect(e *Engine, t *task, d duty.Duty, leaf *leafState, root duty.Root) {
	set := t.partialSets[d.Validator]
	if set == nil || set.isComplete() {
		return
	}
	var partials txmss.Shares
	for seat, p := range leaf.partials {
		if p != nil && (leaf.opening == nil || p.Randomizer == leaf.opening.Use().Randomizer) {
			partials[seat] = p.Share
		}
	}
	if partials.Count() < txmss.Threshold {
		return
	}
	if leaf.opening == nil {
		if leaf.hasCoin {
			e.grind(d, root, leaf)
		}
		return
	}
	signature, liars, err := leaf.opening.Combine(&partials)
	if err != nil {
		if partials.Count() == txmss.Members {
			set.err = ErrBadShares // two members lie, or our table is damaged
		}
		return
	}
	for _, seat := range liars {
		e.blame(set.validator.Izar.Seats[seat], d)
		t.Catch(set.validator.Izar.Seats[seat], set.validator)
	}
	set.leafSignature = (*izar.Signature)(signature.Bytes())
	e.prepared.note(d, root)
	t.Mark(&set.combinedAt)
	e.useSignature(t, set)
}

// lacking returns the members from which a set has no partial.
func (*leafScheme) lacking(set *partialSet) (members []cluster.OperatorID) {
	for place, id := range set.validator.Operators {
		if !set.senders.Has(place) {
			members = append(members, id)
		}
	}
	return members
}

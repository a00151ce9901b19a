package signing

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

func (s *leafScheme) release(results []*slashing.SignResult) {
	partials := make([]wire.LeafPartial, len(results))
	for i, r := range results {
		use := r.Opening.Use()
		partials[i] = wire.LeafPartial{
			Validator: r.Duty.Validator, Leaf: use.Leaf, Root: r.SigningRoot, Randomizer: use.Randomizer, Share: r.LeafPartial,
		}
	}
	for chunk := range slices.Chunk(partials, wire.MaxLeafPartials) {
		s.Broadcast(s.recipients(), &wire.LeafPartials{Instance: s.ID, Message: s.Message, Partials: chunk})
	}
	for i := range partials {
		s.take(s.Self, &partials[i])
	}
	s.leaveLane()
}

func (s *leafScheme) receive(from cluster.OperatorID, frame wire.SigningFrame) (taken bool) {
	switch frame := frame.(type) {
	case *wire.Partials:
		return s.HasBegun()
	case *wire.Coins:
		if len(s.Duties) == 0 {
			return false // our node has withdrawn the list of duties for a moment, and no share is sent twice
		}
		s.hearCoins(from, frame)
	case *wire.LeafPartials:
		if !s.HasBegun() || s.tossedFor != s.Message {
			return false
		}
		if frame.Message != s.Message {
			s.Counters.BadPartials += uint64(len(frame.Partials))
			return true
		}
		for i := range frame.Partials {
			if partial := &frame.Partials[i]; partial.Root == s.root {
				s.Mark(&s.MemberTrace(from).Partial)
				s.take(from, partial)
			}
		}
	}
	return true
}

// take keeps a member's first partial for a validator, if we collect.
func (s *leafScheme) take(from cluster.OperatorID, partial *wire.LeafPartial) {
	set := s.sets[partial.Validator]
	if !s.Collects() || set == nil || set.validator.Izar == nil || set.senders.Has(set.validator.X(from)-1) {
		return
	}
	set.senders = set.senders.With(set.validator.X(from) - 1)
	leaf := s.tossOf(partial.Validator, s.root).leaf(partial.Leaf)
	leaf.partials[set.validator.Izar.SeatOf(from)] = partial
	s.collect(set.duty, leaf, s.root)
}

// collect completes a validator's signature at a leaf, if that has three good partials. We need not have signed there.
func (s *leafScheme) collect(d duty.Duty, leaf *leafState, root duty.Root) {
	set := s.sets[d.Validator]
	if set == nil || set.stage == complete {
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
			s.grind(d, root, leaf)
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
		s.desk.blame(set.validator.Izar.Seats[seat], d)
		s.Catch(set.validator.Izar.Seats[seat], set.validator)
	}
	set.leafSignature = (*izar.Signature)(signature.Bytes())
	s.desk.prepared.note(d, root)
	s.complete(set)
}

func (*leafScheme) failure(set *partialSet) (lacking []cluster.OperatorID, refusal error) {
	for place, id := range set.validator.Operators {
		if !set.senders.Has(place) {
			lacking = append(lacking, id)
		}
	}
	if set.err == nil && set.requestedAt.IsZero() {
		return lacking, ErrNoCoin
	}
	return lacking, set.err
}

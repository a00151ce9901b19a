package engine

import (
	"slices"

	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file carries the words by which a member regains leaves that are older than its start or its seat.
// The guard has the rules.

// leafTalk is how far we are with one peer. Each side asks, and is answered, at most once a slot.
type leafTalk struct {
	askedBefore    duty.Slot // we have asked, if need be, in the slot before this one
	wanted         duty.Slot // it waits for our word of this slot, or 0
	answeredBefore duty.Slot // we have given our word of the slot before this one
}

// tendLeaves asks for the words that we lack, and gives those that are due.
func (e *Engine) tendLeaves() {
	if e.slot == nil || !e.izarIsNear(e.Chain.EpochOf(e.slot.number)) {
		return
	}
	s := e.slot.number
	if !e.Guard.Open(s) {
		s++ // the words then come as our first slot begins
	}
	for _, p := range e.peers {
		if e.slot.number >= p.leaves.askedBefore && e.Guard.Open(s) {
			e.askForLeafWords(p, s)
		}
		e.giveLeafWords(p)
	}
	if !e.slot.lanesCounted && e.unmet(slotBegun, e.slot.number) == 0 {
		e.slot.lanesCounted = true
		e.hasEachLane = !slices.ContainsFunc(e.Cluster.Validators(), func(v *cluster.Validator) bool {
			return e.signsAtLeaves(v, e.slot.number) && !e.Guard.HasEachLane(v, e.slot.number)
		})
	}
}

// izarIsNear reports whether the leaves of an epoch's period may be needed. Members that restart in turn before the
// fork must regain them in turn too.
func (e *Engine) izarIsNear(epoch duty.Epoch) bool {
	return e.Chain.RulesIn(epoch).HashBased || e.Chain.RulesIn(epoch+txmss.PeriodEpochs).HashBased
}

// signsAtLeaves reports whether a generation has a leanXMSS key, and is the one in force in a slot.
func (e *Engine) signsAtLeaves(v *cluster.Validator, s duty.Slot) bool {
	return v.Izar != nil && v == e.Cluster.During(v.Index, e.Chain.EpochOf(s))
}

func (e *Engine) askForLeafWords(p *peer, s duty.Slot) {
	p.leaves.askedBefore = e.slot.number + 1
	wants := func(v *cluster.Validator) bool {
		return e.signsAtLeaves(v, s) && e.Guard.WantsLeafWord(v, v.Izar.SeatOf(p.id), s)
	}
	if slices.ContainsFunc(p.shared, wants) {
		e.step.Send(p.id, &wire.LeafRequest{Slot: s})
	}
}

func (e *Engine) giveLeafWords(p *peer) {
	s, talk := e.slot.number, &p.leaves
	if talk.wanted == 0 || s < max(talk.wanted, talk.answeredBefore) || e.unmet(toGiveLeafWord, s) != 0 {
		return
	}
	talk.wanted, talk.answeredBefore = 0, s+1
	for _, v := range p.shared {
		if !e.signsAtLeaves(v, s) {
			continue
		}
		word := e.Guard.GiveLeafWord(v, s)
		for part := range slices.Chunk(word.Unused, wire.MaxUnusedLeaves) {
			e.step.Send(p.id, &wire.LeafWord{Subject: wire.SubjectOf(v), LeafWord: slashing.LeafWord{Slot: word.Slot, Unused: part}})
		}
	}
}

func (e *Engine) onLeafWord(from *peer, word *wire.LeafWord) {
	for _, v := range e.Cluster.Generations(word.Validator) {
		if e.slot == nil || v.Izar == nil || wire.SubjectOf(v) != word.Subject || !slices.Contains(v.Izar.Seats[:], from.id) {
			continue
		}
		if e.Guard.HearLeafWord(v, v.Izar.SeatOf(e.Self), v.Izar.SeatOf(from.id), word.LeafWord) {
			e.slot.lanesCounted = false
			e.step.WakeAt(e.step.Now.Wall) // a task may be waiting for a leaf
		}
	}
}

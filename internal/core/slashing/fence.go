package slashing

import (
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// fence stands for whatever we may have signed and forgotten. An old disk cannot be told
// from a current one, so it starts as the worst that we could have signed up to its slot,
// and comes down only as far as the other members show to be safe.
type fence struct {
	slot    duty.Slot
	worst   duty.Watermark
	tallies map[cluster.GenerationID]*tally // nil until there is a fence
}

// tally is the catch-up of one generation of a validator. Its members can speak only for what was signed in it.
type tally struct {
	answers   []duty.Watermark // from the 3f others. A missing answer counts as the worst.
	heard     uint16           // bit i: answers[i] is not missing
	watermark duty.Watermark
}

// Worst returns the low watermark that lies above all that can have been signed up to and including a slot.
func Worst(c *duty.Chain, s duty.Slot) duty.Watermark {
	epoch := c.EpochOf(s)
	return duty.Watermark{Source: max(epoch, 1) - 1, Target: epoch + 1, Slot: s + 1}
}

func newFence(c *duty.Chain, s duty.Slot) fence {
	worst := Worst(c, s)
	return fence{slot: s, worst: worst, tallies: map[cluster.GenerationID]*tally{}}
}

func (f *fence) watermark(v *cluster.Validator) duty.Watermark {
	if t := f.tallies[v.GenerationID()]; t != nil {
		return t.watermark
	}
	return f.worst
}

// hear counts an answer from one of the 3f other members, which are numbered from 0 without us.
//
// A signature that exists or could be completed has at least f honest signers among the others,
// and each answers at least that high. So the f-th highest answer covers it, whatever Byzantine members say.
func (f *fence) hear(v *cluster.Validator, other int, answer duty.Watermark) {
	t := f.tallies[v.GenerationID()]
	if t == nil {
		t = &tally{answers: slices.Repeat([]duty.Watermark{f.worst}, len(v.Operators)-1), watermark: f.worst}
		f.tallies[v.GenerationID()] = t
	}
	t.heard |= 1 << other
	// Every honest answer covers all that its sender signed up to our slot, so its lowest will do.
	kept := &t.answers[other]
	kept.Source, kept.Target = min(kept.Source, answer.Source), min(kept.Target, answer.Target)

	rank := v.Committee().F()
	t.watermark.Source = min(f.worst.Source, t.highest(rank, func(a duty.Watermark) duty.Epoch { return a.Source }))
	t.watermark.Target = min(f.worst.Target, t.highest(rank, func(a duty.Watermark) duty.Epoch { return a.Target }))
}

// highest returns the rank-th highest of one field of the answers, counting from 1.
func (t *tally) highest(rank int, field func(duty.Watermark) duty.Epoch) duty.Epoch {
	epochs := make([]duty.Epoch, 0, 12)
	for _, a := range t.answers {
		epochs = append(epochs, field(a))
	}
	slices.Sort(epochs)
	return epochs[len(epochs)-rank]
}

// vouch takes the disk's word for every source and target.
func (f *fence) vouch() {
	f.worst.Source, f.worst.Target = 0, 0
	clear(f.tallies)
}

package audit

import (
	"cmp"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/record"
)

// complete reports whether a message came with all that a network needs: for a block, its blobs or its builder's payload.
func (r *run) complete(m duty.Message) bool {
	if _, isBlock := m.(duty.Header); !isBlock || !r.scenario.HasExtras() {
		return true
	}
	b, known := r.blocks[m.Root()]
	return known && b.Flaw == ""
}

// hasOldParent reports whether a message is a block that builds neither on the canonical block before it,
// nor on a late block of the slot before.
func (r *run) hasOldParent(m duty.Message) bool {
	header, isBlock := m.(duty.Header)
	if !isBlock {
		return false
	}
	before := r.slots[header.Slot-1].Block
	return header.ParentRoot != r.slots[header.Slot].Parent && (before == nil || header.ParentRoot != *before)
}

func (r *run) orphanedForParent(m duty.Message) bool {
	return r.scenario.OrphanOldParents && r.hasOldParent(m)
}

// checkBlocks checks the contents of the validly signed blocks. A Byzantine leader may write any graffiti.
func (r *run) checkBlocks() (blinded, blobs int) {
	for _, v := range r.validators {
		for _, s := range v.submissions {
			header, isBlock := s.message.(duty.Header)
			if !isBlock || !r.complete(header) || r.generationIn(v, header.Slot).outnumbered() {
				continue
			}
			b := r.blocks[header.Root()]
			if blobs += b.Blobs; b.Blinded {
				blinded++
			}
			r.checkBlockByPolicy(v, header.Slot, b)
		}
	}
	return blinded, blobs
}

func (r *run) checkBlockByPolicy(v *validator, slot duty.Slot, b record.Block) {
	policy := v.policyAt(r.chain.EpochOf(slot))
	if b.FeeRecipient != policy.FeeRecipient {
		if r.result.Report.Gloas != nil {
			r.result.Report.Gloas.PaidOthers++
		}
		r.find(WrongBlock, "Validator %d's block of slot %d pays %v, not %v.",
			v.Index, slot, b.FeeRecipient, policy.FeeRecipient)
	}
	text := cmp.Or(policy.Graffiti, r.scenario.Graffiti)
	var graffiti duty.Root
	copy(graffiti[:], text)
	if text != "" && r.generationIn(v, slot).byzantine == 0 && b.Graffiti != graffiti {
		r.find(WrongBlock, "Validator %d's block of slot %d has the graffiti %v, not %q.", v.Index, slot, b.Graffiti, text)
	}
}

// judgeRegistrations requires a builder registration for each policy under which a validator's committee was able to
// sign for a whole epoch.
func (r *run) judgeRegistrations() *tally {
	t := new(tally)
	if r.scenario.BuilderShare == 0 || r.network.UnderGloas(r.cluster.FirstSlot) {
		return t
	}
	byKey := map[tbls.PublicKey][]arrival{}
	for _, a := range r.registrations {
		byKey[a.Key] = append(byKey[a.Key], a)
	}
	for _, v := range r.validators {
		registered := map[duty.Address]bool{}
		for _, a := range byKey[v.PublicKey] {
			want := r.policyOfRegistration(v, a).FeeRecipient
			if a.FeeRecipient == want {
				registered[want] = true
			} else if !slices.ContainsFunc(v.generations, (*generation).outnumbered) {
				r.find(WrongBlock, "Validator %d asked builders to pay %v, not %v.", v.Index, a.FeeRecipient, want)
			}
		}
		for number, policy := range v.policies {
			first, end := r.slotsOfPolicy(v, number)
			if !policy.Builder || number > 0 && first >= end {
				continue
			}
			latency := int64(never)
			if registered[policy.FeeRecipient] {
				latency = 0
			}
			t.add(r.ableForAnEpoch(v, first, end), false, latency)
		}
	}
	return t
}

// ableForAnEpoch takes the slot after the epoch too, whose faults cover the end of its last one.
// Only the epochs before Gloas count, since that fork has no registrations.
func (r *run) ableForAnEpoch(v *validator, first, end duty.Slot) bool {
	var following *generation
	var c committee
	inARow := 0
	for s := first; s < end && inARow <= r.cluster.SlotsPerEpoch; s++ {
		if r.network.UnderGloas(s - 1) {
			break
		}
		if owing := r.generationIn(v, s); owing != following {
			following = owing
			c = r.newCommittee(owing.Operators)
		}
		if troubled(r.advance(&c, s)) > tolerance(c.members) {
			inARow = 0
		} else if inARow > 0 || s == r.chain.FirstSlot(r.chain.EpochOf(s)) {
			inARow++
		}
	}
	return inARow > r.cluster.SlotsPerEpoch
}

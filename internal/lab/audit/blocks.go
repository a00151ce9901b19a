package audit

import (
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// complete reports whether a message came with all that a network needs: for a block, its blobs or its builder's payload.
func (r *run) complete(m duty.Message) bool {
	if _, isBlock := m.(duty.Header); !isBlock || !r.scenario.HasExtras() {
		return true
	}
	b, known := r.blocks[m.Root()]
	return known && b.Flaw == ""
}

// checkBlocks checks the contents of the validly signed blocks. A Byzantine leader may write any graffiti.
func (r *run) checkBlocks() (blinded, blobs int) {
	var graffiti duty.Root
	copy(graffiti[:], r.scenario.Graffiti)
	for _, v := range r.validators {
		for _, s := range v.submissions {
			header, isBlock := s.message.(duty.Header)
			if !isBlock || !r.complete(header) || v.byzantine > tolerance(v.Operators) {
				continue
			}
			b := r.blocks[header.Root()]
			if blobs += b.Blobs; b.Blinded {
				blinded++
			}
			if b.FeeRecipient != v.FeeRecipient {
				if r.result.Report.Gloas != nil {
					r.result.Report.Gloas.PaidOthers++
				}
				r.find(WrongBlock, "Validator %d's block of slot %d pays %v, not %v.", v.Index, header.Slot, b.FeeRecipient, v.FeeRecipient)
			}
			if r.scenario.Graffiti != "" && v.byzantine == 0 && b.Graffiti != graffiti {
				r.find(WrongBlock, "Validator %d's block of slot %d has the graffiti %v, not %q.", v.Index, header.Slot, b.Graffiti, r.scenario.Graffiti)
			}
		}
	}
	return blinded, blobs
}

// judgeRegistrations requires a builder registration from each validator whose committee was able to sign for a whole epoch.
func (r *run) judgeRegistrations() *tally {
	t := new(tally)
	if r.scenario.BuilderShare == 0 {
		return t
	}
	recipients := map[tbls.PublicKey][]duty.Address{}
	for _, a := range r.registrations {
		recipients[a.Key] = append(recipients[a.Key], a.FeeRecipient)
	}
	for _, v := range r.validators {
		latency := int64(never)
		if slices.Contains(recipients[v.PublicKey], v.FeeRecipient) {
			latency = 0
		}
		for _, to := range recipients[v.PublicKey] {
			if to != v.FeeRecipient && v.byzantine <= tolerance(v.Operators) {
				r.find(WrongBlock, "Validator %d asked builders to pay %v, not %v.", v.Index, to, v.FeeRecipient)
			}
		}
		t.add(r.ableForAnEpoch(v), false, latency)
	}
	return t
}

// ableForAnEpoch takes the slot after the epoch too, whose faults cover the end of its last one.
// Only the epochs before Gloas count, since that fork has no registrations.
func (r *run) ableForAnEpoch(v *validator) bool {
	c, inARow := r.newCommittee(v.Operators), 0
	for s := r.cluster.FirstSlot; s < r.endOfDuties() && inARow <= r.cluster.SlotsPerEpoch; s++ {
		if r.network.UnderGloas(s - 1) {
			break
		}
		if troubled(r.advance(&c, s)) > tolerance(v.Operators) {
			inARow = 0
		} else if inARow > 0 || s == r.chain.FirstSlot(r.chain.EpochOf(s)) {
			inARow++
		}
	}
	return inARow > r.cluster.SlotsPerEpoch
}

package audit

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// checkKeys is the first part of the KeysAndRecord rule.
func (r *run) checkKeys() {
	flaws := make([]string, len(r.validators))
	fanout.Cores(len(flaws), func(i int) {
		for _, t := range r.validators[i].generations {
			flaws[i] = cmp.Or(flaws[i], t.flawInKeys())
		}
	})
	for i, v := range r.validators {
		if flaws[i] != "" {
			r.find(KeysAndRecord, "Validator %d's public key %s.", v.Index, flaws[i])
		}
	}
}

// flawInKeys need not try every set of shares. The public key and the first t - 1 shares fix one
// polynomial. If each other share lies on it, any t give the key; and if its degree is full, no t - 1 do.
func (t *generation) flawInKeys() string {
	if k := slices.Index(t.Shares, t.PublicKey); k >= 0 {
		return fmt.Sprintf("is operator %d's share key", t.Operators[k])
	}
	short := threshold(t.Operators) - 1
	xs, keys := make([]int, short), slices.Clone(t.Shares[:short])
	for k := range xs {
		xs[k] = k + 1
	}
	givesKey := func(xs []int, keys []tbls.PublicKey) bool {
		key, err := tbls.CombineKeys(xs, keys)
		return err == nil && key == t.PublicKey
	}
	if givesKey(xs, keys) {
		return fmt.Sprintf("follows from the shares of operators %v, which are fewer than the threshold", t.Operators[:short])
	}
	for k := short; k < len(t.Shares); k++ {
		if !givesKey(append(xs, k+1), append(keys, t.Shares[k])) {
			return fmt.Sprintf("does not follow from the shares of operators %v and %d", t.Operators[:short], t.Operators[k])
		}
	}
	return ""
}

// checkDutiesOwed is the second part of the KeysAndRecord rule: a record must not gain by leaving its misses out.
func (r *run) checkDutiesOwed() {
	if len(r.validators) < r.scenario.Validators || r.cluster.Slots < r.scenario.Slots {
		r.find(KeysAndRecord, "The record has %d validators and %d slots, but its scenario has %d and %d.",
			len(r.validators), r.cluster.Slots, r.scenario.Validators, r.scenario.Slots)
	}
	attesters, proposed := map[duty.Epoch]map[duty.ValidatorIndex]int{}, map[duty.Slot]bool{}
	for _, d := range r.duties {
		if d.Kind == record.Proposal {
			proposed[d.Slot] = true
			continue
		}
		epoch := r.chain.EpochOf(d.Slot)
		if attesters[epoch] == nil {
			attesters[epoch] = map[duty.ValidatorIndex]int{}
		}
		attesters[epoch][d.Validator]++
	}
	for s := r.cluster.FirstSlot; s < r.endOfDuties(); s++ {
		if r.scenario.ProposalShare == 1 && !proposed[s] && !r.slots[s].Latecomer {
			r.find(KeysAndRecord, "The record lacks the proposal that was owed in slot %d.", s)
		}
		if epoch := r.chain.EpochOf(s); s == r.chain.FirstSlot(epoch) {
			r.checkAttestersOwed(epoch, attesters[epoch])
		}
	}
}

// checkAttestersOwed checks how many attestations the record lists for each validator in an epoch. Each validator owes one,
// unless the run ends within the epoch or reshuffles it. Then only the total is known, since each slot gets an even part.
func (r *run) checkAttestersOwed(epoch duty.Epoch, attestations map[duty.ValidatorIndex]int) {
	first, end := r.chain.FirstSlot(epoch), min(r.chain.FirstSlot(epoch+1), r.endSlot())
	redrawn := slices.ContainsFunc(r.faults[theChain], func(f scenario.Fault) bool {
		return f.Do == scenario.Reshuffle && r.cluster.StartMS(first-1) <= f.FromMS && f.FromMS < r.cluster.StartMS(end)
	})
	if whole := end == r.chain.FirstSlot(epoch+1); whole && !redrawn {
		for _, v := range r.owing(first) {
			if attestations[v.Index] == 0 {
				r.find(KeysAndRecord, "The record lacks the attestation that validator %d owed in slots %d to %d.", v.Index, first, end-1)
			}
		}
		return
	}
	have, owed := 0, len(r.owing(first))/r.cluster.SlotsPerEpoch*int(end-first)
	for _, n := range attestations {
		have += n
	}
	if have < owed {
		r.find(KeysAndRecord, "The record has %d attestation duties in slots %d to %d, where at least %d were owed.", have, first, end-1, owed)
	}
}

// checkPartialsBehindSignatures is the last part of the KeysAndRecord rule. One partial may be missing:
// that of the member who put the signature together, which need not have crossed any link.
func (r *run) checkPartialsBehindSignatures(v *validator) {
	if r.launcher.NoPartials {
		return
	}
	for _, s := range v.submissions {
		t := v.generationAt(r.chain.EpochOf(ethspec.SlotOf(s.message)))
		shares := 0
		for _, dealing := range v.generations {
			if dealing.dealtFirst == t.dealtFirst {
				shares = max(shares, v.partialsFor(dealing, s.message))
			}
		}
		if needed := threshold(t.Operators) - 1; shares < needed {
			r.find(KeysAndRecord, "The record lacks the partials behind validator %d's signature on %s: it accounts for %d of operators %v, not %d.",
				v.Index, describe(s.message), shares, t.Operators, needed)
		}
	}
}

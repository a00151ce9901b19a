package audit

import (
	"fmt"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/record"
)

// loadPolicies gives each validator its first policy, and those that its pool has ordered since.
func (r *run) loadPolicies(dir string) error {
	for _, v := range r.validators {
		v.policies = []record.Policy{{FeeRecipient: v.FeeRecipient, Builder: r.scenario.BuilderShare > 0}}
	}
	later, err := record.Policies.Load(dir)
	if optional(err) != nil {
		return err
	}
	for _, policy := range later {
		v := r.byIndex[policy.Validator]
		if v == nil || policy.FromEpoch <= v.policies[len(v.policies)-1].FromEpoch {
			return fmt.Errorf("%s: validator %d is unknown, or out of order", record.Policies, policy.Validator)
		}
		v.policies = append(v.policies, policy)
	}
	return nil
}

func (v *validator) policyAt(epoch duty.Epoch) (current record.Policy) {
	for _, policy := range v.policies {
		if policy.FromEpoch <= epoch {
			current = policy
		}
	}
	return current
}

// policyOfRegistration goes by the timestamp, because a builder obeys the registration with the latest.
func (r *run) policyOfRegistration(v *validator, a arrival) record.Policy {
	slot, _ := r.chain.SlotAt(time.Unix(a.Timestamp, 0))
	return v.policyAt(r.chain.EpochOf(slot))
}

// slotsOfPolicy returns the slots with duties in which a validator's policy with this number held.
func (r *run) slotsOfPolicy(v *validator, number int) (first, end duty.Slot) {
	first = max(r.cluster.FirstSlot, r.chain.FirstSlot(v.policies[number].FromEpoch))
	end = r.endOfDuties()
	if number+1 < len(v.policies) {
		end = min(end, r.chain.FirstSlot(v.policies[number+1].FromEpoch))
	}
	return first, end
}

func (r *run) recipientIn(v *validator, slot duty.Slot) duty.Address {
	return v.policyAt(r.chain.EpochOf(slot)).FeeRecipient
}

// Package ownpolicy works out the orders that change some fields of validators' own policies, and keep the rest.
//
// An order sets a whole policy, and ends each that was due later. So a change repeats the fields that it leaves alone,
// and orders the later policies again.
package ownpolicy

import (
	"cmp"
	"slices"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
)

// Schedule is one validator's own policy from some epoch on: first the one that holds then, and then those due later.
type Schedule struct {
	Validator mandate.Named
	Policies  []poolstate.OwnPolicyChange
}

// Change returns the orders that apply a change to each policy of some schedules, in the order in which the log must
// get them. Validators that come to the same policy in the same epoch share an order.
// A schedule that the change leaves as it is gets none.
func Change(schedules []Schedule, change func(mandate.Named, *manifest.OwnPolicy)) []mandate.Order {
	var orders []mandate.Order
	shared := map[poolstate.OwnPolicyChange]*mandate.ValidatorsPolicy{}
	for _, schedule := range schedules {
		policies := slices.Clone(schedule.Policies)
		for i := range policies {
			change(schedule.Validator, &policies[i].Own)
		}
		if slices.Equal(policies, schedule.Policies) {
			continue
		}
		for _, due := range slices.CompactFunc(policies, func(a, b poolstate.OwnPolicyChange) bool { return a.Own == b.Own }) {
			if shared[due] == nil {
				shared[due] = &mandate.ValidatorsPolicy{From: due.From, Own: due.Own}
				orders = append(orders, mandate.Order{OwnPolicy: shared[due]})
			}
			shared[due].Validators = append(shared[due].Validators, schedule.Validator)
		}
	}
	from := func(order mandate.Order) duty.Epoch { return order.OwnPolicy.From }
	slices.SortStableFunc(orders, func(a, b mandate.Order) int { return cmp.Compare(from(a), from(b)) })
	return orders
}

// mostURLBytes is the room for builders' URLs in a record that is otherwise full. It holds any one policy's.
const mostURLBytes = 8 << 10

// Pack returns what some results of Change say, in the same order, and in few records.
func Pack(orders []mandate.Order) (packed []mandate.Order) {
	var validators, urlBytes int // in the last order
	for _, order := range orders {
		for rest := order.OwnPolicy.Validators; len(rest) > 0; {
			part := *order.OwnPolicy
			if len(packed) == 0 || validators == mandate.MaxItems || urlBytes+len(part.Own.Builders) > mostURLBytes {
				packed, validators, urlBytes = append(packed, mandate.Order{}), 0, 0
			}
			count := min(len(rest), mandate.MaxItems-validators)
			part.Validators, rest = rest[:count], rest[count:]
			validators, urlBytes = validators+count, urlBytes+len(part.Own.Builders)
			last := &packed[len(packed)-1]
			last.OwnPolicies = append(last.OwnPolicies, part)
		}
	}
	return packed
}

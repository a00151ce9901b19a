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
func Change(schedules []Schedule, change func(*manifest.OwnPolicy)) []mandate.Order {
	var orders []mandate.Order
	shared := map[poolstate.OwnPolicyChange]*mandate.ValidatorsPolicy{}
	for _, schedule := range schedules {
		policies := slices.Clone(schedule.Policies)
		for i := range policies {
			change(&policies[i].Own)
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

package coordinator

import (
	"cmp"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// The log lets a delegated key order a validator id only once, and withdraw nothing. So if a member dies before the dealing,
// or no longer fits, another of the validator's tries is ordered with other members: see [manifest.TriesOf].
// Only the leading try is dealt or gets a deposit.

// longestSilence is how long a member gets to come back, unless two epochs are shorter.
// A try spends the delegation, so no restart should cost one.
const longestSilence = 5 * time.Minute

func (p *Pool) leading(validatorID manifest.Digest) *validator {
	return p.State().LeadingTry(validatorID)
}

func (p *Pool) isOutranked(v *validator) bool {
	return cmp.Or(p.leading(v.ValidatorID), v).ValidatorID != v.ValidatorID
}

func (p *Pool) isLacking(validatorID manifest.Digest) bool { return p.leading(validatorID) == nil }

// leadingTries is current for the leading try of each id.
func (p *Pool) leadingTries(validatorIDs []manifest.Digest) (validators []*validator) {
	for _, id := range validatorIDs {
		if v := p.leading(id); v != nil {
			validators = append(validators, v)
		}
	}
	return validators
}

// orderStrandedAnew orders the next try of each key whose members cannot make it. It orders nothing if the delegation or
// the other operators have no room, and the dealing then names the member.
func (c *command) orderStrandedAnew(mandated []manifest.Digest) error {
	patience := min(longestSilence, 2*c.State().EpochLength())
	for end := time.Now().Add(patience); ; clear(c.silent) {
		if orders, err := c.nextTries(mandated); err != nil || len(orders) == 0 {
			return cmp.Or(c.ctx.Err(), err)
		}
		if time.Now().After(end) {
			break
		}
		c.Progress("waiting before a member is given up", 0, 1)
		if !wait.Sleep(c.ctx, patience/16) {
			return c.ctx.Err()
		}
	}
	err := c.sender.Refresh(c.ctx)
	for hasMore := true; hasMore && err == nil; {
		err = c.notingSeats(c.order, func() ([]mandate.Order, error) {
			orders, err := c.nextTries(mandated)
			if hasMore = len(orders) > 1; err != nil || len(orders) == 0 {
				return nil, err
			}
			return orders[:1], c.takeOver(orders[0].Create.Keys) // a delegated key signs one order at a time
		})
	}
	return err
}

// nextTries calls the members of some mandated keys, and returns the orders that the delegation allows for those that are
// undealt, and have a silent or unfit one.
func (c *command) nextTries(mandated []manifest.Digest) ([]mandate.Order, error) {
	d := c.usableDelegation()
	undealt := filter(c.leadingTries(mandated), func(v *validator) bool {
		return v.ByDelegate() && c.mayMake(v) && len(c.unusedTries(v.ValidatorID)) > 0
	})
	if d == nil || len(undealt) == 0 {
		return nil, nil
	}
	book, err := c.folder.Orders()
	if err != nil {
		return nil, err
	}
	var committees [][]cluster.OperatorID
	for _, v := range undealt {
		committees = append(committees, v.Open.Members)
	}
	c.callMembers(committees)
	byNaming := map[bool][]*validator{}
	for _, v := range filter(undealt, c.isBarredToOldPools) {
		named := c.options.request == "" && isNamed(book, v.ValidatorID)
		byNaming[named] = append(byNaming[named], v)
	}
	orders, err := c.linked(func() ([]mandate.Order, error) {
		pool := c.planner().Only(d.Operators)
		pool.Unread = true
		return slices.Concat(pool.Reorder(byNaming[false], false), pool.Reorder(byNaming[true], true)), nil
	})
	for _, order := range orders {
		for i, key := range order.Create.Keys {
			order.Create.Keys[i].ValidatorID = c.unusedTries(key.ValidatorID)[0]
		}
	}
	return filter(orders, func(order mandate.Order) bool {
		_, refusal := c.State().DraftDelegated(time.Now(), d.Key.Ed25519, order)
		return refusal == nil
	}), err
}

// isBarredToOldPools reports whether an honest member of an open try has upgraded, and so makes no key for an earlier
// pool program. v0.3.0 takes tries for different validators: with an earlier copy of the store, it would fund this one too.
func (c *command) isBarredToOldPools(v *validator) bool {
	return len(filter(v.Open.Members, c.versions.IsUpgraded)) > cluster.Tolerated(len(v.Open.Members))
}

func (p *Pool) unusedTries(validatorID manifest.Digest) []manifest.Digest {
	return filter(manifest.TriesOf(validatorID), func(id manifest.Digest) bool { return p.State().Validator(id) == nil })
}

// takeOver gives some tries, before they are ordered, the customers of those that lead so far.
func (c *command) takeOver(tries []mandate.NewKey) error {
	book, err := c.Customers()
	byCustomer := map[string][]manifest.Digest{}
	for _, key := range tries {
		name := book.Latest(c.leading(key.ValidatorID).ValidatorID)
		byCustomer[name] = append(byCustomer[name], key.ValidatorID)
	}
	for name, ids := range byCustomer {
		if err == nil {
			err = c.noteCustomer(name, ids)
		}
	}
	return err
}

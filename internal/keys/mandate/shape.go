package mandate

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

const (
	// MaxItems is the most validators that one mandate or record names.
	MaxItems = 256
	// MaxAdmitted is the most operator records in one mandate.
	MaxAdmitted = 12
	// MaxCancelled is the most mandates in one cancellation. So many fit the record that a guardian key may seal, with
	// the signatures of the largest guardian.
	MaxCancelled = 48
	// MaxUnfinished is the most unfinished moves in an opening, for the same reason. A key whose histories it overrules
	// takes the room of OverruledWeight of them.
	MaxUnfinished   = 256
	OverruledWeight = 8
	// MaxHalted is the most validators that an opening halts. They take up to a quarter of its record.
	MaxHalted = 4096
)

// CheckShape fails unless the order is of exactly one kind, fits a mandate, and has only keys of known schemes.
func (o *Order) CheckShape() error {
	kinds := []bool{
		o.Create != nil, o.Import != nil, len(o.Reshare) > 0, len(o.Stop) > 0,
		len(o.Withdraw) > 0, len(o.GiveUp) > 0, len(o.Free) > 0, len(o.TopUp) > 0,
		o.Policy != nil, o.OwnPolicy != nil, len(o.OwnPolicies) > 0, o.Vouch != nil, len(o.Retire) > 0,
		o.Placement != nil, o.Rule != nil, o.OpenLane != nil,
		len(o.Admit) > 0, o.Guardian != nil, o.Delay != nil, o.WithdrawalAddress != nil, o.Version != nil,
		o.HotKey != nil, len(o.Cancel) > 0, o.Exit != nil, o.Ceremony != nil, o.Delegate != nil, len(o.Revoke) > 0,
	}
	if set := len(slices.DeleteFunc(kinds, func(isSet bool) bool { return !isSet })); set != 1 {
		return fmt.Errorf("a mandate has one order, and this has %d", set)
	}
	return cmp.Or(o.checkLengths(), o.checkSchemes())
}

func (o *Order) checkLengths() error {
	switch {
	case max(len(o.named()), len(o.Moves()), len(o.Withdraw), len(o.GiveUp), len(o.Retire), len(o.OwnPolicies)) > MaxItems,
		len(o.Admit) > MaxAdmitted:
		return fmt.Errorf("a mandate names at most %d validators, or admits %d operators", MaxItems, MaxAdmitted)
	case len(o.Cancel) > MaxCancelled:
		return fmt.Errorf("a cancellation names at most %d mandates", MaxCancelled)
	case o.OpenLane != nil && len(o.OpenLane.Unfinished)+OverruledWeight*len(o.OpenLane.Overruled) > MaxUnfinished:
		return fmt.Errorf("a migration can finish at most %d moves, or overrule the histories of %d keys", MaxUnfinished, MaxUnfinished/OverruledWeight)
	case o.OpenLane != nil && len(o.OpenLane.Halted) > MaxHalted:
		return fmt.Errorf("a migration can halt at most %d keys: bring their members back", MaxHalted)
	case o.Delegate != nil && (len(o.Delegate.Payees) > MaxItems || len(o.Delegate.Operators) > maxDelegatedOperators):
		return fmt.Errorf("a delegation lists at most %d withdrawal addresses, and %d operators", MaxItems, maxDelegatedOperators)
	case len(o.Revoke) > MaxDelegations:
		return fmt.Errorf("a revocation names at most %d keys", MaxDelegations)
	case o.Rule != nil && len(o.Rule.Spares) > MaxItems:
		return fmt.Errorf("an auto-replace policy names at most %d spares", MaxItems)
	case o.Placement != nil && max(len(o.Placement.Corrections), len(o.Placement.Bar), len(o.Placement.Lift)) > MaxItems:
		return fmt.Errorf("a mandate corrects at most %d labels, and bars at most %[1]d operators", MaxItems)
	}
	return nil
}

// Keys returns those of the validators that the order names. A key that is yet to be made is left out.
func (o *Order) Keys() (keys []tbls.PublicKey) {
	for _, named := range o.named() {
		if named.Key.BLS != (tbls.PublicKey{}) {
			keys = append(keys, named.Key.BLS)
		}
	}
	return keys
}

// named returns the validators that the order shows with their keys.
func (o *Order) named() (named []Named) {
	switch {
	case o.Create != nil:
		return nil
	case o.Exit != nil:
		return o.Exit.Validators
	case o.Ceremony != nil:
		return o.Ceremony.Validators
	}
	for _, move := range o.Moves() {
		named = append(named, Named{move.ValidatorID, move.Key})
	}
	for _, policy := range o.ValidatorsPolicies() {
		named = append(named, policy.Validators...)
	}
	for _, topUp := range o.TopUp {
		named = append(named, Named{topUp.ValidatorID, topUp.Key})
	}
	return append(named, o.Free...)
}

func (o *Order) checkSchemes() (err error) {
	var signers []SigningKey
	switch {
	case o.Create != nil:
		return o.Create.Scheme.Check(SchemeBLS)
	case o.Guardian != nil:
		signers = o.Guardian.Keys
	case o.Delegate != nil:
		signers = []SigningKey{o.Delegate.Key}
	case len(o.Revoke) > 0:
		signers = o.Revoke
	case o.HotKey != nil:
		signers = []SigningKey{o.HotKey.Key}
	case o.Exit != nil:
		signers = []SigningKey{o.Exit.HotKey}
	case o.Ceremony != nil:
		signers = []SigningKey{o.Ceremony.HotKey}
	case o.OpenLane != nil:
		signers = []SigningKey{o.OpenLane.HotKey}
	}
	for _, key := range signers {
		err = cmp.Or(err, key.Scheme.Check(SchemeEd25519))
	}
	for _, named := range o.named() {
		if named.Key != (ValidatorKey{}) { // a key that is yet to be made can have a policy
			err = cmp.Or(err, named.Key.Scheme.Check(SchemeBLS))
		}
	}
	return err
}

// Split returns orders that each fit a mandate, and together say what o says. An order that names nothing gives none.
func (o Order) Split() []Order {
	switch {
	case o.Create != nil, o.Import != nil, len(o.Reshare) > 0, len(o.Stop) > 0:
		return chunks(o.Moves(), MaxItems, o.WithMoves)
	case o.OwnPolicy != nil:
		return chunks(o.OwnPolicy.Validators, MaxItems, func(named []Named) Order {
			return Order{OwnPolicy: &ValidatorsPolicy{o.OwnPolicy.From, o.OwnPolicy.Own, named}}
		})
	case o.Exit != nil:
		return chunks(o.Exit.Validators, MaxItems, func(named []Named) Order {
			return Order{Exit: &Exit{named, o.Exit.HotKey, o.Exit.Until}}
		})
	case o.Ceremony != nil:
		return o.Ceremony.split()
	case o.Placement != nil:
		return o.Placement.split()
	case len(o.OwnPolicies) > 0: // whoever packs them must mind their size too
		return []Order{o}
	case o.Policy != nil, o.Vouch != nil, o.Rule != nil, o.OpenLane != nil, o.Guardian != nil, o.Delay != nil,
		o.WithdrawalAddress != nil, o.Version != nil, o.HotKey != nil, o.Delegate != nil:
		return []Order{o}
	}
	return slices.Concat(
		chunks(o.Withdraw, MaxItems, func(validatorIDs []manifest.Digest) Order { return Order{Withdraw: validatorIDs} }),
		chunks(o.GiveUp, MaxItems, func(validatorIDs []manifest.Digest) Order { return Order{GiveUp: validatorIDs} }),
		chunks(o.Free, MaxItems, func(named []Named) Order { return Order{Free: named} }),
		chunks(o.TopUp, MaxItems, func(topUps []TopUp) Order { return Order{TopUp: topUps} }),
		chunks(o.Retire, MaxItems, func(ids []cluster.OperatorID) Order { return Order{Retire: ids} }),
		chunks(o.Admit, MaxAdmitted, func(records []manifest.OperatorRecord) Order { return Order{Admit: records} }),
		chunks(o.Revoke, MaxDelegations, func(keys []SigningKey) Order { return Order{Revoke: keys} }),
		chunks(o.Cancel, MaxCancelled, func(targets []manifest.Digest) Order { return Order{Cancel: targets} }),
	)
}

func (c *PlacementChange) split() (orders []Order) {
	if c.Hard != nil {
		orders = append(orders, Order{Placement: &PlacementChange{Hard: c.Hard}})
	}
	return slices.Concat(
		orders,
		chunks(c.Corrections, MaxItems, func(some []LabelCorrection) Order {
			return Order{Placement: &PlacementChange{Corrections: some}}
		}),
		chunks(c.Lift, MaxItems, func(ids []cluster.OperatorID) Order {
			return Order{Placement: &PlacementChange{Lift: ids}}
		}),
		chunks(c.Bar, MaxItems, func(ids []cluster.OperatorID) Order {
			return Order{Placement: &PlacementChange{Bar: ids}}
		}),
	)
}

func chunks[T any](items []T, size int, order func([]T) Order) (orders []Order) {
	for chunk := range slices.Chunk(items, size) {
		orders = append(orders, order(chunk))
	}
	return orders
}

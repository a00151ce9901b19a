package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/mandatefile"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/calls"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// Delegate has the guardian delegate to a key of this folder's, and returns that key. A delegation that the folder has
// already is replaced, and any further one revoked.
// With no payees it takes the pool's first address, and with no operators all that are admitted.
func (p *Pool) Delegate(ctx context.Context, terms mandate.Delegation) (key manifest.Key, _ error) {
	c, err := p.begin(ctx, forNewSeats)
	if err != nil {
		return key, err
	}
	if len(terms.Payees) == 0 {
		terms.Payees = []mandate.Payee{{Withdrawal: p.Definition().Withdrawal}}
	}
	unfinished := p.folder.UnfinishedDelegation()
	newKey := sync.OnceValues(p.folder.MakeDelegatedKey)
	err = c.orderForGood(func() (orders []mandate.Order, err error) {
		// Each plan chooses the key, since a killed run's delegation may land between two plans.
		if own := p.OwnDelegation(); own != nil {
			key = own.Key.Ed25519
		} else if key, err = newKey(); err != nil {
			return nil, err
		}
		terms := terms
		if len(terms.Operators) == 0 {
			terms.Operators = filter(slices.Collect(maps.Keys(p.State().Operators)), p.State().Admitted)
		}
		terms.Operators = slices.Compact(slices.Sorted(slices.Values(terms.Operators)))
		if terms.Key = mandate.Ed25519(key); !p.isRepeat(terms, unfinished) {
			orders, err = append(orders, mandate.Order{Delegate: &terms}), p.folder.NoteUnfinishedDelegation(terms.Until)
		}
		isSurplus := func(other mandate.SigningKey) bool {
			return other.Ed25519 != key && p.folder.HasDelegatedKey(other.Ed25519) &&
				p.State().Delegation(other.Ed25519).CheckTime(time.Now()) == nil
		}
		if surplus := filter(p.State().DelegatedKeys(), isSurplus); len(surplus) > 0 {
			orders = append(orders, mandate.Order{Revoke: surplus})
		}
		return orders, err
	})
	if err == nil || IsHandedOn(err) {
		err = cmp.Or(p.folder.FinishDelegation(), err)
	}
	if err == nil && p.State().Delegation(key) == nil {
		err = poolstate.ErrNoDelegation
	}
	return key, asLastExport(err)
}

// isRepeat reports whether the key's delegation has these terms, and is too young for its owner to mean a renewal.
// A repeat must not count from zero, since a service may have used the key between the two runs.
func (p *Pool) isRepeat(terms mandate.Delegation, unfinished mandate.Moment) bool {
	d := p.State().Delegation(terms.Key.Ed25519)
	if d == nil || d.CheckTime(time.Now()) != nil || d.Until > terms.Until || p.options.Renew && (d.Created > 0 || d.Exited > 0) {
		return false
	}
	age := terms.Until.Time().Sub(d.Until.Time())
	isRecent, isInFirstHalf := age <= time.Hour, age <= time.Until(d.Until.Time())
	terms.Until = d.Until
	return reflect.DeepEqual(terms, d.Delegation) && (isRecent && isInFirstHalf || d.Until == unfinished && (isRecent || isInFirstHalf))
}

// Revoke ends the delegations of these keys for good, or of all if none is given, and returns the keys.
// It takes no hot key. A key that has no delegation yet can then get none.
func (p *Pool) Revoke(ctx context.Context, keys []manifest.Key) ([]manifest.Key, error) {
	c := p.newCommand(ctx)
	if err := c.read(); err != nil {
		return nil, err
	}
	areNamed := len(keys) > 0
	if !areNamed { // an earlier run's revocation may not be final yet
		for _, key := range slices.Concat(p.State().DelegatedKeys(), p.FinalState().DelegatedKeys()) {
			if !slices.Contains(keys, key.Ed25519) {
				keys = append(keys, key.Ed25519)
			}
		}
	}
	err := c.order(func() ([]mandate.Order, error) {
		var order mandate.Order
		for _, key := range slices.DeleteFunc(slices.Clone(keys), p.State().Revoked) {
			order.Revoke = append(order.Revoke, mandate.Ed25519(key))
		}
		return []mandate.Order{order}, nil
	})
	if unsigned, isUnsigned := errors.AsType[*UnsignedError](err); isUnsigned {
		unsigned.File.RevokesSome, unsigned.File.RevokesAll = areNamed, !areNamed
	}
	if err != nil {
		return nil, err
	}
	if err := c.awaitRevoked(keys); err != nil || areNamed {
		return keys, err
	}
	return keys, p.checkAllRevoked()
}

// checkAllRevoked follows a revocation of all keys. Its mandate names those of its draft's time, and a later one stays.
func (p *Pool) checkAllRevoked() error {
	if left := p.KeysStillDelegated(); len(left) > 0 {
		return fmt.Errorf("THE KEY %v STILL HAS ITS DELEGATION, since the revocation does not name it. "+
			"To end all delegations, run `splitkey pool revoke --all` again", left[0])
	}
	return nil
}

// KeysStillDelegated returns the keys whose delegations are in force.
func (p *Pool) KeysStillDelegated() (keys []manifest.Key) {
	for _, d := range p.State().Delegations {
		if d.CheckTime(time.Now()) == nil {
			keys = append(keys, d.Key.Ed25519)
		}
	}
	return keys
}

func (c *command) awaitRevoked(keys []manifest.Key) error {
	return c.awaitFinal(func(s *poolstate.State) bool { return len(filter(keys, s.Revoked)) == len(keys) })
}

// awaitFinal waits until something that holds at the head is final. An earlier run may have sent its record.
func (c *command) awaitFinal(holds func(*poolstate.State) bool) error {
	if err := c.settle(); err != nil {
		return err
	}
	err := c.sender.Until(c.ctx, func() (step string, done, total int) {
		if holds(c.FinalState()) || !holds(c.State()) {
			done = 1
		}
		return c.sender.FinalityStep(), done, 1
	})
	if err == nil && !holds(c.FinalState()) {
		return errReorg
	}
	return err
}

// Delegations lists those of the log as it was last read, expired ones too.
func (p *Pool) Delegations() []report.Delegation {
	all := []report.Delegation{}
	for _, d := range p.State().Delegations {
		shown := report.Delegation{
			Key: d.Key.Ed25519, Here: p.folder.HasDelegatedKey(d.Key.Ed25519), Until: d.Until.Time().UTC(),
			Operators: d.Operators, LeastSize: int(d.LeastSize), Validators: d.Validators, Created: d.Created,
			Exits: d.Exits, Exited: d.Exited, ExitsAny: d.ExitsAny,
		}
		for _, payee := range d.Payees {
			shown.Payees = append(shown.Payees, report.Payee(payee))
		}
		all = append(all, shown)
	}
	return all
}

// OwnDelegation returns the newest delegation whose key this folder has, or nil. It may have expired.
func (p *Pool) OwnDelegation() *poolstate.Delegated {
	for _, d := range slices.Backward(p.State().Delegations) {
		if p.folder.HasDelegatedKey(d.Key.Ed25519) {
			return &d
		}
	}
	return nil
}

// usableDelegation is OwnDelegation, unless the command's orders are to be the guardian's.
func (p *Pool) usableDelegation() *poolstate.Delegated {
	if len(p.guardians) > 0 || p.ForGuardian {
		return nil
	}
	return p.OwnDelegation()
}

// draft returns the mandates for some orders, or nil for none. With no guardian key at hand, the folder's delegated key
// signs a creation or an exit. What its delegation does not allow becomes a draft for the guardian.
func (p *Pool) draft(orders ...mandate.Order) (*mandatefile.File, error) {
	d := p.usableDelegation()
	if d == nil || len(orders) != 1 || orders[0].Create == nil && orders[0].Exit == nil {
		return p.draftForGuardian(orders...)
	}
	file, err := p.draftDelegated(d.Key.Ed25519, orders[0])
	if !errors.Is(err, poolstate.ErrNotDelegated) {
		return file, err
	}
	_, unsigned := p.draftForGuardian(orders...)
	return nil, fmt.Errorf("%w; %w", err, unsigned)
}

func (p *Pool) draftDelegated(public manifest.Key, order mandate.Order) (*mandatefile.File, error) {
	drafts, err := p.State().DraftDelegated(time.Now(), public, order)
	if err != nil || len(drafts) == 0 {
		return nil, err
	}
	key, err := p.folder.DelegatedKey(public)
	if err == nil && order.Create != nil {
		err = p.noteOrdered(order.Create)
	}
	if err != nil {
		return nil, err
	}
	mandate.SignAll(drafts, key)
	return &mandatefile.File{Mandates: drafts}, nil
}

// logExits puts a delegated key's order to exit some validators into the log, as far as that lacks it. It waits until
// the members have it as final.
func (c *command) logExits(key manifest.Key, validators []*validator) error {
	unlogged := func(s *poolstate.State) []*validator {
		return filter(validators, func(v *validator) bool {
			logged := s.Validator(v.ValidatorID)
			return logged == nil || logged.ExitedBy != key
		})
	}
	if err := c.CheckCurrent(); err != nil && len(unlogged(c.FinalState())) > 0 {
		return err
	}
	err := c.order(func() ([]mandate.Order, error) { return []mandate.Order{c.exitOrder(unlogged(c.State()))}, nil })
	if err == nil {
		err = c.awaitFinal(func(s *poolstate.State) bool { return len(unlogged(s)) == 0 })
	}
	if err != nil {
		return err
	}
	var members []cluster.OperatorID
	for _, v := range validators {
		members = cluster.Union(members, v.Members())
	}
	clear(c.silent)
	c.ask(func(conns *calls.Conns) {
		calls.AwaitReadings(c.ctx, conns, members, 0, c.FinalState().Records, 0, c.slotLength())
	})
	return nil
}

// WorkOf returns the validators that a delegated key has created, and those whose exits it has ordered.
// It goes by the log's records, since the state names only the last key that has ordered each exit.
func (p *Pool) WorkOf(key manifest.Key) (created, exited []tbls.PublicKey, _ error) {
	isExited := map[manifest.Digest]bool{}
	for event, err := range p.Events() {
		if err != nil {
			return nil, nil, err
		}
		if event.Void != nil || event.Entry.Mandate == nil || event.Entry.Mandate.Exit == nil {
			continue
		}
		for _, named := range event.Entry.Mandate.Exit.Validators {
			if v := event.After.Validator(named.ValidatorID); v != nil && v.ExitedBy == key {
				isExited[named.ValidatorID] = true
			}
		}
	}
	for v := range p.State().Like(func(v *validator) bool { return v.Newest() != nil }) {
		if v.CreatedBy == key {
			created = append(created, v.PublicKey)
		}
		if isExited[v.ValidatorID] {
			exited = append(exited, v.PublicKey)
		}
	}
	return created, exited, nil
}

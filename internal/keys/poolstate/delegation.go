package poolstate

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// Delegated is a delegation that the log has, with what has been done under it. It may have expired.
type Delegated struct {
	mandate.Delegation `codec:"1,delegation"` // its terms

	// Last is what the key's next creation names as its previous mandate. Each delegation has a chain of its own, so
	// that no delegated key can make the guardian's drafts stale.
	Last    manifest.Digest `codec:"2,last_mandate"` // at first the SHA-256 of its own mandate's digest
	Created uint32          `codec:"3,created"`      // how many validators it has ordered; a withdrawn creation still counts
	Exited  uint32          `codec:"4,exited"`       // of how many it has ordered exits
}

// Delegation returns the delegation of a key, or nil.
func (t *Terms) Delegation(key manifest.Key) *Delegated {
	if at := slices.IndexFunc(t.Delegations, func(d Delegated) bool { return d.Key.Ed25519 == key }); at >= 0 {
		return &t.Delegations[at]
	}
	return nil
}

// DelegationOf returns the delegation whose key is named as a mandate's only signer, or nil. It verifies nothing.
func (t *Terms) DelegationOf(m *mandate.Mandate) *Delegated {
	if len(m.Signatures) != 1 {
		return nil
	}
	return t.Delegation(m.Signatures[0].Key.Ed25519)
}

// Revoked reports whether a key can never have a delegation again.
func (s *State) Revoked(key manifest.Key) bool { return s.revoked.has(manifest.Digest(key)) }

// CheckTime fails once the delegation has expired.
func (d *Delegated) CheckTime(now time.Time) error {
	if until := d.Until.Time(); now.After(until) {
		return fmt.Errorf("%w: it expired at %s", ErrNotDelegated, until.UTC().Format(time.RFC3339))
	}
	return nil
}

func (d *Delegated) signer() manifest.Guardian {
	return manifest.Guardian{Threshold: 1, Keys: []manifest.Key{d.Key.Ed25519}}
}

// delegate takes no delay, since the guardian could give each order that it allows at once. A delegation to a revoked
// key takes its place in the chain, and does nothing else: a thief can hold one back until after the revocation.
func (s *State) delegate(terms *mandate.Delegation) error {
	if err := s.checkDelegation(terms); err != nil || s.Revoked(terms.Key.Ed25519) {
		return err
	}
	s.endDelegations(func(d Delegated) bool { return d.Key == terms.Key || d.Until < s.Time })
	if len(s.Delegations) >= mandate.MaxDelegations {
		return fmt.Errorf("%d keys have a delegation already: revoke one", mandate.MaxDelegations)
	}
	s.Delegations = append(slices.Clip(s.Delegations), Delegated{Delegation: *terms, Last: sha256.Sum256(s.LastMandate[:])})
	return nil
}

func (s *State) checkDelegation(terms *mandate.Delegation) error {
	switch key := terms.Key.Ed25519; {
	case key == manifest.Key{}, key == s.HotKey.Key, slices.Contains(s.Guardian.Keys, key):
		return errors.New("a delegated key must differ from the hot key, and from the guardian's")
	case !terms.Until.Time().After(s.Time.Time()):
		return fmt.Errorf("%w: the delegation has expired already", ErrUntimely)
	}
	for _, payee := range terms.Payees {
		if !slices.Contains(s.WithdrawalAddresses(), payee.Withdrawal) {
			return fmt.Errorf("%v is not among the pool's withdrawal addresses: "+
				"add it with `splitkey pool withdrawal-address`, and let the delay pass", payee.Withdrawal)
		}
		if first, _ := terms.Payee(payee.Withdrawal); first != payee {
			return fmt.Errorf("the withdrawal address %v is listed with two fee recipients", payee.Withdrawal)
		}
	}
	return checkKnown(s.Operators, terms.Operators)
}

// revoke is for good, even under a later guardian. It also remembers keys that have no delegation yet.
func (s *State) revoke(keys []mandate.SigningKey) {
	for _, key := range keys {
		s.revoked = s.revoked.with(manifest.Digest(key.Ed25519), struct{}{})
	}
	s.endDelegations(func(d Delegated) bool { return s.Revoked(d.Key.Ed25519) })
}

// DelegatedKeys returns the key of each delegation.
func (t *Terms) DelegatedKeys() (keys []mandate.SigningKey) {
	for _, d := range t.Delegations {
		keys = append(keys, d.Key)
	}
	return keys
}

// endDelegations also closes the creations that those have open, so that the hot key alone cannot carry them out.
func (s *State) endDelegations(ends func(Delegated) bool) {
	if !slices.ContainsFunc(s.Delegations, ends) {
		return
	}
	s.Delegations = slices.DeleteFunc(slices.Clone(s.Delegations), ends)
	for v := range s.Like(func(v *Validator) bool { return v.ByDelegate() && v.Newest() == nil }) {
		if s.Delegation(v.CreatedBy) == nil {
			s.closeMove(v)
		}
	}
}

// applyDelegated applies a mandate of a delegated key, whose signature the caller has checked.
func (s *State) applyDelegated(key manifest.Key, m *mandate.Mandate) error {
	s.Delegations = slices.Clone(s.Delegations)
	d := s.Delegation(key)
	if err := d.CheckTime(s.Time.Time()); err != nil {
		return err
	}
	switch {
	case m.Create != nil:
		return s.createUnder(d, m)
	case m.Exit != nil:
		return s.exitUnder(d, m.Exit)
	}
	return fmt.Errorf("%w: a delegated key only creates and exits validators", ErrNotDelegated)
}

func (s *State) createUnder(d *Delegated, m *mandate.Mandate) error {
	if m.Previous != d.Last {
		return ErrStale
	}
	if err := d.CheckCreation(m.Create.Credentials.Address(), m.Create.Own, len(m.Create.Keys)); err != nil {
		return err
	}
	for _, key := range m.Create.Keys {
		// Otherwise it could give a key that the guardian has ordered another address, or other members.
		if s.Validator(key.ValidatorID) != nil {
			return fmt.Errorf("%w: the log has this validator id already", ErrNotDelegated)
		}
		if err := s.checkDelegatedCommittee(d, key.Members); err != nil {
			return fmt.Errorf("%w: %w", ErrNotDelegated, err)
		}
	}
	d.Last, d.Created = m.Digest(), d.Created+uint32(len(m.Create.Keys))
	return s.openCreations(&m.Order, d.Last, d.Key.Ed25519)
}

// CheckCreation fails unless the delegation allows so many more validators, with this address and policy of their own.
func (d *Delegated) CheckCreation(withdrawal duty.Address, own manifest.OwnPolicy, count int) error {
	payee, listed := d.Payee(withdrawal)
	switch left := d.Validators - d.Created; {
	case !listed:
		return fmt.Errorf("%w: it does not list the withdrawal address %v", ErrNotDelegated, withdrawal)
	case own != manifest.OwnPolicy{FeeRecipient: payee.FeeRecipient, Graffiti: own.Graffiti}:
		return fmt.Errorf("%w: it fixes the fee recipient of each withdrawal address, and how blocks are built", ErrNotDelegated)
	case int64(count) > int64(left):
		return fmt.Errorf("%w: it has %d of its %d new validators left, and this takes %d", ErrNotDelegated, left, d.Validators, count)
	}
	return nil
}

// checkDelegatedCommittee enforces the hard labels, since no guardian reads this committee.
func (t *Terms) checkDelegatedCommittee(d *Delegated, members []cluster.OperatorID) error {
	if _, err := t.Operators.Committee(members); err != nil {
		return err
	}
	if len(members) < int(d.LeastSize) {
		return fmt.Errorf("a new committee must have at least %d members", d.LeastSize)
	}
	return forEach(members, func(id cluster.OperatorID) error {
		if !slices.Contains(d.Operators, id) {
			return fmt.Errorf("it does not list the operator %s", t.Operators[id].Name)
		}
		return t.checkLabelsOf(id, members)
	})
}

// exitUnder counts each validator once, since one signed exit is as good as many.
func (s *State) exitUnder(d *Delegated, exit *mandate.Exit) error {
	if err := s.checkExitTerms(exit, s.Time.Time()); err != nil {
		return err
	}
	return forEach(exit.Validators, func(named mandate.Named) error {
		v, err := s.named(named.ValidatorID, named.Key)
		if err != nil {
			return err
		}
		if err := d.CheckCovers(v); err != nil || v.ExitedBy == d.Key.Ed25519 {
			return err
		}
		if d.Exited >= d.Exits {
			return fmt.Errorf("%w: it allows only %d exits in all", ErrNotDelegated, d.Exits)
		}
		d.Exited++
		s.edit(v).ExitedBy = d.Key.Ed25519
		return nil
	})
}

// CheckCovers fails unless a validator is among those that the delegated key may exit.
func (d *Delegated) CheckCovers(v *Validator) error {
	_, listed := d.Payee(v.Credentials.Address())
	if covered := d.ExitsAny || listed && !v.Imported(); !covered || d.Exits == 0 || v.Newest() == nil {
		return fmt.Errorf("%w: it does not cover the exit of validator %v", ErrNotDelegated, v.PublicKey)
	}
	return nil
}

// DraftDelegated is Draft for the orders that a delegated key is to sign.
func (s *State) DraftDelegated(now time.Time, key manifest.Key, orders ...mandate.Order) (drafts []mandate.Mandate, _ error) {
	trial, err := s.trialAt(now)
	if err != nil {
		return nil, err
	}
	if s.Delegation(key) == nil {
		return nil, ErrNoDelegation
	}
	for _, order := range orders {
		for _, part := range order.Split() {
			draft := mandate.Mandate{Pool: s.Pool, Order: part}
			if draft.IsChained() {
				draft.Previous = trial.Delegation(key).Last
			}
			if err := draft.CheckShape(); err != nil {
				return nil, err
			}
			if err := trial.applyDelegated(key, &draft); err != nil {
				return nil, err
			}
			drafts = append(drafts, draft)
		}
	}
	return drafts, nil
}

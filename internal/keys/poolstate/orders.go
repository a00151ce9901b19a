package poolstate

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// Each method here changes a state that no reader has yet, and that is thrown away after an error. Its maps and slices
// are shared with earlier states, so a method copies those before it changes them.

func (s *State) applyMandate(m *mandate.Mandate) error {
	if err := m.Verify(s.Pool, s.signersOf(m)); err != nil {
		return fmt.Errorf("%w: %w", ErrNotMandated, err)
	}
	switch d := s.DelegationOf(m); {
	case d != nil:
		return s.applyDelegated(d.Key.Ed25519, m)
	case m.Exit != nil:
		return errors.New("an exit takes no record")
	case m.IsChained() && m.Previous != s.LastMandate:
		return ErrStale
	}
	return s.carryOut(m)
}

// carryOut applies a mandate whose signatures and place in the chain the caller has checked.
func (s *State) carryOut(m *mandate.Mandate) error {
	if m.IsChained() {
		s.LastMandate = m.Digest()
	}
	switch {
	case m.OpenLane != nil:
		return s.openLane(m.OpenLane)
	case !s.Opened:
		return ErrLaneClosed
	case m.HotKey != nil:
		return s.setHotKey(HotKey{m.HotKey.Number, m.HotKey.Key.Ed25519})
	case len(m.Cancel) > 0:
		s.cancel(m.Cancel)
		return nil
	case len(m.Revoke) > 0:
		s.revoke(m.Revoke)
		return nil
	case m.Delegate != nil:
		return s.delegate(m.Delegate)
	case m.Create != nil:
		return s.openCreations(&m.Order, s.LastMandate, manifest.Key{})
	case m.Import != nil:
		return s.openImports(m.Import)
	case len(m.Reshare) > 0:
		return forEach(m.Reshare, s.openResharing)
	case len(m.Stop) > 0:
		return forEach(m.Stop, s.openStop)
	case len(m.Withdraw) > 0:
		return forEach(m.Withdraw, s.withdraw)
	case len(m.GiveUp) > 0:
		return forEach(m.GiveUp, s.giveUp)
	case len(m.Free) > 0:
		return forEach(m.Free, s.free)
	case len(m.TopUp) > 0:
		return forEach(m.TopUp, s.allowTopUp)
	case m.Policy != nil:
		return s.setPolicy(*m.Policy)
	case m.OwnPolicy != nil:
		return s.setOwnPolicy(m.OwnPolicy)
	case len(m.OwnPolicies) > 0:
		return forEach(m.OwnPolicies, func(change mandate.ValidatorsPolicy) error { return s.setOwnPolicy(&change) })
	case m.Vouch != nil:
		return s.vouch(m.Vouch)
	case len(m.Retire) > 0:
		return s.retire(m.Retire)
	case m.Placement != nil:
		return s.changePlacement(m.Placement)
	case m.Rule != nil:
		return s.setRule(m.Rule)
	case m.Delay != nil && *m.Delay >= s.Delay:
		return s.applyDelayed(&m.Order)
	}
	return s.beginWait(m)
}

// setHotKey bounds the number by the block's time, so that no thief can take one that could never be topped. The next
// number is always allowed, since a record from before genesis has no time.
func (s *State) setHotKey(key HotKey) error {
	// Equal numbers are ordered by their keys, so that the order of two such records does not matter.
	if cmp.Or(cmp.Compare(key.Number, s.HotKey.Number), slices.Compare(key.Key[:], s.HotKey.Key[:])) <= 0 {
		return ErrOldHotKey
	}
	if key.Number > max(s.Time, s.HotKey.Number+1) {
		return fmt.Errorf("%w: the hot key's number lies ahead, so check the clock", ErrUntimely)
	}
	s.HotKey = key
	s.revoke(s.DelegatedKeys()) // they lie beside the old hot key, so its thief has them too
	return s.Guardian.Check(key.Key)
}

// NewHotKey returns the order for a hot key. Its number lies a little in the past, since a block's time is the start
// of its slot, and clocks differ.
func (s *State) NewHotKey(key manifest.Key, now time.Time) mandate.Order {
	number := max(s.blockTime(now.Add(-MaxLead)), s.HotKey.Number+1)
	return mandate.Order{HotKey: &mandate.HotKey{Number: number, Key: mandate.Ed25519(key)}}
}

func (s *State) vouch(vouch *mandate.Vouch) error {
	if vouch.Epoch > s.epochAt(s.Time) {
		return fmt.Errorf("%w: the vouch names epoch %d, which has not begun", ErrUntimely, vouch.Epoch)
	}
	s.Vouched = max(s.Vouched, vouch.Epoch)
	return nil
}

// WithAdmitted returns the terms after some operators are admitted, for the first time or again.
func (t Terms) WithAdmitted(definition *manifest.PoolDefinition, records []manifest.OperatorRecord) (Terms, error) {
	t.Operators, t.Retired = copied(t.Operators), copied(t.Retired)
	for _, record := range records {
		if err := cmp.Or(definition.CheckRecord(record), t.Operators.CheckFree(record)); err != nil {
			return t, err
		}
		earlier, known := t.Operators[record.ID]
		if !known {
			t.Latecomers = append(slices.Clip(t.Latecomers), record.ID)
		}
		if !known || record.Sequence > earlier.Sequence {
			t.Operators[record.ID] = record
		}
		delete(t.Retired, record.ID)
	}
	return t, nil
}

func (s *State) retire(ids []cluster.OperatorID) error {
	s.Retired = copied(s.Retired)
	for _, id := range ids {
		s.Retired[id] = true
	}
	s.closeMovesTo(ids)
	return checkKnown(s.Operators, ids)
}

func checkKnown(operators manifest.Roster, ids []cluster.OperatorID) error {
	for _, id := range ids {
		if _, known := operators[id]; !known {
			return fmt.Errorf("the pool has not admitted operator %d", id)
		}
	}
	return nil
}

// copied is maps.Clone, and never returns nil.
func copied[M ~map[K]V, K comparable, V any](original M) M {
	fresh := make(M, len(original))
	maps.Copy(fresh, original)
	return fresh
}

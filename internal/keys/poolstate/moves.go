package poolstate

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// This file opens and closes moves. switch.go carries them out.

// edit replaces a validator by a copy that the caller may change. The slices in the copy are still shared.
func (s *State) edit(old *Validator) *Validator {
	edited := *old
	s.validators = s.validators.with(old.Position, &edited)
	return &edited
}

// named returns the validator that has both this validator id and this key.
func (s *State) named(validatorID manifest.Digest, key mandate.ValidatorKey) (*Validator, error) {
	v := s.Validator(validatorID)
	if v == nil || mandate.BLS(v.PublicKey) != key {
		return nil, fmt.Errorf("%v is no validator of this pool", key)
	}
	return v, nil
}

func (s *State) editNamed(validatorID manifest.Digest, key mandate.ValidatorKey) (*Validator, error) {
	v, err := s.named(validatorID, key)
	if err != nil {
		return nil, err
	}
	return s.edit(v), nil
}

// editOrAdd is editNamed for an order that may bring a new validator id, which then gets this policy.
func (s *State) editOrAdd(move mandate.Move, own manifest.OwnPolicy) (*Validator, error) {
	if s.Validator(move.ValidatorID) != nil {
		return s.editNamed(move.ValidatorID, move.Key)
	}
	v := &Validator{ValidatorID: move.ValidatorID, Position: s.ValidatorIDs, PublicKey: move.Key.BLS, OwnPolicies: ownFromTheStart(own)}
	v.Network = s.Definition.Network.GenesisValidatorsRoot
	v.Pool = s.Pool
	s.ValidatorIDs++
	s.validators = s.validators.adding(v)
	return v, nil
}

// editImported is editOrAdd for the move of an imported key.
func (s *State) editImported(move mandate.Move, own manifest.OwnPolicy) (*Validator, error) {
	if move.Key.BLS == (tbls.PublicKey{}) {
		return nil, errors.New("an imported validator needs its key")
	}
	if err := manifest.CheckValidatorID(move.ValidatorID, move.Key.BLS, true); err != nil {
		return nil, fmt.Errorf("validator %v is no imported key: %w", move.Key, err)
	}
	return s.editOrAdd(move, own)
}

// openCreations takes the digest of the mandate, and the delegated key that has signed it, or zero.
func (s *State) openCreations(order *mandate.Order, digest manifest.Digest, by manifest.Key) error {
	terms := order.Create
	if err := cmp.Or(s.CheckDeposit(s.Definition, terms.Credentials, terms.Gwei), s.checkOwnPolicy(terms.Own)); err != nil {
		return err
	}
	return forEach(order.Moves(), func(move mandate.Move) error {
		if err := manifest.CheckValidatorID(move.ValidatorID, tbls.PublicKey{}, false); err != nil {
			return err
		}
		// A validator id that has a switch has a key, so editOrAdd refuses it: no validator id is made twice.
		v, err := s.editOrAdd(move, terms.Own)
		if err != nil {
			return errors.New("the log has a key for this validator id already")
		}
		v.Credentials = terms.Credentials
		v.Gwei = terms.Gwei
		v.OwnPolicies = ownFromTheStart(terms.Own)
		if err := s.open(v, Create, move); err != nil {
			return err
		}
		v.Open.Mandate, v.CreatedBy = digest, by
		return nil
	})
}

func (s *State) openImports(order *mandate.Import) error {
	if err := s.checkOwnPolicy(order.Own); err != nil {
		return err
	}
	return forEach(order.Moves, func(move mandate.Move) error {
		v, err := s.editImported(move, order.Own)
		if err != nil {
			return err
		}
		return s.open(v, Import, move)
	})
}

func (s *State) openResharing(move mandate.Move) error {
	v, err := s.editNamed(move.ValidatorID, move.Key)
	if err != nil {
		return err
	}
	if v.Newest() == nil {
		return fmt.Errorf("validator %v has no shares yet, so it cannot be reshared", v.PublicKey)
	}
	return s.open(v, Reshare, move)
}

// openStop also takes a key that the pool never had. Once that stop is final, no import of the key can count here, so
// its owner may release a claim that it has not used.
func (s *State) openStop(move mandate.Move) error {
	v, err := s.editImported(move, manifest.OwnPolicy{})
	switch {
	case err != nil:
		return err
	case len(move.Members) > 0:
		return errors.New("a stop has no members")
	case v.HasLeft() || v.Halted:
		return v.checkStays()
	}
	v.Open = &OpenMove{Mandate: s.LastMandate, Kind: Stop, Generation: move.Generation}
	return v.checkIsNext(move.Generation)
}

// open makes a move the validator's open one, in place of any other.
func (s *State) open(v *Validator, kind Kind, move mandate.Move) error {
	_, err := s.Operators.Committee(move.Members)
	if err := cmp.Or(err, v.checkStays(), v.checkIsNext(move.Generation), s.checkNewcomers(v, move)); err != nil {
		return err
	}
	// The key's seats count again from here on, and its members may have been retired for having none.
	if v.GivenUp && slices.ContainsFunc(v.Members(), func(id cluster.OperatorID) bool { return s.Retired[id] }) {
		return fmt.Errorf("validator %v was given up, and one of its members is retired", v.PublicKey)
	}
	v.Open = &OpenMove{Mandate: s.LastMandate, Kind: kind, Generation: move.Generation, Members: move.Members}
	v.GivenUp = false
	return nil
}

func (v *Validator) checkIsNext(generation uint32) error {
	switch next := v.NextGeneration(); {
	case generation < next:
		return fmt.Errorf("a switch has begun generation %d of validator %v: %w", generation, v.PublicKey, ErrStale)
	case generation > next:
		return fmt.Errorf("validator %v has %d generations, so generation %d cannot be dealt", v.PublicKey, next, generation)
	}
	return nil
}

// checkNewcomers lets a retired or barred operator keep a seat, but gain none.
func (s *State) checkNewcomers(v *Validator, move mandate.Move) error {
	for _, id := range without(move.Members, v.Members()...) {
		if s.Retired[id] {
			return fmt.Errorf("%s is retired, and gets no new seat until it is admitted again", s.Operators[id].Name)
		}
		if s.Placement.Barred(id) {
			return fmt.Errorf("%s is barred, and gets no new seat until `splitkey pool bar --lift`", s.Operators[id].Name)
		}
	}
	return nil
}

func (s *State) withdraw(validatorID manifest.Digest) error {
	v := s.Validator(validatorID)
	if v == nil || v.Open == nil {
		return ErrNoOpenMove
	}
	s.closeMove(v)
	return nil
}

// closeMovesTo closes each move that would give one of some operators a share of a validator in which it has no seat.
// Otherwise the hot key alone could give a retired operator a seat.
func (s *State) closeMovesTo(ids []cluster.OperatorID) {
	for v := range s.Validators() {
		if v.Open == nil {
			continue
		}
		newcomers := without(v.Open.Members, v.Members()...)
		if len(without(newcomers, ids...)) < len(newcomers) {
			s.closeMove(v)
		}
	}
}

// closeMove closes a validator's open move. A validator that has no generation leaves the log with it.
func (s *State) closeMove(v *Validator) {
	if v.Newest() == nil {
		s.validators = s.validators.without(v)
		return
	}
	s.edit(v).Open = nil
}

func (s *State) giveUp(validatorID manifest.Digest) error {
	v := s.Validator(validatorID)
	if v == nil || v.Imported() || len(v.Generations) != 1 || v.Open != nil {
		return errors.New("only a generated key that was never reshared can be given up")
	}
	s.edit(v).GivenUp = true
	return nil
}

// free ends a validator's seats in the log. Each member goes on signing, exits too, until its own beacon nodes have
// finalised the validator's withdrawal. So the order alone erases no share.
func (s *State) free(named mandate.Named) error {
	v, err := s.editNamed(named.ValidatorID, named.Key)
	if err != nil {
		return err
	}
	if v.Newest() == nil || v.HasLeft() {
		return errors.New("only a validator that has seats can be freed")
	}
	v.Freed = true
	v.Open = nil
	return nil
}

func forEach[T any](items []T, apply func(T) error) error {
	for _, item := range items {
		if err := apply(item); err != nil {
			return err
		}
	}
	return nil
}

package poollog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
)

// MaxImportWatermarks bounds how often the doppelganger check of one imported sharing can begin anew.
const MaxImportWatermarks = 32

// edit replaces a validator by a copy that the caller may change. The slices in the copy are still shared.
func (s *State) edit(validatorID manifest.Digest, key tbls.PublicKey) (*Validator, error) {
	old := s.Validators[validatorID]
	if old == nil || old.PublicKey != key {
		return nil, fmt.Errorf("%v is no validator of this pool", key)
	}
	edited := *old
	s.Validators[validatorID] = &edited
	return &edited, nil
}

// editOrAdd is edit for an order that may bring a new validator id. It reports whether the validator id is new.
func (s *State) editOrAdd(move Move) (_ *Validator, added bool, _ error) {
	if s.Validators[move.ValidatorID] != nil {
		v, err := s.edit(move.ValidatorID, move.PublicKey)
		return v, false, err
	}
	v := &Validator{ValidatorID: move.ValidatorID, Position: s.ValidatorIDs, PublicKey: move.PublicKey}
	v.Network = s.Definition.Network.GenesisValidatorsRoot
	v.Pool = s.Pool
	s.ValidatorIDs++
	s.Validators[move.ValidatorID] = v
	return v, true, nil
}

func ownFromTheStart(own manifest.OwnPolicy) []poolstate.OwnPolicyChange {
	if own == (manifest.OwnPolicy{}) {
		return nil
	}
	return []poolstate.OwnPolicyChange{{Own: own}}
}

func (s *State) openCreations(order *Create) error {
	err := cmp.Or(s.CheckDeposit(s.Definition, order.Credentials, order.Gwei), s.checkOwnPolicy(order.Own))
	if err != nil {
		return err
	}
	return forEach(order.Moves, func(move Move) error {
		if err := manifest.CheckValidatorID(move.ValidatorID, move.PublicKey, false); err != nil {
			return err
		}
		if move.PublicKey != (tbls.PublicKey{}) || move.Generation != 0 {
			return errors.New("a key that is yet to be made has no public key and no generation")
		}
		// A validator id that has a sharing has a key, so editOrAdd refuses it: no validator id is made twice.
		v, _, err := s.editOrAdd(move)
		if err != nil {
			return errors.New("the log has a key for this validator id already")
		}
		v.Credentials = order.Credentials
		v.Gwei = order.Gwei
		v.own = ownFromTheStart(order.Own)
		return s.open(v, move)
	})
}

func (s *State) openImports(order *Import) error {
	if err := s.checkOwnPolicy(order.Own); err != nil {
		return err
	}
	return forEach(order.Moves, func(move Move) error {
		if err := manifest.CheckValidatorID(move.ValidatorID, move.PublicKey, true); err != nil {
			return err
		}
		v, added, err := s.editOrAdd(move)
		if err != nil {
			return err
		}
		if err := v.checkStays(); err != nil {
			return err
		}
		if move.Generation != 0 || len(v.Generations) > 1 {
			return fmt.Errorf("validator %v has been reshared, and cannot be imported again", move.PublicKey)
		}
		if added {
			v.own = ownFromTheStart(order.Own)
		}
		return s.open(v, move)
	})
}

// openResharing allows the next generation, and another dealing of any earlier one but the first. The newest alone
// would not do: the only shares left of a key may be older, and a thief of the hot key can log one that nobody holds.
func (s *State) openResharing(move Move) error {
	v, err := s.edit(move.ValidatorID, move.PublicKey)
	if err != nil {
		return err
	}
	next := uint64(len(v.Generations))
	asked := uint64(move.Generation)
	if asked == 0 || asked > next {
		return fmt.Errorf("validator %v has %d generations, so generation %d cannot be dealt", v.PublicKey, next, asked)
	}
	if asked+2 < next {
		// Former members may be a thief's by now. State.open allows a few of them in the two newest generations.
		left := slices.DeleteFunc(slices.Clone(v.Generations[asked].Members), s.Serving)
		if len(left) > 0 {
			return fmt.Errorf("generation %d of validator %v lists %s, which has left the pool: "+
				"admit it again with `splitkey pool add`, even if it no longer runs",
				asked, v.PublicKey, s.Operators[left[0]].Name)
		}
	}
	return s.open(v, move)
}

// open makes a move the validator's open one, in place of any other. But dealing a generation again only postpones a
// move to the next generation.
func (s *State) open(v *Validator, move Move) error {
	if _, err := s.Operators.Committee(move.Members); err != nil {
		return err
	}
	if err := v.checkStays(); err != nil {
		return err
	}
	// The key's seats count again from here on, and a seat lets a takeover name a retired operator.
	if v.GivenUp && slices.ContainsFunc(v.Newest().Members, func(id cluster.OperatorID) bool { return s.Retired[id] }) {
		return fmt.Errorf("validator %v was given up, and one of its members is retired", v.PublicKey)
	}
	if int(move.Generation) < len(v.Generations) {
		// The main rule: each generation of a key has one list of members.
		if !slices.Equal(move.Members, v.Generations[move.Generation].Members) {
			return v.errOtherMembers(move.Generation)
		}
		// Those who have left would get the whole key, with no delay.
		left := slices.DeleteFunc(slices.Clone(move.Members), s.Serving)
		if len(left) > 2*cluster.Tolerated(len(move.Members)) {
			return fmt.Errorf("%d members of generation %d of validator %v have left the pool: admit one again first",
				len(left), move.Generation, v.PublicKey)
		}
		v.Postponed = v.NextMove()
	} else {
		if err := s.checkNewcomers(v, move); err != nil {
			return err
		}
		v.Postponed = nil
	}
	v.Open = &OpenMove{Mandate: s.LastMandate, Generation: move.Generation, Members: move.Members}
	v.GivenUp = false
	return nil
}

func (v *Validator) errOtherMembers(generation uint32) error {
	err := fmt.Errorf("generation %d of validator %v belongs to other members", generation, v.PublicKey)
	if v.Generations[generation].Leaver != 0 {
		return fmt.Errorf("%w, whom the auto-replace policy has chosen: %w", err, ErrStale)
	}
	return err
}

// checkNewcomers lets a retired or barred operator keep a seat, but gain none.
func (s *State) checkNewcomers(v *Validator, move Move) error {
	for _, id := range move.Members {
		stays := v.Newest() != nil && slices.Contains(v.Newest().Members, id)
		if s.Retired[id] && !stays {
			return fmt.Errorf("%s is retired, and gets no new seat until it is admitted again", s.Operators[id].Name)
		}
		if s.Placement.Barred(id) && !stays {
			return fmt.Errorf("%s is barred, and gets no new seat until `splitkey pool bar --lift`",
				s.Operators[id].Name)
		}
	}
	return nil
}

func (s *State) withdraw(validatorID manifest.Digest) error {
	old := s.Validators[validatorID]
	if old == nil || old.Open == nil {
		return poolstate.ErrNoOpenMove
	}
	s.closeMoves(old, func(*OpenMove) bool { return true })
	return nil
}

// closeMovesTo closes each move that would give one of some operators a share of a validator in which it has no seat.
// Otherwise the hot key alone could give a retired operator a seat.
func (s *State) closeMovesTo(ids []cluster.OperatorID) {
	leaves := make(map[cluster.OperatorID]bool, len(ids))
	for _, id := range ids {
		leaves[id] = true
	}
	for _, v := range s.Validators {
		isNewcomer := func(id cluster.OperatorID) bool {
			return leaves[id] && (v.Newest() == nil || !slices.Contains(v.Newest().Members, id))
		}
		names := func(move *OpenMove) bool { return move != nil && slices.ContainsFunc(move.Members, isNewcomer) }
		if names(v.Open) || names(v.Postponed) {
			s.closeMoves(v, names)
		}
	}
}

// closeMoves closes some of a validator's moves. A validator that has neither a move nor a sharing leaves the log.
func (s *State) closeMoves(old *Validator, closes func(*OpenMove) bool) {
	v := *old
	if closes(v.Postponed) {
		v.Postponed = nil
	}
	if closes(v.Open) {
		v.closeOpen()
	}
	s.Validators[v.ValidatorID] = &v
	if v.Open == nil && len(v.Generations) == 0 {
		delete(s.Validators, v.ValidatorID)
	}
}

func (v *Validator) closeOpen() {
	v.Open = v.Postponed
	v.Postponed = nil
}

func (s *State) giveUp(validatorID manifest.Digest) error {
	old := s.Validators[validatorID]
	if old == nil || old.Imported() || len(old.Generations) != 1 || old.Open != nil {
		return errors.New("only a generated key that was never reshared can be given up")
	}
	edited := *old
	edited.GivenUp = true
	s.Validators[validatorID] = &edited
	return nil
}

// addSharing closes an open move. If the generation is new, this fixes its list of members.
//
// After a takeover the outcome may be a dropped one, with which members already sign. So its watermark may be an early
// one, and the log may have its sharing.
func (s *State) addSharing(outcome Outcome) error {
	old := s.Validators[outcome.ValidatorID]
	if old == nil || old.Open == nil || old.Open.Generation != outcome.Generation {
		return fmt.Errorf("validator %v: %w", outcome.PublicKey, poolstate.ErrNoOpenMove)
	}
	if !old.Open.Takes(outcome.Sharing) {
		return fmt.Errorf("validator %v: %w", outcome.PublicKey, ErrOnlyForDropped)
	}
	hasKey := old.Imported() || len(old.Generations) > 0
	if outcome.PublicKey == (tbls.PublicKey{}) || hasKey && outcome.PublicKey != old.PublicKey {
		return fmt.Errorf("the sharing is not of validator %v", old.PublicKey)
	}
	v := *old
	s.Validators[outcome.ValidatorID] = &v
	v.PublicKey = outcome.PublicKey
	v.Generations = slices.Clone(v.Generations)
	if int(outcome.Generation) == len(v.Generations) {
		v.Generations = append(v.Generations, Generation{Members: v.Open.Members, Leaver: v.Open.Leaver})
	}
	v.closeOpen()
	mayBeDropped := s.Takeover != 0
	generation := &v.Generations[outcome.Generation]
	generation.Sharings = slices.Clone(generation.Sharings)
	if generation.Sharing(outcome.Sharing) == nil {
		generation.Sharings = append(generation.Sharings, LoggedSharing{Digest: outcome.Sharing, Entry: s.Entry})
	} else if !mayBeDropped {
		return fmt.Errorf("the log has this sharing of validator %v already", v.PublicKey)
	}
	if !mayBeDropped {
		if err := v.checkLater(outcome); err != nil {
			return err
		}
	}
	return s.noteWatermark(&v, outcome)
}

func (s *State) addWatermark(outcome Outcome) error {
	v, err := s.edit(outcome.ValidatorID, outcome.PublicKey)
	if err != nil {
		return err
	}
	if uint64(outcome.Generation) >= uint64(len(v.Generations)) {
		return fmt.Errorf("validator %v: %w", v.PublicKey, poolstate.ErrNotLogged)
	}
	if outcome.Generation == 0 && !v.Imported() {
		return errors.New("a new key has no watermark")
	}
	if err := v.checkLater(outcome); err != nil {
		return err
	}
	v.Generations = slices.Clone(v.Generations)
	generation := &v.Generations[outcome.Generation]
	generation.Sharings = slices.Clone(generation.Sharings)
	return s.noteWatermark(v, outcome)
}

// noteWatermark adds a watermark to a sharing. The caller has copied the lists that lead to that sharing.
func (s *State) noteWatermark(v *Validator, outcome Outcome) error {
	generation := &v.Generations[outcome.Generation]
	logged := generation.Sharing(outcome.Sharing)
	if logged == nil {
		return fmt.Errorf("validator %v: %w", v.PublicKey, poolstate.ErrNotLogged)
	}
	watermark := outcome.Watermark
	if err := s.checkWatermark(v, logged, outcome); err != nil {
		return fmt.Errorf("validator %v: %w", v.PublicKey, err)
	}
	if outcome.Generation > 0 {
		v.lastEpoch = max(v.lastEpoch, watermark.Target)
	} else if v.Imported() {
		s.noteAuthor(logged, outcome)
	}
	logged.Watermarks = append(slices.Clip(logged.Watermarks), watermark)
	return nil
}

// ErrEpochUsed says that a validator has a watermark for this epoch already, so the next must wait for a later one.
var ErrEpochUsed = errors.New("the epoch of its watermark is not after the last one's")

func (v *Validator) checkLater(outcome Outcome) error {
	watermark := outcome.Watermark
	if outcome.Generation > 0 && watermark.Target <= v.lastEpoch {
		return fmt.Errorf("validator %v: %w", v.PublicKey, ErrEpochUsed)
	}
	return nil
}

// checkWatermark leaves an import's watermark alone, since that counts only with the proof of the key's owner.
func (s *State) checkWatermark(v *Validator, logged *LoggedSharing, outcome Outcome) error {
	watermark := outcome.Watermark
	firstSlot := duty.Slot(watermark.Target) * duty.Slot(s.Definition.ChainSpec.SlotsPerEpoch)
	switch {
	case outcome.Generation == 0 && !v.Imported() && watermark != duty.Watermark{}:
		return errors.New("a new key has no watermark")
	case outcome.Generation == 0 && len(logged.Watermarks) >= MaxImportWatermarks:
		return errors.New("its sharing has too many watermarks: import it anew")
	case outcome.Generation == 0:
		return nil
	case watermark.Source >= watermark.Target || watermark.Slot != firstSlot:
		return errors.New("its watermark does not lie at the start of an epoch, with an earlier source")
	}
	return nil
}

package poolstate

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/keys/lane"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// A pool that began with witnesses has a lane like any other. Each record there is void until the guardian's opening,
// which names the last entry of the old log. So the chain decides where that log ends, and no witness votes on it.

// OldLog is a reader's copy of the log that witnesses have decided. Package poollog has the one implementation.
type OldLog interface {
	// Position returns the number of the copy's last takeover, and its height.
	Position() (takeover, height uint64)
	// Sealers returns the keys of each guardian that GuardianAt can return.
	Sealers() []manifest.Key
	// GuardianAt returns who may open the lane after an entry.
	GuardianAt(end manifest.Digest) manifest.Guardian
	// Carry returns the validators with which an opening begins the lane. It fails unless the witnesses have signed
	// the opening's end, and with an OtherEndError if the copy does not end there. The lineage must be the copy's.
	Carry(*mandate.OpenLane) ([]*Validator, error)
	// Claimant returns the guardian with whose signatures an opening may count for a reader with any other copy.
	Claimant(*mandate.OpenLane) (_ manifest.Guardian, exists bool)
}

// OtherEndError stops the fold at an opening that names another last entry than the reader's. The reader must get the
// old log up to that entry, and fold again.
type OtherEndError struct{ End manifest.Digest }

func (e *OtherEndError) Error() string {
	return fmt.Sprintf("%v: they follow entry %v", ErrOldLog, e.End)
}
func (e *OtherEndError) Unwrap() error { return ErrOldLog }

// WantedEnd returns the entry that an OtherEndError names, or zero for any other error.
func WantedEnd(err error) manifest.Digest {
	if other, is := errors.AsType[*OtherEndError](err); is {
		return other.End
	}
	return manifest.Digest{}
}

// Unopened is New for a pool that brings these terms and validators from its old log. It trusts them, and keeps them.
func Unopened(definition manifest.PoolDefinition, genesis uint32, terms Terms, validators []*Validator, old OldLog) *State {
	s := newState(definition, genesis, terms)
	s.old = old
	s.addAll(validators)
	return s
}

func (s *State) addAll(validators []*Validator) {
	for _, v := range validators {
		if old := s.Validator(v.ValidatorID); old != nil {
			s.validators = s.validators.without(old)
		}
		s.validators = s.validators.adding(v)
	}
}

// OldLog returns the reader's copy of the old log by which the state goes, or nil once the lane is open.
func (s *State) OldLog() OldLog { return s.old }

// Unexplained reports whether the lane has an opening that is void by our copy of the old log, and may count by another.
// Such a state does not show that nothing has changed, and takes no later opening. Only a fold from another copy ends that.
func (s *State) Unexplained() bool { return s.unexplained }

// mayOpen reports whether a record could be the opening of a guardian that we do not know. Only its body tells.
func (s *State) mayOpen(h anchor.Header) bool {
	if s.Opened || s.unexplained || h.Size > lane.MaxBody {
		return false
	}
	_, sealed := s.Lane.Sealer(h)
	return sealed
}

// opensForOthers reports whether a void record may have opened the lane for a reader with another copy of the old log.
func (s *State) opensForOthers(h anchor.Header, m *mandate.Mandate) bool {
	if s.Opened || m == nil || m.OpenLane == nil {
		return false
	}
	guardian, exists := s.old.Claimant(m.OpenLane)
	return exists && s.sealedBy(guardian, h) && m.Verify(s.Pool, guardian) == nil
}

func (s *State) sealedBy(guardian manifest.Guardian, h anchor.Header) bool {
	sealer, _ := s.Lane.Sealer(h)
	return slices.ContainsFunc(guardian.Keys, func(key manifest.Key) bool { return sealer == lane.Ed25519Sealer(key) })
}

// IsGuardianSeal reports whether a notice's record is sealed by a key of the guardian that must sign the notice.
func (s *State) IsGuardianSeal(record anchor.Append, notice *mandate.Mandate) bool {
	return s.sealedBy(s.signersOf(notice), anchor.Header{BodyHash: sha256.Sum256(record.Body), Seal: record.Seal})
}

// checkOpener fails for an opening that one guardian must sign and another has sealed. Other readers pass over that.
func (s *State) checkOpener(h anchor.Header, m *mandate.Mandate) error {
	if !s.Opened && m != nil && !s.sealedBy(s.signersOf(m), h) {
		return ErrStranger
	}
	return nil
}

// noticeSealers returns the keys that may seal a notice.
func (s *State) noticeSealers() []manifest.Key {
	if !s.Opened {
		return s.old.Sealers()
	}
	return s.Guardian.Keys
}

// signersOf returns the guardian that must have signed a mandate, or the delegated key in its place.
func (s *State) signersOf(m *mandate.Mandate) manifest.Guardian {
	if !s.Opened && m.OpenLane != nil {
		return s.old.GuardianAt(m.OpenLane.End)
	}
	if d := s.DelegationOf(m); d != nil {
		return d.signer()
	}
	return s.Guardian
}

// openLane also sets the hot key, since the old log could replace that with no entry.
func (s *State) openLane(order *mandate.OpenLane) error {
	if s.Opened {
		return ErrOpened
	}
	// To a reader with too short an old log, the true opening is void. It would take a second one, and see no switch.
	if s.Unexplained() {
		return ErrLaneUsed
	}
	validators, err := s.old.Carry(order)
	if err != nil {
		return err
	}
	for _, v := range validators {
		if v.Halted = slices.Contains(order.Halted, uint32(v.Position)); v.Halted {
			continue
		}
		// Such a switch lies before the lane's first record, and keeps its first epoch. So every view shows it, in case it
		// has a certificate that nobody has shown.
		if len(v.Generations) > 1 && slices.Contains(order.Unfinished, uint32(v.Position)) {
			v.Newest().Word = s.Word // so that its members agree on the opening before they hand over
		}
	}
	s.addAll(validators)
	s.Opened, s.old, s.HotKey = true, nil, HotKey{Key: order.HotKey.Ed25519}
	return s.Guardian.Check(s.HotKey.Key)
}

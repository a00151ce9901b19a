package poolstate

import (
	"fmt"

	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// LeadingTry returns the try that stands for the validator with an id, or nil if the state has none: see [manifest.TriesOf].
// That is the first that has a switch, and until then the guardian's, or the last that was ordered. A deposit needs its
// switch final, so all readers agree on which try gets one, whatever switch lands late.
func (s *State) LeadingTry(validatorID manifest.Digest) (leader *Validator) {
	for _, id := range manifest.TriesOf(validatorID) {
		if v := s.Validator(id); v != nil && (leader == nil || v.outranks(leader)) {
			leader = v
		}
	}
	return leader
}

func (v *Validator) outranks(rival *Validator) bool {
	switch ours, theirs := v.Generation(0), rival.Generation(0); {
	case (ours == nil) != (theirs == nil):
		return ours != nil
	case ours != nil && ours.Record != theirs.Record:
		return ours.Record < theirs.Record
	case v.ByDelegate() != rival.ByDelegate():
		return rival.ByDelegate()
	}
	return v.Position > rival.Position
}

// CheckLeads fails if another try has become the validator, so that a first deposit for this one would double an order.
// A pool on v0.3.0 takes tries for different validators, and asks for both.
func (s *State) CheckLeads(validatorID manifest.Digest) error {
	if leader := s.LeadingTry(validatorID); leader != nil && leader.ValidatorID != validatorID {
		return fmt.Errorf("its order was filled by the key %v, so it takes no deposit", leader.PublicKey)
	}
	return nil
}

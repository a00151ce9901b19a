package beacon

import (
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// FollowedValidator is a validator whose duties Follow reports.
type FollowedValidator struct {
	Index     duty.ValidatorIndex
	PublicKey tbls.PublicKey
	Policies  []duty.PolicyChange // by epoch; the nodes are told their fee recipients
}

func (v FollowedValidator) equal(other FollowedValidator) bool {
	return v.Index == other.Index && v.PublicKey == other.PublicKey && slices.Equal(v.Policies, other.Policies)
}

// validatorSet never changes.
type validatorSet struct {
	validators map[duty.ValidatorIndex]FollowedValidator
	indices    []duty.ValidatorIndex // in order
}

func newValidatorSet(validators []FollowedValidator) *validatorSet {
	s := &validatorSet{validators: make(map[duty.ValidatorIndex]FollowedValidator, len(validators))}
	for _, v := range validators {
		s.validators[v.Index] = v
	}
	s.indices = slices.Sorted(maps.Keys(s.validators))
	return s
}

// preparation returns the body of a request that names some validators' fee recipients for an epoch.
func (s *validatorSet) preparation(epoch duty.Epoch, indices []duty.ValidatorIndex) []byte {
	type recipient struct {
		FeeRecipient duty.Address        `json:"fee_recipient"`
		Validator    duty.ValidatorIndex `json:"validator_index,string"`
	}
	recipients := make([]recipient, len(indices))
	for i, index := range indices {
		inForce, _ := duty.PolicyAt(s.validators[index].Policies, epoch)
		recipients[i] = recipient{inForce.Policy.FeeRecipient, index}
	}
	return encode(recipients)
}

// changesIn reports whether any validator's policy changes at the start of an epoch.
func (s *validatorSet) changesIn(epoch duty.Epoch) bool {
	for _, v := range s.validators {
		if slices.ContainsFunc(v.Policies, func(change duty.PolicyChange) bool { return change.From == epoch }) {
			return true
		}
	}
	return false
}

// SetValidators says whose duties Follow reports, before it starts or while it runs. It does not wait.
// After a change every list is fetched again, and until then the listener's lists stand.
func (c *Client) SetValidators(validators []FollowedValidator) {
	set := newValidatorSet(validators)
	if maps.EqualFunc(set.validators, c.validators.Load().validators, FollowedValidator.equal) {
		return
	}
	c.validators.Store(set)
	wait.Signal(c.changed)
}

package beacon

import (
	"cmp"
	"slices"
	"sort"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// FollowedValidator is a validator whose duties Follow reports.
type FollowedValidator struct {
	Index     duty.ValidatorIndex
	PublicKey tbls.PublicKey
	IzarKey   *xmss.PublicKey     // nil unless we hold its leanXMSS key
	Policies  []duty.PolicyChange // by epoch; the nodes are told their fee recipients
}

func (v FollowedValidator) equal(other FollowedValidator) bool {
	sameIzarKey := (v.IzarKey == nil) == (other.IzarKey == nil) // a validator never gets a second one
	return sameIzarKey && v.Index == other.Index && v.PublicKey == other.PublicKey && slices.Equal(v.Policies, other.Policies)
}

// validatorSet never changes.
type validatorSet struct {
	validators []FollowedValidator   // by index; a map would take half as much again
	indices    []duty.ValidatorIndex // in order

	lookUp func(duty.ValidatorIndex) FollowedValidator // if set, it takes the place of validators
}

// newValidatorSet keeps only one of several validators with one index.
func newValidatorSet(validators []FollowedValidator) *validatorSet {
	sorted := slices.Clone(validators)
	slices.SortFunc(sorted, func(a, b FollowedValidator) int { return cmp.Compare(a.Index, b.Index) })
	sorted = slices.CompactFunc(sorted, func(a, b FollowedValidator) bool { return a.Index == b.Index })
	s := &validatorSet{validators: sorted, indices: make([]duty.ValidatorIndex, len(sorted))}
	for i, v := range sorted {
		s.indices[i] = v.Index
	}
	return s
}

// find returns the zero value for an index that is not in the set.
func (s *validatorSet) find(index duty.ValidatorIndex) FollowedValidator {
	if s.lookUp != nil {
		return s.lookUp(index)
	}
	at, found := sort.Find(len(s.validators), func(i int) int { return cmp.Compare(index, s.validators[i].Index) })
	if !found {
		return FollowedValidator{}
	}
	return s.validators[at]
}

// preparation returns the body of a request that names some validators' fee recipients, each for its own epoch.
func (s *validatorSet) preparation(epochOf func(duty.ValidatorIndex) duty.Epoch, indices []duty.ValidatorIndex) []byte {
	type recipient struct {
		FeeRecipient duty.Address        `json:"fee_recipient"`
		Validator    duty.ValidatorIndex `json:"validator_index,string"`
	}
	recipients := make([]recipient, len(indices))
	for i, index := range indices {
		inForce, _ := duty.PolicyAt(s.find(index).Policies, epochOf(index))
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
	if slices.EqualFunc(set.validators, c.validators.Load().validators, FollowedValidator.equal) {
		return
	}
	c.validators.Store(set)
	wait.Signal(c.changed)
}

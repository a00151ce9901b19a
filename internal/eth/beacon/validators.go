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
	Index        duty.ValidatorIndex
	PublicKey    tbls.PublicKey
	FeeRecipient duty.Address
}

// validatorSet never changes.
type validatorSet struct {
	validators  map[duty.ValidatorIndex]FollowedValidator
	indices     []byte // the body of a request for their duties
	preparation []byte // and of one that names their fee recipients
}

func newValidatorSet(validators []FollowedValidator) *validatorSet {
	s := &validatorSet{validators: make(map[duty.ValidatorIndex]FollowedValidator, len(validators))}
	for _, v := range validators {
		s.validators[v.Index] = v
	}
	indices := slices.Sorted(maps.Keys(s.validators))
	recipients := make([]object, len(indices))
	for i, index := range indices {
		recipients[i] = object{"validator_index": number(index), "fee_recipient": s.validators[index].FeeRecipient}
	}
	s.indices, s.preparation = encode(numbers(indices)), encode(recipients)
	return s
}

// SetValidators says whose duties Follow reports, before it starts or while it runs. It does not wait.
// After a change every list is fetched again, and until then the listener's lists stand.
func (c *Client) SetValidators(validators []FollowedValidator) {
	set := newValidatorSet(validators)
	if maps.Equal(set.validators, c.validators.Load().validators) {
		return
	}
	c.validators.Store(set)
	wait.Signal(c.changed)
}

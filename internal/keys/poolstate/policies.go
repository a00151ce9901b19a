package poolstate

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sort"
	"strings"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// A pool can log any number of policies, and a member looks at those of each seat. So nothing here goes through all.

// PolicyAt returns a validator's policy in an epoch. For an unknown validator id it returns the pool's.
func (s *State) PolicyAt(validatorID manifest.Digest, epoch duty.Epoch) manifest.Policy {
	own := s.ownPolicies(validatorID)
	ofPool, ofOwn := s.begunBy(own, epoch)
	policy := s.Policies[ofPool-1].Policy
	if ofOwn == 0 {
		return policy
	}
	return policy.With(own[ofOwn-1].Own)
}

// begunBy counts the pool's changes, and a validator's own, that have begun by an epoch.
func (s *State) begunBy(own []OwnPolicyChange, epoch duty.Epoch) (ofPool, ofOwn int) {
	ofPool = sort.Search(len(s.Policies), func(i int) bool { return s.Policies[i].From > epoch })
	return ofPool, sort.Search(len(own), func(i int) bool { return own[i].From > epoch })
}

// PolicyChanges returns each policy that a validator has had or will have, by epoch. The first is from epoch 0.
func (s *State) PolicyChanges(validatorID manifest.Digest) []mandate.PoolPolicy {
	return s.PolicyChangesAround(validatorID, 0, math.MaxInt32)
}

// PolicyChangesAtMost bounds the length of PolicyChanges.
func (s *State) PolicyChangesAtMost(validatorID manifest.Digest) int {
	return len(s.Policies) + len(s.ownPolicies(validatorID))
}

// PolicyChangesAround is PolicyChanges for the last few that have begun by an epoch, and for as many after it.
func (s *State) PolicyChangesAround(validatorID manifest.Digest, epoch duty.Epoch, few int) []mandate.PoolPolicy {
	own := s.ownPolicies(validatorID)
	ofPool, ofOwn := s.begunBy(own, epoch)
	var epochs []duty.Epoch
	for _, change := range around(s.Policies, ofPool, few) {
		epochs = append(epochs, change.From)
	}
	for _, change := range around(own, ofOwn, few) {
		epochs = append(epochs, change.From)
	}
	slices.Sort(epochs)
	epochs = slices.Compact(epochs)
	begun := sort.Search(len(epochs), func(i int) bool { return epochs[i] > epoch })
	var changes []mandate.PoolPolicy
	for _, from := range around(epochs, begun, few) {
		changes = append(changes, mandate.PoolPolicy{From: from, Policy: s.PolicyAt(validatorID, from)})
	}
	return changes
}

// around returns at most a few elements on either side of a cut.
func around[T any](list []T, cut, few int) []T {
	return list[max(cut-few, 0) : cut+min(few, len(list)-cut)]
}

func (s *State) ownPolicies(validatorID manifest.Digest) []OwnPolicyChange {
	v := s.Validator(validatorID)
	if v == nil {
		return nil
	}
	return v.OwnPolicies
}

// OwnPolicyChange replaces one validator's own policy from an epoch.
type OwnPolicyChange struct {
	From duty.Epoch         `codec:"1,from_epoch"` // when it begins
	Own  manifest.OwnPolicy `codec:"2,own_policy"` // replaces the earlier one
}

// OwnPoliciesFrom returns a validator's own policy in an epoch, which may be zero, and then each that is due later.
func (s *State) OwnPoliciesFrom(validatorID manifest.Digest, epoch duty.Epoch) []OwnPolicyChange {
	own := s.ownPolicies(validatorID)
	present := OwnPolicyChange{From: epoch}
	_, begun := s.begunBy(own, epoch)
	if begun > 0 {
		present.Own = own[begun-1].Own
	}
	return append([]OwnPolicyChange{present}, own[begun:]...)
}

func ownFromTheStart(own manifest.OwnPolicy) []OwnPolicyChange {
	if own == (manifest.OwnPolicy{}) {
		return nil
	}
	return []OwnPolicyChange{{Own: own}}
}

// setPolicy also replaces each change that was due in the same epoch or later. So a mistaken epoch can be fixed.
func (s *State) setPolicy(change mandate.PoolPolicy) error {
	replaced := func(earlier mandate.PoolPolicy) bool { return earlier.From >= change.From }
	s.Policies = append(slices.DeleteFunc(slices.Clone(s.Policies), replaced), change)
	return cmp.Or(CheckPolicy(s.Definition, change.Policy), s.checkPolicyLead(change.From))
}

func (s *State) setOwnPolicy(change *mandate.ValidatorsPolicy) error {
	for _, named := range change.Validators {
		v, err := s.editNamed(named.ValidatorID, named.Key)
		if err != nil {
			return err
		}
		replaced := func(earlier OwnPolicyChange) bool { return earlier.From >= change.From }
		v.OwnPolicies = slices.DeleteFunc(slices.Clone(v.OwnPolicies), replaced)
		v.OwnPolicies = append(v.OwnPolicies, OwnPolicyChange{change.From, change.Own})
	}
	return cmp.Or(s.checkOwnPolicy(change.Own), s.checkPolicyLead(change.From))
}

func (s *State) checkOwnPolicy(own manifest.OwnPolicy) error {
	if own.Builder > manifest.NoBuilders {
		return fmt.Errorf("%d is no choice of builders", own.Builder)
	}
	return CheckPolicy(s.Definition, s.Definition.Policy.With(own))
}

// CheckPolicy returns why a pool's log cannot have a policy. It only counts the builders, and Draft checks their URLs:
// what passes for a URL differs between releases of Go, and even with the environment.
func CheckPolicy(definition *manifest.PoolDefinition, policy manifest.Policy) error {
	const mostBytes = 8 << 10
	if len(policy.Builders) > mostBytes || len(strings.Fields(string(policy.Builders))) > duty.MaxBuilders {
		return fmt.Errorf("a policy names at most %d builders, in %d bytes", duty.MaxBuilders, mostBytes)
	}
	policy.Builders = ""
	return policy.Check(definition.ChainSpec)
}

// checkPolicyLead gives a policy time to become final, so that all members begin it together.
func (s *State) checkPolicyLead(from duty.Epoch) error {
	if present := s.epochAt(s.Time); s.Time != 0 && from < present+Lead {
		return fmt.Errorf("%w: a policy for epoch %d comes too late: in epoch %d it can begin in epoch %d at the earliest",
			ErrUntimely, from, present, present+Lead)
	}
	return nil
}

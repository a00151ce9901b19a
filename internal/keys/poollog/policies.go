package poollog

import (
	"math"
	"slices"
	"sort"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// A pool can log any number of policies, and a member looks at those of each seat. So nothing here goes through all.

// PolicyAt returns a validator's policy in an epoch. For an unknown ticket it returns the pool's.
func (s *State) PolicyAt(ticket manifest.Digest, epoch duty.Epoch) manifest.Policy {
	own := s.ownPolicies(ticket)
	ofPool, ofOwn := s.begunBy(own, epoch)
	policy := s.Policies[ofPool-1].Policy
	if ofOwn == 0 {
		return policy
	}
	return policy.With(own[ofOwn-1].own)
}

// begunBy counts the pool's changes, and a validator's own, that have begun by an epoch.
func (s *State) begunBy(own []ownPolicyChange, epoch duty.Epoch) (ofPool, ofOwn int) {
	ofPool = sort.Search(len(s.Policies), func(i int) bool { return s.Policies[i].From > epoch })
	return ofPool, sort.Search(len(own), func(i int) bool { return own[i].from > epoch })
}

// PolicyChanges returns each policy that a validator has had or will have, by epoch. The first is from epoch 0.
func (s *State) PolicyChanges(ticket manifest.Digest) []PoolPolicy {
	return s.PolicyChangesAround(ticket, 0, math.MaxInt32)
}

// PolicyChangesAtMost bounds the length of PolicyChanges.
func (s *State) PolicyChangesAtMost(ticket manifest.Digest) int {
	return len(s.Policies) + len(s.ownPolicies(ticket))
}

// PolicyChangesAround is PolicyChanges for the last few that have begun by an epoch, and for as many after it.
func (s *State) PolicyChangesAround(ticket manifest.Digest, epoch duty.Epoch, few int) []PoolPolicy {
	own := s.ownPolicies(ticket)
	ofPool, ofOwn := s.begunBy(own, epoch)
	var epochs []duty.Epoch
	for _, change := range around(s.Policies, ofPool, few) {
		epochs = append(epochs, change.From)
	}
	for _, change := range around(own, ofOwn, few) {
		epochs = append(epochs, change.from)
	}
	slices.Sort(epochs)
	epochs = slices.Compact(epochs)
	begun := sort.Search(len(epochs), func(i int) bool { return epochs[i] > epoch })
	var changes []PoolPolicy
	for _, from := range around(epochs, begun, few) {
		changes = append(changes, PoolPolicy{from, s.PolicyAt(ticket, from)})
	}
	return changes
}

// DueOwnPolicy is a validator's own policy from an epoch on.
type DueOwnPolicy struct {
	From duty.Epoch
	Own  manifest.OwnPolicy
}

// OwnPoliciesFrom returns a validator's own policy in an epoch, which may be zero, and then each that is due later.
func (s *State) OwnPoliciesFrom(ticket manifest.Digest, epoch duty.Epoch) []DueOwnPolicy {
	policies := []DueOwnPolicy{{From: epoch}}
	for _, change := range s.ownPolicies(ticket) {
		if change.from <= epoch {
			policies[0].Own = change.own
		} else {
			policies = append(policies, DueOwnPolicy{change.from, change.own})
		}
	}
	return policies
}

// around returns at most a few elements on either side of a cut.
func around[T any](list []T, cut, few int) []T {
	return list[max(cut-few, 0) : cut+min(few, len(list)-cut)]
}

func (s *State) ownPolicies(ticket manifest.Digest) []ownPolicyChange {
	v := s.Validators[ticket]
	if v == nil {
		return nil
	}
	return v.own
}

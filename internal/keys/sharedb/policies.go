package sharedb

import (
	"math"
	"slices"
	"strings"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
)

// mostPolicies bounds the policies that we keep of one validator. A pool can log any number, and all pools share the
// vault. Of more, we keep the one in force, the one before it, and the next few.
const mostPolicies = 8

// Present is the present epoch, which an operator knows only while its clock agrees with its beacon nodes'.
type Present struct {
	Epoch duty.Epoch
	Known bool
}

// policiesOf returns the policies that we should keep of a validator, in place of those that we have kept so far.
func policiesOf(log *poolstate.State, validatorID manifest.Digest, now Present, kept []duty.PolicyChange) []duty.PolicyChange {
	if !now.Known {
		now.Epoch = math.MaxUint64 // as a rule, few policies lie ahead
	}
	changes := log.PolicyChangesAround(validatorID, now.Epoch, mostPolicies+1)
	if len(changes) > mostPolicies {
		if !now.Known && len(kept) > 0 {
			return kept
		}
		next := slices.IndexFunc(changes, func(change mandate.PoolPolicy) bool { return change.From > now.Epoch })
		if next < 0 {
			next = len(changes)
		}
		first := min(max(next-2, 0), len(changes)-mostPolicies)
		changes = changes[first : first+mostPolicies]
		changes[0].From = 0
	}
	var policies []duty.PolicyChange
	for _, change := range changes {
		policy := duty.Policy(change.Policy)
		// The log bounds the builders, but not the spaces between them.
		policy.Builders = duty.BuilderList(strings.Join(strings.Fields(string(policy.Builders)), " "))
		policies = append(policies, duty.PolicyChange{From: change.From, Policy: policy})
	}
	return policies
}

// noteLate notes each new policy for which preferences were due already. Those may name the former fee recipient.
func (c *Contents) noteLate(log Log, policies, kept []duty.PolicyChange) {
	chain, mark := log.Final.Chain(), c.Pools[log.Final.Pool]
	if chain == nil || log.WatchedIn == 0 {
		return
	}
	lead := chain.PreparationLeads()[0]
	for _, change := range policies[1:] {
		if change.From > chain.EpochOf(log.WatchedIn+lead) || slices.Contains(kept, change) {
			continue
		}
		late := duty.LatePolicies{From: change.From, LearntIn: log.WatchedIn}
		if mark.Late != nil && mark.Late.LearntIn+lead >= log.WatchedIn {
			late.From = min(late.From, mark.Late.From)
		}
		if mark.Late == nil || *mark.Late != late {
			mark.Late = &late
			c.Pools[log.Final.Pool] = mark
		}
	}
}

// NeedsPresent reports whether a validator may have more policies than we keep. Only then does the present epoch count.
func NeedsPresent(log *poolstate.State, validatorID manifest.Digest) bool {
	return log.PolicyChangesAtMost(validatorID) > mostPolicies
}

// NeedsPresent is that for any of our validators. Follow must then come in each epoch.
func (c *Contents) NeedsPresent(log *poolstate.State) bool {
	for _, v := range c.Validators.Scan {
		if v.Newest().Pool == log.Pool && NeedsPresent(log, v.Newest().ValidatorID) {
			return true
		}
	}
	return false
}

package coordinator

import (
	"fmt"
	"iter"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
)

// checkMembersFollow fails if some mandates change the policy of a committee that needs a member of the release before the
// chain's log. Such a member keeps the policy that the old log had. So the committee would sign no block, or pay the former
// fee recipient. A change back to that policy passes, and so does one of the graffiti, which no member checks.
func (c *command) checkMembersFollow(mandates []mandate.Mandate) error {
	mandates = filter(mandates, func(m mandate.Mandate) bool { return m.Policy != nil || len(m.ValidatorsPolicies()) > 0 })
	if len(mandates) == 0 {
		return nil
	}
	needed := c.neededOldMembers()
	if len(needed) == 0 {
		return c.ctx.Err()
	}
	opening, err := c.stateAtOpening()
	if err != nil {
		return err
	}
	var behind []cluster.OperatorID
	for validatorID, change := range c.policiesBy(mandates, needed) {
		isPolicyOf := func(s *poolstate.State) bool {
			policy := s.PolicyAt(validatorID, change.From)
			policy.Graffiti = change.Policy.Graffiti
			return policy == change.Policy
		}
		if !isPolicyOf(opening) && !isPolicyOf(c.State()) {
			behind = cluster.Union(behind, needed[validatorID])
		}
	}
	if len(behind) == 0 {
		return nil
	}
	return fmt.Errorf("nothing was changed: members on v0.2.0 cannot learn of a new policy, so their committees would lose their "+
		"blocks, or keep the old policy. These must upgrade first: %s", c.names(behind))
}

// neededOldMembers returns the outdated members of each committee that has no threshold without them, by validator id.
// Only a generation of the old log can have such a member.
func (c *command) neededOldMembers() map[manifest.Digest][]cluster.OperatorID {
	var old []*validator
	var committees [][]cluster.OperatorID
	for v := range c.State().Like(func(v *validator) bool { return v.HasSeats() && v.Newest().Record == 0 }) {
		old, committees = append(old, v), append(committees, v.Members())
	}
	c.callMembers(committees)
	needed := map[manifest.Digest][]cluster.OperatorID{}
	for _, v := range old {
		absent := filter(v.Members(), func(id cluster.OperatorID) bool { return c.silent[id] != nil })
		outdated := filter(absent, c.isOutdated)
		if len(outdated) > 0 && len(absent) > cluster.Tolerated(len(v.Members())) {
			needed[v.ValidatorID] = outdated
		}
	}
	return needed
}

// policiesBy yields each policy that some mandates give one of some validators.
func (p *Pool) policiesBy(
	mandates []mandate.Mandate, among map[manifest.Digest][]cluster.OperatorID,
) iter.Seq2[manifest.Digest, mandate.PoolPolicy] {
	return func(yield func(manifest.Digest, mandate.PoolPolicy) bool) {
		for _, m := range mandates {
			for id := range among {
				if m.Policy == nil {
					break
				}
				own := p.State().OwnPoliciesFrom(id, m.Policy.From)[0].Own
				if !yield(id, mandate.PoolPolicy{From: m.Policy.From, Policy: m.Policy.Policy.With(own)}) {
					return
				}
			}
			for _, change := range m.ValidatorsPolicies() {
				policy := p.State().PolicyAt(manifest.Digest{}, change.From).With(change.Own)
				for _, v := range change.Validators {
					if among[v.ValidatorID] != nil && !yield(v.ValidatorID, mandate.PoolPolicy{From: change.From, Policy: policy}) {
						return
					}
				}
			}
		}
	}
}

// stateAtOpening returns the pool as the old log has left it.
func (p *Pool) stateAtOpening() (*poolstate.State, error) {
	for event, err := range p.Events() {
		if err != nil || event.After.Opened {
			return event.After, err
		}
	}
	return nil, poolstate.ErrLaneClosed
}

package coordinator

import (
	"context"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// The log cannot know whether a key has a deposit. So a stale draft, or a thief of the guardian, can give up one that
// has. Its members go on signing, and commands go on counting it as a validator. Any resharing takes it back.

// givenUp returns the keys that the log has given up, and that have not left.
func (p *Pool) givenUp() (all []*validator) {
	for _, v := range p.State().Validators {
		if v.GivenUp && !v.HasLeft() {
			all = append(all, v)
		}
	}
	return all
}

// mayBeFunded reports whether a key's deposit was written, or a member signs with it.
func (p *Pool) mayBeFunded(v *validator) bool {
	noted := p.deposits[v.PublicKey] != 0 || p.sealed.deposits[v.PublicKey]
	return noted && !p.borrowsKey(v) || p.current(v) != nil && p.inService(v)
}

// withGivenUp adds to some validators the given-up keys whose members this command has not asked yet.
func (p *Pool) withGivenUp(validators []*validator) []*validator {
	unasked := filter(p.givenUp(), func(v *validator) bool {
		return p.surveyed[v.Ticket] == nil && !slices.Contains(validators, v)
	})
	return slices.Concat(validators, unasked)
}

// checkGivingUp fails if a mandate gives up a key that `pool discard` would no longer choose. Finishing a key takes
// no entry, so that does not make a draft stale.
func (p *Pool) checkGivingUp(ctx context.Context, mandates []poollog.Mandate) error {
	var named []*validator
	for _, mandate := range mandates {
		for _, ticket := range mandate.GiveUp {
			if v := p.State().Validators[ticket]; v != nil && len(v.Generations) > 0 {
				named = append(named, v)
			}
		}
	}
	if len(named) == 0 {
		return nil
	}
	if err := p.survey(ctx, named); err != nil {
		return err
	}
	for _, v := range named {
		if !p.mayGiveUp(v) {
			return fmt.Errorf("the key %v can be finished by now, or may have its deposit, so it is not given up; "+
				"nothing was changed: run `splitkey pool discard` again", v.PublicKey)
		}
	}
	return nil
}

// checkCanTakeBack fails if the log would refuse to reshare a key because it was given up.
func (p *Pool) checkCanTakeBack(v *validator) error {
	retired := filter(v.Newest().Members, func(id cluster.OperatorID) bool { return p.State().Retired[id] })
	if !v.GivenUp || len(retired) == 0 {
		return nil
	}
	return fmt.Errorf("it was given up, and %s has been retired since: "+
		"admit that operator again with `splitkey pool add`, or exit the validator", p.record(retired[0]).Name)
}

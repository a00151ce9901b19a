package coordinator

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/mandatefile"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/ownpolicy"
	"github.com/splitkey/splitkey/internal/pool/planner"
)

// ChangeOwnPolicy is SetPolicy for the own policies of these validators, or of all if keys is empty.
// A zero field follows the pool's policy.
func (p *Pool) ChangeOwnPolicy(
	ctx context.Context, keys []tbls.PublicKey, from duty.Epoch, change func(*manifest.OwnPolicy),
) (first duty.Epoch, _ error) {
	c, err := p.beginWithSeats(ctx)
	if err != nil {
		return 0, err
	}
	validators, err := planner.Find(c.planner().Validators(), keys)
	if err != nil {
		return 0, err
	}
	err = c.orderOwnPolicy(func() (_ []mandate.Order, err error) {
		first, err = p.policyEpoch(from)
		forAll := func(_ mandate.Named, own *manifest.OwnPolicy) { change(own) }
		return ownpolicy.Change(p.ownSchedules(validators, first), forAll), err
	})
	return first, err
}

func (p *Pool) ownSchedules(validators []*validator, from duty.Epoch) []ownpolicy.Schedule {
	schedules := make([]ownpolicy.Schedule, len(validators))
	for i, v := range validators {
		schedules[i].Validator = v.Named()
		schedules[i].Policies = p.State().OwnPoliciesFrom(v.ValidatorID, from)
	}
	return schedules
}

// orderOwnPolicy is orderPolicy for validators' own policies. Each plan first finishes the changes that were cut short,
// since the first record of one may get its block between two plans.
func (c *command) orderOwnPolicy(plan func() ([]mandate.Order, error)) error {
	return c.orderPolicy(func() ([]mandate.Order, error) {
		if err := c.finishOwnSeries(); err != nil {
			return nil, err
		}
		return plan()
	})
}

// finishOwnSeries sends what a change that was cut short has left out. If it is too late for that, it tells once, by
// failing, which scheduled policies that change has ended.
func (c *command) finishOwnSeries() error {
	for _, path := range manifest.Files(c.folder.Path(unfinishedOwnPolicyDir)) {
		file, err := mandatefile.Load(path)
		if err != nil {
			return fmt.Errorf("%w; remove it, and read `splitkey pool policy 0xKEY...`", err)
		}
		inLog, err := c.loggedMandates()
		if err != nil {
			return err
		}
		logged := slices.IndexFunc(file.Mandates, func(m mandate.Mandate) bool { return !inLog[m.Digest()] })
		if logged == 0 && file.Mandates[0].Previous == c.State().LastMandate {
			continue // its first record may still land
		}
		if logged > 0 {
			owed := file.Mandates[logged:]
			err = poolstate.ErrStale
			if path == c.seriesPath(file.Mandates) {
				err = c.enact(&mandatefile.File{Mandates: owed})
			}
			if err != nil && !errors.Is(err, poolstate.ErrStale) && !errors.Is(err, poolstate.ErrUntimely) {
				return fmt.Errorf("%s is still owed: %w; run this again, or remove %s", describeOwed(owed), err, path)
			}
			if err != nil {
				err = fmt.Errorf("a change was cut short before it ordered %s. The log or a key has changed since, so "+
					"read `splitkey pool policy 0xKEY...`, and order again what you want", describeOwed(owed))
			}
		}
		if err := errors.Join(err, os.Remove(path)); err != nil {
			return err
		}
	}
	return nil
}

func describeOwed(owed []mandate.Mandate) string {
	var texts []string
	for _, m := range owed {
		if all := m.ValidatorsPolicies(); len(all) > 0 && len(all[len(all)-1].Validators) > 0 {
			due := all[len(all)-1]
			texts = append(texts, fmt.Sprintf("the policy due in epoch %d for %v and %d more, with the fee recipient %v",
				due.From, due.Validators[0].Key, len(due.Validators)-1, due.Own.FeeRecipient))
		}
	}
	return strings.Join(texts, ", and ")
}

package coordinator

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/pool/ownpolicy"
)

// ChangeOwnPolicy is SetPolicy for the own policies of these validators, or of all if keys is empty.
// A zero field follows the pool's policy.
func (p *Pool) ChangeOwnPolicy(
	ctx context.Context, keys []tbls.PublicKey, from duty.Epoch, change func(*manifest.OwnPolicy),
) (first duty.Epoch, _ error) {
	if err := p.beginWithSurvey(ctx); err != nil {
		return 0, err
	}
	validators, err := p.find(keys)
	if err != nil {
		return 0, err
	}
	if err := p.finishOwnSeries(ctx); err != nil {
		return 0, err
	}
	err = p.orderAfresh(ctx, func() (_ []poollog.Order, err error) {
		first, err = p.policyEpoch(ctx, from)
		schedules := make([]ownpolicy.Schedule, len(validators))
		for i, v := range validators {
			schedules[i].Validator = poollog.Named{Ticket: v.Ticket, PublicKey: v.PublicKey}
			schedules[i].Policies = p.State().OwnPoliciesFrom(v.Ticket, first)
		}
		return ownpolicy.Change(schedules, change), err
	})
	return first, err
}

// finishOwnSeries appends what a change that was cut short has left out. If it is too late for that, it tells once, by
// failing, which scheduled policies that change has ended.
func (p *Pool) finishOwnSeries(ctx context.Context) error {
	for _, path := range manifest.Files(p.path(unfinishedOwnPolicyDir)) {
		file, err := poollog.LoadMandateFile(path)
		if err != nil {
			return fmt.Errorf("%w; remove it, and read `splitkey pool policy 0xKEY...`", err)
		}
		logged := slices.IndexFunc(file.Mandates, func(m poollog.Mandate) bool { return !p.log.HasMandate(m.Digest()) })
		if logged > 0 {
			owed := file.Mandates[logged:]
			err = poollog.ErrStale
			if path == p.seriesPath(file.Mandates) {
				err = p.enact(ctx, owed)
			}
			if err != nil && !errors.Is(err, poollog.ErrStale) {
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

func describeOwed(owed []poollog.Mandate) string {
	var texts []string
	for _, m := range owed {
		if due := m.OwnPolicy; due != nil && len(due.Validators) > 0 {
			texts = append(texts, fmt.Sprintf("the policy due in epoch %d for %v and %d more, with the fee recipient %v",
				due.From, due.Validators[0].PublicKey, len(due.Validators)-1, due.Own.FeeRecipient))
		}
	}
	return strings.Join(texts, ", and ")
}

// ownPolicy returns a validator's last policy of its own.
func (p *Pool) ownPolicy(v *validator) manifest.OwnPolicy {
	return p.State().OwnPoliciesFrom(v.Ticket, math.MaxUint64)[0].Own
}

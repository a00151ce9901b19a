package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/calls"
	"github.com/splitkey/splitkey/internal/pool/deposits"
	"github.com/splitkey/splitkey/internal/pool/planner"
	"github.com/splitkey/splitkey/internal/pool/report"
	"github.com/splitkey/splitkey/internal/pool/requests"
	"github.com/splitkey/splitkey/internal/pool/survey"
)

// This file has the commands that change a validator's stake: top-ups, and the freeing of what is paid out.

// TopUp has the guardian mandate, and the members sign, a further deposit for each of these validators. With no keys it
// takes all that are neither leaving nor halted.
func (p *Pool) TopUp(ctx context.Context, keys []tbls.PublicKey, gwei uint64) ([]deposit.Data, *report.Outcome, error) {
	return p.topUp(ctx, keys, gwei, nil)
}

// topUp takes the mandates that the same command has just sent. Those are no sign of an earlier file.
func (p *Pool) topUp(
	ctx context.Context, keys []tbls.PublicKey, gwei uint64, sent []mandate.Mandate,
) (signed []deposit.Data, outcome *report.Outcome, _ error) {
	c, err := p.beginWithSeats(ctx)
	if err != nil {
		return nil, nil, err
	}
	topUps, err := c.chooseTopUps(keys, gwei)
	if err != nil {
		return nil, nil, err
	}
	forecast, err := c.forecastTopUps(topUps)
	if err != nil {
		return nil, nil, err
	}
	logged, err := p.log.Mandates()
	if err != nil {
		return nil, nil, err
	}
	isSent := map[manifest.Digest]bool{}
	for _, m := range sent {
		isSent[m.Digest()] = true
	}
	repeated := topUps.WereOrdered(filter(logged, func(m *mandate.Mandate) bool { return len(m.TopUp) > 0 && !isSent[m.Digest()] }))
	err = c.orderForGood(func() ([]mandate.Order, error) {
		lacking := slices.DeleteFunc(slices.Clone(topUps.Orders), p.State().AllowsTopUp)
		repeated = repeated || sent == nil && len(lacking) < len(topUps.Orders)
		return []mandate.Order{{TopUp: lacking}}, nil
	})
	if unsigned, isUnsigned := errors.AsType[*UnsignedError](err); isUnsigned {
		isPart := slices.ContainsFunc(topUps.Orders, p.State().AllowsTopUp)
		unsigned.File.WholeTopUp, unsigned.File.PartOfTopUp = !isPart, isPart
	}
	if err != nil {
		return nil, nil, err
	}
	p.Progress("signing", 0, len(topUps.Orders))
	clear(c.silent)
	c.ask(func(conns *calls.Conns) {
		calls.AwaitReadings(ctx, conns, topUps.Signers(), 0, p.FinalState().Records, 0, c.slotLength())
		signed, outcome = topUps.Sign(conns)
	})
	if len(signed) == 0 {
		return nil, outcome, nil
	}
	// The cluster file comes first, since `splitkey verify` needs its log to check the deposits.
	if err := c.publish(nil); err != nil {
		return nil, nil, err
	}
	_, isAbsent := os.Stat(topUps.Path())
	if isAbsent != nil && forecast.chain != nil {
		if err := StakeReader(p).Files.Note(forecast.chain, topUps.Path(), forecast.transfers); err != nil {
			return nil, nil, err
		}
	}
	outcome.Caution = forecast.caution
	if err := manifest.Save(topUps.Path(), signed); err != nil {
		return nil, nil, err
	}
	outcome.Deposits, outcome.Repeated, outcome.Rewritten = topUps.Path(), repeated, repeated && isAbsent == nil
	return signed, outcome, nil
}

func (p *Pool) slotLength() time.Duration {
	return time.Duration(p.Definition().ChainSpec.SlotMS) * time.Millisecond
}

func (c *command) chooseTopUps(keys []tbls.PublicKey, gwei uint64) (*deposits.TopUps, error) {
	validators, err := planner.Find(c.planner().Validators(), keys)
	if err != nil {
		return nil, err
	}
	onChain, err := c.OnChain(c.ctx, keysOf(validators))
	if err != nil {
		return nil, err
	}
	if rules, err := c.presentRules(c.ctx); err != nil || rules.HashBased {
		return nil, cmp.Or(err, errIzarHasCome)
	}
	if len(keys) == 0 {
		validators = filter(validators, func(v *validator) bool { return !v.Halted && !onChain[v.PublicKey].Status.Leaving() })
		if err := c.checkFundedHere(validators); err != nil {
			return nil, err
		}
	}
	surveyed, err := c.surveyed(validators)
	if err != nil {
		return nil, err
	}
	return deposits.ChooseTopUps(c.folder, surveyed, onChain, gwei)
}

// topUpForecast is what the forecast says of some top-ups. It has no chain if they cannot matter to that.
type topUpForecast struct {
	chain     *requests.Chain
	transfers []requests.Transfer
	caution   error
}

// forecastTopUps fails if the deposits would be paid out, or come under a key that cannot sign, or have Izar exit stake.
func (c *command) forecastTopUps(topUps *deposits.TopUps) (f topUpForecast, _ error) {
	if len(topUps.Orders) == 0 {
		return f, nil
	}
	clock, err := c.Chain(c.ctx)
	if err != nil {
		return f, err
	}
	staking, err := c.ConfirmedStaking(c.ctx)
	if err != nil {
		return f, err
	}
	reader, isTopped := StakeReader(c.Pool), map[tbls.PublicKey]bool{}
	reader.SkipsIzar = !requests.MayBeRegistered(staking)
	matters := !reader.SkipsIzar || requests.ForkEpoch(clock, duty.Izar) != requests.Undated
	for _, order := range topUps.Orders {
		isTopped[order.Key.BLS], matters = true, matters || order.Credentials[0] == deposit.Compounding
	}
	if !matters { // the chain pays out all that type 0x01 has over a full stake, which the command says
		return f, nil
	}
	if f.chain, err = reader.Read(c.ctx, staking); err != nil {
		return f, fmt.Errorf("no deposit was written, since we cannot tell what is on its way to these validators: %w", err)
	}
	f.chain.Without(topUps.Path())
	stakes := filter(f.chain.Stakes, func(s *requests.Stake) bool { return isTopped[s.Key] })
	if f.transfers, f.caution, err = f.chain.TopUps(stakes, topUps.Orders[0].Gwei); err != nil {
		return f, fmt.Errorf("no deposit was written: %w", err)
	}
	return f, nil
}

// Freeing is what Free has done.
type Freeing struct {
	Freed []tbls.PublicKey
	// Unconfirmed is how many validators our beacon nodes show as paid out, and too few of their members' nodes do.
	Unconfirmed int
	// Staying is how many validators our beacon nodes do not show as paid out.
	Staying int
}

// Free has the guardian free those of these validators, or of all if keys is empty, that the chain has paid out.
// Their seats no longer count, and each member erases its shares once its own beacon nodes agree.
//
// All of the pool's beacon nodes must have finalised the withdrawal. Then f+1 members, and so an honest one, must say
// that theirs have too, and at most f may deny it.
func (p *Pool) Free(ctx context.Context, keys []tbls.PublicKey) (freeing Freeing, _ error) {
	c, err := p.beginWithSeats(ctx)
	if err != nil {
		return freeing, err
	}
	withdrawn, staying, err := c.withdrawn(keys)
	if err != nil {
		return freeing, err
	}
	confirmed := filter(withdrawn, (*survey.Key).SeesWithdrawal)
	freeing = Freeing{Staying: staying, Unconfirmed: len(withdrawn) - len(confirmed)}
	for _, k := range confirmed {
		freeing.Freed = append(freeing.Freed, k.PublicKey)
	}
	err = c.orderForGood(func() ([]mandate.Order, error) {
		var order mandate.Order
		for _, k := range filter(confirmed, func(k *survey.Key) bool { return !p.State().Validator(k.ValidatorID).HasLeft() }) {
			order.Free = append(order.Free, k.Named())
		}
		return []mandate.Order{order}, nil
	})
	if err != nil {
		return Freeing{}, err
	}
	if len(c.enacted) > 0 {
		return freeing, nil
	}
	return freeing, c.publish(nil) // an earlier run may have been killed before it did
}

// withdrawn surveys those of some validators that our beacon nodes show as paid out, and counts the others.
func (c *command) withdrawn(keys []tbls.PublicKey) (_ []*survey.Key, staying int, _ error) {
	if _, err := c.Chain(c.ctx); err != nil {
		return nil, 0, err
	}
	freed := filter(c.State().InOrder(), func(v *validator) bool { return v.Freed })
	validators, err := planner.Find(slices.Concat(c.planner().Validators(), freed), keys)
	if err != nil {
		return nil, 0, err
	}
	validators = filter(validators, func(v *validator) bool { return !v.Freed })
	paidOut, err := c.Beacon.Withdrawn(c.ctx, keysOf(validators))
	if err != nil {
		return nil, 0, fmt.Errorf("every one of the pool's beacon nodes must answer: %w", err)
	}
	if len(paidOut) == 0 {
		return nil, len(validators), nil
	}
	withdrawn, err := planner.Find(validators, paidOut)
	if err != nil {
		return nil, 0, err
	}
	surveyed, err := c.surveyed(withdrawn)
	return surveyed, len(validators) - len(withdrawn), err
}

package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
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
	"github.com/splitkey/splitkey/internal/pool/survey"
)

// This file has the commands that change a validator's stake: exits, top-ups, and the freeing of what is paid out.

// How long an exit's mandate counts. Until then, a thief of the same hot key could use it too.
const (
	exitTime        = time.Hour
	offlineExitTime = 7 * 24 * time.Hour // the guardian's holders have yet to sign
)

// SignExits has the guardian mandate, and the members sign, an exit for each of these validators, or for all if keys
// is empty. The exits are valid from the current epoch. SignExits does not send them.
// The guardian's exit takes no record and no gas, and this folder needs no execution node for it.
func (p *Pool) SignExits(ctx context.Context, keys []tbls.PublicKey) ([]deposits.Exit, *report.Outcome, error) {
	c, validators, err := p.beginExiting(ctx, keys)
	if err != nil {
		return nil, nil, err
	}
	mandates, err := c.mandateExits(validators)
	if err != nil {
		return nil, nil, err
	}
	if len(mandates) == 0 {
		return nil, new(report.Outcome), nil
	}
	return c.signExits(validators, mandates, nil)
}

func (p *Pool) exitOrder(validators []*validator) mandate.Order {
	until := time.Now().Add(exitTime)
	if !p.HasQuorum() {
		until = time.Now().Add(offlineExitTime)
	}
	order := mandate.Exit{HotKey: mandate.Ed25519(p.State().HotKey.Key), Until: mandate.MomentOf(until)}
	for _, v := range validators {
		order.Validators = append(order.Validators, v.Named())
	}
	return mandate.Order{Exit: &order}
}

// mandateExits has the guardian, or else the folder's delegated key, mandate the exits of some validators.
func (c *command) mandateExits(validators []*validator) ([]mandate.Mandate, error) {
	file, err := c.draft(c.exitOrder(validators))
	if err != nil || file == nil {
		return nil, err
	}
	if d := c.State().DelegationOf(&file.Mandates[0]); d != nil {
		err = c.logExits(d.Key.Ed25519, validators)
	}
	return file.Mandates, err
}

// SignMandatedExits is SignExits with mandates that were signed on other machines, and must cover the keys.
func (p *Pool) SignMandatedExits(
	ctx context.Context, keys []tbls.PublicKey, mandates []mandate.Mandate,
) ([]deposits.Exit, *report.Outcome, error) {
	c, validators, err := p.beginExiting(ctx, keys)
	if err != nil {
		return nil, nil, err
	}
	if err := p.checkExitMandates(mandates); err != nil {
		return nil, nil, err
	}
	return c.signExits(validators, mandates, nil)
}

func (p *Pool) checkExitMandates(mandates []mandate.Mandate) error {
	for i := range mandates {
		if err := p.State().CheckExit(&mandates[i], time.Now()); err != nil {
			return err
		}
	}
	return nil
}

// beginExiting finds freed validators too: a thief of the guardian's keys can free one that is active, and its members
// then keep their shares. It also finds a given-up key that is named, which only the chain may show as funded.
func (p *Pool) beginExiting(ctx context.Context, keys []tbls.PublicKey) (*command, []*validator, error) {
	c := p.newCommand(ctx)
	if err := c.readIfPossible(); err != nil {
		return nil, nil, err
	}
	if err := cmp.Or(p.CheckHotKey(), c.findFunded()); err != nil {
		return nil, nil, err
	}
	validators, err := planner.Find(filter(p.State().InOrder(), func(v *validator) bool {
		if v.Stopped() { // the witnesses' log may have left that unfinished, and the shares are then the only way out
			return len(keys) > 0 && v.Newest().OfOldLog()
		}
		return !v.GivenUp || c.funded[v.ValidatorID] || len(keys) > 0
	}), keys)
	return c, validators, err
}

// signExits goes by the chain's indices, unless firstIndex is set: see SignEarlyExits.
func (c *command) signExits(
	validators []*validator, mandates []mandate.Mandate, firstIndex *duty.ValidatorIndex,
) (exits []deposits.Exit, outcome *report.Outcome, _ error) {
	now, err := c.now(c.ctx)
	if err != nil {
		return nil, nil, err
	}
	if now.Chain.RulesIn(now.Epoch()).HashBased {
		return nil, nil, errors.New("since Izar, the chain takes no signed exit: run `splitkey pool request exit`")
	}
	onChain, err := c.Beacon.Validators(c.ctx, keysOf(validators))
	if err != nil {
		return nil, nil, fmt.Errorf("the beacon node: %w", err)
	}
	epoch := now.Epoch()
	if firstIndex != nil {
		if onChain, err = c.expectedStates(keysOf(validators), *firstIndex, onChain); err != nil {
			return nil, nil, err
		}
		epoch = min(epoch, now.CapellaEpoch())
	}
	keys, err := c.surveyed(validators)
	if err != nil {
		return nil, nil, err
	}
	c.Progress("signing", 0, len(keys))
	c.ask(func(conns *calls.Conns) {
		exits, outcome = deposits.SignExits(conns, keys, onChain, mandates, now.Chain, epoch)
	})
	return exits, outcome, nil
}

// ExitableKeys returns the keys of all validators that an exit could end. A given-up key is among them if the chain has it
// with our address.
func (p *Pool) ExitableKeys(ctx context.Context) (keys []tbls.PublicKey, _ error) {
	if err := p.newCommand(ctx).readIfPossible(); err != nil {
		return nil, err
	}
	all, _ := planner.Find(filter(p.State().InOrder(), func(v *validator) bool { return !v.Stopped() }), nil)
	givenUp := filter(all, func(v *validator) bool { return v.GivenUp })
	if len(givenUp) == 0 {
		return keysOf(all), nil
	}
	onChain, err := p.OnChain(ctx, keysOf(givenUp))
	return keysOf(filter(all, func(v *validator) bool {
		return !v.GivenUp || onChain[v.PublicKey].Credentials.Address() == v.Credentials.Address()
	})), err
}

// CheckNoOthersSign fails if members may sign for keys whose stop is unfinished. An exit of all validators leaves those
// active. It needs the log read.
func (p *Pool) CheckNoOthersSign(ctx context.Context) error {
	stops, err := p.newCommand(ctx).unfinishedStops(anybody)
	if err != nil || len(stops) == 0 {
		return err
	}
	var keys []tbls.PublicKey
	for _, k := range stops {
		keys = append(keys, k.PublicKey)
	}
	onChain, err := p.OnChain(ctx, keys)
	if keys = filter(keys, func(key tbls.PublicKey) bool { return !onChain[key].Status.Leaving() }); err != nil || len(keys) == 0 {
		return err
	}
	return fmt.Errorf("the stop of %d validators is unfinished, such as %v: run `splitkey pool stop` again, "+
		"and exit them with their keystores", len(keys), keys[0])
}

// TopUp has the guardian mandate, and the members sign, a further deposit for each of these validators. With no keys it
// takes all that are not leaving.
func (p *Pool) TopUp(ctx context.Context, keys []tbls.PublicKey, gwei uint64) (signed []deposit.Data, outcome *report.Outcome, _ error) {
	c, err := p.beginWithSeats(ctx)
	if err != nil {
		return nil, nil, err
	}
	topUps, err := c.chooseTopUps(keys, gwei)
	if err != nil {
		return nil, nil, err
	}
	logged, err := p.log.Mandates()
	if err != nil {
		return nil, nil, err
	}
	repeated := topUps.WereOrdered(logged)
	err = c.orderForGood(func() ([]mandate.Order, error) {
		lacking := slices.DeleteFunc(slices.Clone(topUps.Orders), p.State().AllowsTopUp)
		repeated = repeated || len(lacking) < len(topUps.Orders)
		return []mandate.Order{{TopUp: lacking}}, nil
	})
	if err != nil {
		return nil, nil, err
	}
	p.Progress("signing", 0, len(topUps.Orders))
	clear(c.silent)
	c.ask(func(conns *calls.Conns) {
		calls.AwaitReadings(ctx, conns, topUps.Signers(), 0, p.FinalState().Records, c.slotLength())
		signed, outcome = topUps.Sign(conns)
	})
	if len(signed) == 0 {
		return nil, outcome, nil
	}
	// The cluster file comes first, since `splitkey verify` needs its log to check the deposits.
	if err := c.publish(nil); err != nil {
		return nil, nil, err
	}
	if err := manifest.Save(topUps.Path(), signed); err != nil {
		return nil, nil, err
	}
	outcome.Deposits, outcome.Repeated = topUps.Path(), repeated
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
	if err == nil {
		err = cmp.Or(c.checkHeadIsRecent(c.ctx), c.checkTakesDeposits(c.ctx))
	}
	if err != nil {
		return nil, err
	}
	if len(keys) == 0 {
		validators = filter(validators, func(v *validator) bool { return !onChain[v.PublicKey].Status.Leaving() })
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
	return freeing, c.publish(nil)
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

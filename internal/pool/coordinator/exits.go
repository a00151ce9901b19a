package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/calls"
	"github.com/splitkey/splitkey/internal/pool/deposits"
	"github.com/splitkey/splitkey/internal/pool/planner"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// How long an exit's mandate counts. Until then, a thief of the same hot key could use it too.
const (
	exitTime        = time.Hour
	offlineExitTime = 7 * 24 * time.Hour // the guardian's holders have yet to sign
)

// SignExits has the guardian mandate, and the members sign, an exit for each of these validators, or for all if keys
// is empty. The exits are valid from the current epoch. SignExits does not send them.
// The guardian's exit takes no record and no gas, and this folder needs no execution node for it.
func (p *Pool) SignExits(ctx context.Context, keys []tbls.PublicKey) ([]deposits.Exit, *report.Outcome, error) {
	return p.signExits(ctx, keys, nil, nil)
}

// SignMandatedExits is SignExits with mandates that were signed on other machines, and must cover the keys.
func (p *Pool) SignMandatedExits(
	ctx context.Context, keys []tbls.PublicKey, mandates []mandate.Mandate,
) ([]deposits.Exit, *report.Outcome, error) {
	return p.signExits(ctx, keys, mandates, nil)
}

// signExits drafts the mandates if they are nil. It goes by the chain's indices, unless firstIndex is set: see SignEarlyExits.
func (p *Pool) signExits(
	ctx context.Context, keys []tbls.PublicKey, mandates []mandate.Mandate, firstIndex *duty.ValidatorIndex,
) (exits []deposits.Exit, outcome *report.Outcome, _ error) {
	c, validators, err := p.beginExiting(ctx, keys)
	if err == nil {
		err = p.checkExitMandates(mandates)
	}
	if err != nil {
		return nil, nil, err
	}
	if len(validators) == 0 {
		return nil, new(report.Outcome), nil
	}
	terms, err := c.exitTerms(validators, firstIndex)
	if err == nil && mandates == nil {
		mandates, err = c.mandateExits(validators, terms)
		if err == nil && p.usableDelegation() != nil { // an index may have been taken during the wait for finality
			terms, err = c.exitTerms(validators, firstIndex)
		}
	}
	if err != nil {
		return nil, nil, err
	}
	surveyed, err := c.surveyed(validators)
	if err != nil {
		return nil, nil, err
	}
	c.Progress("signing", 0, len(surveyed))
	c.ask(func(conns *calls.Conns) {
		exits, outcome = deposits.SignExits(conns, surveyed, terms.states, mandates, terms.chain, terms.epoch)
	})
	return exits, outcome, nil
}

// beginExiting finds freed validators too: a thief of the guardian's keys can free one that is active, and its members
// then keep their shares. It also finds a given-up key that is named, which only the chain may show as funded.
// The validators come in the order of the keys, from which a draft's early exits take their indices.
func (p *Pool) beginExiting(ctx context.Context, keys []tbls.PublicKey) (*command, []*validator, error) {
	c := p.newCommand(ctx)
	if err := c.readIfPossible(); err != nil {
		return nil, nil, err
	}
	if err := cmp.Or(p.checkMayCall(), c.findFunded()); err != nil {
		return nil, nil, err
	}
	validators, err := planner.Find(filter(p.State().InOrder(), func(v *validator) bool {
		if v.Stopped() { // the witnesses' log may have left that unfinished, and the shares are then the only way out
			return len(keys) > 0 && v.Newest().OfOldLog()
		}
		return !v.GivenUp || c.funded[v.ValidatorID] || len(keys) > 0
	}), keys)
	places := placesOf(keys)
	slices.SortStableFunc(validators, func(a, b *validator) int { return places[a.PublicKey] - places[b.PublicKey] })
	return c, validators, err
}

func placesOf(keys []tbls.PublicKey) map[tbls.PublicKey]int {
	places := map[tbls.PublicKey]int{}
	for i, key := range keys {
		places[key] = i
	}
	return places
}

// exitTerms are what exits take from the chain.
type exitTerms struct {
	chain  *duty.Chain
	epoch  duty.Epoch
	states map[tbls.PublicKey]beacon.ValidatorState // of the keys whose exits have an index
}

// exitTerms fails if the chain would take none of the exits.
func (c *command) exitTerms(validators []*validator, firstIndex *duty.ValidatorIndex) (terms exitTerms, _ error) {
	now, err := c.now(c.ctx)
	if err != nil {
		return terms, err
	}
	if _, err := c.presentChain(c.ctx); err != nil {
		return terms, err
	}
	if now.Chain.RulesIn(now.Epoch()).HashBased {
		return terms, errors.New("since Izar, the chain takes no signed exit: run `splitkey pool request exit`")
	}
	terms = exitTerms{chain: now.Chain, epoch: now.Epoch()}
	if terms.states, err = c.Beacon.Validators(c.ctx, keysOf(validators)); err != nil {
		return terms, fmt.Errorf("the beacon node: %w", err)
	}
	if firstIndex != nil {
		terms.epoch = min(terms.epoch, now.CapellaEpoch())
		terms.states, err = c.expectedStates(keysOf(validators), *firstIndex, terms.states)
	}
	return terms, err
}

// mandateExits has the guardian, or else the folder's delegated key, mandate the exits of some validators.
// The log counts each exit of a delegated key, so that key orders only those that can be signed now.
func (c *command) mandateExits(validators []*validator, terms exitTerms) ([]mandate.Mandate, error) {
	all := validators
	if c.usableDelegation() != nil {
		validators = filter(validators, func(v *validator) bool {
			_, hasIndex := terms.states[v.PublicKey]
			return hasIndex
		})
	}
	file, err := c.draft(c.exitOrder(validators))
	if unsigned, isUnsigned := errors.AsType[*UnsignedError](err); isUnsigned && len(validators) < len(all) {
		whole, undrafted := c.State().Draft(time.Now(), c.exitOrder(all)) // the others may have an index once the guardian has signed
		unsigned.File.Mandates, err = whole, cmp.Or(undrafted, err)
	}
	if err != nil || file == nil {
		return nil, err
	}
	if d := c.State().DelegationOf(&file.Mandates[0]); d != nil {
		err = c.logExits(d.Key.Ed25519, validators)
	}
	return file.Mandates, err
}

func (p *Pool) exitOrder(validators []*validator) mandate.Order {
	until := time.Now().Add(exitTime)
	if !p.HasQuorum() {
		until = time.Now().Add(offlineExitTime)
	}
	order := mandate.Exit{HotKey: mandate.Ed25519(p.State().HotKey.Key), Until: mandate.MomentOf(until)}
	if p.checkMayCall() == nil { // the same key, unless our log is behind
		order.HotKey = mandate.Ed25519(manifest.KeyOf(p.folder.HotKey()))
	}
	for _, v := range validators {
		order.Validators = append(order.Validators, v.Named())
	}
	return mandate.Order{Exit: &order}
}

func (p *Pool) checkExitMandates(mandates []mandate.Mandate) error {
	for i := range mandates {
		if err := p.State().CheckExit(&mandates[i], time.Now()); err != nil {
			return err
		}
		if final := p.FinalState(); p.CheckCurrent() == nil && mandates[i].Verify(final.Pool, final.Guardian) != nil {
			return errGuardianNotFinal
		}
	}
	return nil
}

// ExitableKeys returns the keys of all validators that an exit could end. A given-up key is among them if the chain has it
// with our address. One that may have been stopped is not, since it must be named.
func (p *Pool) ExitableKeys(ctx context.Context) (keys []tbls.PublicKey, _ error) {
	if err := p.newCommand(ctx).readIfPossible(); err != nil {
		return nil, err
	}
	all, _ := planner.Find(filter(p.State().InOrder(), func(v *validator) bool { return !v.Stopped() && !v.MayHaveBeenStopped() }), nil)
	givenUp := filter(all, func(v *validator) bool { return v.GivenUp })
	if len(givenUp) == 0 {
		return keysOf(all), nil
	}
	onChain, err := p.OnChain(ctx, keysOf(givenUp))
	return keysOf(filter(all, func(v *validator) bool {
		return !v.GivenUp || onChain[v.PublicKey].Credentials.Address() == v.Credentials.Address()
	})), err
}

// CheckNoOthersSign fails if members may sign for keys whose stop is unfinished, or if the migration has halted an import.
// An exit of all validators leaves those active. It needs the log read.
func (p *Pool) CheckNoOthersSign(ctx context.Context) error {
	stops, err := p.newCommand(ctx).unfinishedStops(anybody)
	if err != nil {
		return err
	}
	var keys []tbls.PublicKey
	for _, k := range stops {
		keys = append(keys, k.PublicKey)
	}
	halted := keysOf(filter(p.State().InOrder(), (*validator).MayHaveBeenStopped))
	return errors.Join(
		p.checkLeaving(ctx, keys, "the stop of %d validators is unfinished, such as %v: run `splitkey pool stop` again, "+
			"and exit them with their keystores"),
		p.checkLeaving(ctx, halted, "the migration has halted %d imported keys, such as %v, which their owners may run by now: "+
			"name each that the pool has not stopped to `splitkey pool exit`"),
	)
}

// checkLeaving fails unless the chain shows each of some keys as leaving. The format takes the others' count, and the first.
func (p *Pool) checkLeaving(ctx context.Context, keys []tbls.PublicKey, format string) error {
	if len(keys) == 0 {
		return nil
	}
	onChain, err := p.OnChain(ctx, keys)
	if keys = filter(keys, func(key tbls.PublicKey) bool { return !onChain[key].Status.Leaving() }); err != nil || len(keys) == 0 {
		return err
	}
	return fmt.Errorf(format, len(keys), keys[0])
}

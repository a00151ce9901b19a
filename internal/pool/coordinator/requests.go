package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/pool/izarkeys"
	"github.com/splitkey/splitkey/internal/pool/planner"
	"github.com/splitkey/splitkey/internal/pool/requests"
)

// staking returns the validators that the pool runs, each with its leanXMSS key if this folder has one, and the stopped
// ones that have such a key. It also returns the running validators that have keys. It needs the log read.
func (p *Pool) staking() (all []requests.Validator, keyed []*validator, _ error) {
	keys, err := izarkeys.Load(p.folder.Path(""))
	if err != nil {
		return nil, nil, err
	}
	keyOf := map[tbls.PublicKey]*izarkeys.Key{}
	for i := range keys {
		keyOf[keys[i].Validator()] = &keys[i]
	}
	counts := func(v *validator) bool { return !v.GivenUp && !v.HasLeft() || v.Stopped() && keyOf[v.PublicKey] != nil }
	counted, err := planner.Find(filter(p.State().InOrder(), counts), nil)
	all = make([]requests.Validator, len(counted))
	for i, v := range counted {
		all[i] = requests.Validator{Key: v.PublicKey, Members: v.Members(), Halted: v.Halted, Stopped: v.Stopped()}
		key := keyOf[v.PublicKey]
		if key == nil {
			continue
		}
		if err := key.CheckMakers(p.folder.Path(""), p.State(), v); err != nil {
			return nil, nil, err
		}
		all[i].XMSS, all[i].XMSSEnd = new(key.Registration()), duty.Epoch(key.Certificate.Charter.Layout.End())
		if !v.Stopped() {
			keyed = append(keyed, v)
		}
	}
	return all, keyed, err
}

// ConfirmedStaking returns the pool's validators, with what the members say of each leanXMSS key. It needs the log read.
// Months may lie between a ceremony and the fork, and until then no duty shows that they still hold it.
func (p *Pool) ConfirmedStaking(ctx context.Context) ([]requests.Validator, error) {
	return p.confirmStaking(ctx, izarkeys.Pool{Caller: p.Caller()})
}

// Staking is ConfirmedStaking on the look's connections.
func (l Look) Staking() ([]requests.Validator, error) {
	return l.c.confirmStaking(l.c.ctx, izarkeys.Pool{Caller: l.Caller(), Silent: l.c.silent})
}

func (p *Pool) confirmStaking(ctx context.Context, members izarkeys.Pool) ([]requests.Validator, error) {
	all, keyed, err := p.staking()
	if err != nil || len(keyed) == 0 {
		return all, err
	}
	isMoving := map[tbls.PublicKey]bool{} // a newcomer may not have its part yet
	for _, v := range keyed {
		isMoving[v.PublicKey] = v.NextGeneration() > 1 && v.Newest().FirstEpoch >= p.State().EpochAt(time.Now())
	}
	custodies := members.Custodies(ctx, keyed)
	for i := range all {
		v := &all[i]
		custody, asked := custodies[v.Key]
		if !asked {
			continue
		}
		if custody.Key != v.XMSS.Key {
			custody.Holders, custody.Lacking = 0, cluster.Union(custody.Lacking, custody.Ready)
		}
		v.XMSSLacking = custody.Lacking
		v.XMSSUnseen = custody.Holders < txmss.Threshold
		v.XMSSLost = custody.Answered-custody.Holders > txmss.Members-txmss.Threshold && !isMoving[v.Key]
	}
	return all, ctx.Err()
}

// checkIzarKeysAllowStop refuses to stop a validator whose leanXMSS key is registered, or in force. Its keystore would
// sign nothing under Izar, and nothing undoes a stop. Another copy of the folder may have made the key, so we ask the members.
func (p *Pool) checkIzarKeysAllowStop(ctx context.Context, validators []*validator) error {
	chain, chainErr := p.Chain(ctx)
	var rules *duty.Rules
	if chainErr == nil {
		slot, _ := chain.SlotAt(time.Now())
		if rules = chain.RulesAt(slot); rules.Name != duty.Heze && !rules.HashBased {
			return nil
		}
	}
	validators = filter(validators, func(v *validator) bool { return v != nil && v.Newest() != nil && !v.HasLeft() })
	saved, err := p.IzarKeys()
	owners := map[xmss.PublicKey]tbls.PublicKey{}
	for validator, custody := range (izarkeys.Pool{Caller: p.Caller()}).Custodies(ctx, validators) {
		if key, isSaved := saved[validator]; isSaved || custody.Holders > 1 {
			owners[cmp.Or(key, custody.Key)] = validator
		}
	}
	if err != nil || len(owners) == 0 {
		return err
	}
	if chainErr != nil {
		return chainErr
	}
	var registrations []beacon.PQRegistration
	if !rules.HashBased {
		if registrations, err = p.Beacon.PQRegistrations(ctx); err != nil {
			return fmt.Errorf("a validator has a leanXMSS key, and we cannot tell whether that is registered: %w", err)
		}
	}
	for key, validator := range owners {
		if rules.HashBased || slices.ContainsFunc(registrations, func(r beacon.PQRegistration) bool { return r.Key == key }) {
			return fmt.Errorf("validator %v: under Izar only its leanXMSS key signs for it, and that cannot leave its members; "+
				"nothing was changed. To leave the pool, consolidate it into another validator, or run `splitkey pool request exit`", validator)
		}
	}
	return nil
}

// IzarKeys is for beacon.Client.KnowIzarKeys.
func (p *Pool) IzarKeys() (map[tbls.PublicKey]xmss.PublicKey, error) {
	keys, err := izarkeys.Load(p.folder.Path(""))
	byValidator := map[tbls.PublicKey]xmss.PublicKey{}
	for i := range keys {
		byValidator[keys[i].Validator()] = keys[i].Certificate.Key
	}
	return byValidator, err
}

// checkTakesDeposits fails if our beacon node shows that Izar has come.
func (p *Pool) checkTakesDeposits(ctx context.Context) error {
	if rules := p.presentRules(ctx); rules != nil && rules.HashBased {
		return errors.New("since Izar, the chain only refunds a deposit for a BLS key, and this release writes no other")
	}
	return nil
}

// presentRules returns nil if our beacon node does not answer.
func (p *Pool) presentRules(ctx context.Context) *duty.Rules {
	ctx, cancel := context.WithTimeout(ctx, p.Timeout)
	defer cancel()
	chain, err := p.Chain(ctx)
	if err != nil {
		return nil
	}
	slot, _ := chain.SlotAt(time.Now())
	return chain.RulesAt(slot)
}

package coordinator

import (
	"context"
	"errors"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/pool/izarkeys"
	"github.com/splitkey/splitkey/internal/pool/planner"
	"github.com/splitkey/splitkey/internal/pool/requests"
)

// Staking returns the validators that the pool runs, each with its leanXMSS key if this folder has one. It needs the log read.
func (p *Pool) Staking() ([]requests.Validator, error) {
	keys, err := izarkeys.Load(p.folder.Path(""))
	if err != nil {
		return nil, err
	}
	keyOf := map[tbls.PublicKey]*izarkeys.Key{}
	for i := range keys {
		keyOf[keys[i].Validator()] = &keys[i]
	}
	running, err := planner.Find(filter(p.State().InOrder(), func(v *validator) bool { return !v.GivenUp && !v.HasLeft() }), nil)
	all := make([]requests.Validator, len(running))
	for i, v := range running {
		all[i] = requests.Validator{Key: v.PublicKey, Members: v.Members(), Halted: v.Halted}
		if key := keyOf[v.PublicKey]; key != nil {
			all[i].XMSS, all[i].XMSSEnd = new(key.Registration()), duty.Epoch(key.Certificate.Charter.Layout.End())
		}
	}
	return all, err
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
	ctx, cancel := context.WithTimeout(ctx, p.Timeout)
	defer cancel()
	if chain, err := p.Chain(ctx); err == nil {
		if slot, _ := chain.SlotAt(time.Now()); chain.RulesAt(slot).HashBased {
			return errors.New("since Izar, the chain only refunds a deposit for a BLS key, and this release writes no other")
		}
	}
	return nil
}

package operator

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/eth/beacon"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/izar"
	"github.com/splitkey/splitkey/internal/keys/izarkey"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/node/keymanager"
)

// registrationEpochs is the mean time between two looks at the registrations: 7 hours on Ethereum. Each look has the node
// encode its whole state, so its moment is drawn, and a committee's nodes are seldom busy together.
const registrationEpochs = 64

// watchRegistrations compares what the chain has registered for Izar with the leanXMSS keys that we hold.
// The proof of possession does not cover the VRF root, and the withdrawal address can register any key.
func (o *operator) watchRegistrations(ctx context.Context, pace time.Duration) {
	chain := o.awaitChain(ctx, pace)
	if chain == nil {
		return
	}
	mean := registrationEpochs * time.Duration(chain.SlotsPerEpoch) * chain.SlotLength
	for wait.Sleep(ctx, mean/2+rand.N(mean)) {
		o.misregistered.Store(new(o.findMisregistered(ctx, chain)))
	}
}

// awaitChain returns nil if ctx ends first.
func (o *operator) awaitChain(ctx context.Context, pace time.Duration) *duty.Chain {
	for o.driver.Chain() == nil {
		if !wait.Sleep(ctx, pace) {
			return nil
		}
	}
	return o.driver.Chain()
}

// watchSources looks once more at the registrations if we lack a key as Izar nears. Our peers may not stop while we lack
// one that must sign, but a lost key stays lost after the pool has made its validator a source.
func (o *operator) watchSources(ctx context.Context, pace time.Duration) {
	chain, hasLooked := o.awaitChain(ctx, pace), false
	for chain != nil && wait.Sleep(ctx, time.Duration(chain.SlotsPerEpoch)*chain.SlotLength) {
		slot, _ := chain.SlotAt(o.seams.Now())
		epoch := chain.EpochOf(slot)
		if chain.RulesIn(epoch).HashBased || !chain.RulesIn(epoch+txmss.PeriodEpochs+1).HashBased {
			o.izarSources.Clear() // once the fork has come, the chain shows who has exited
			hasLooked = false
			continue
		}
		if hasLooked || !slices.ContainsFunc(o.izarTroubles(manifest.Digest{}), keymanager.IzarTrouble.IsOurLack) {
			continue
		}
		all, err := o.node.PQRegistrations(ctx)
		if hasLooked = true; err != nil {
			o.log.Warn("we cannot tell whether Izar needs the leanXMSS keys that we lack", "error", err)
		}
		ours := map[duty.ValidatorIndex]bool{}
		for _, v := range o.shareDB.Contents().Validators.Scan {
			ours[v.Index] = true
		}
		for _, r := range all {
			if ours[r.Validator] && r.Target != r.Validator {
				o.izarSources.Store(r.Validator, true)
			}
		}
	}
}

func (o *operator) findMisregistered(ctx context.Context, chain *duty.Chain) []string {
	held := map[duty.ValidatorIndex]*izarkey.Certificate{}
	for _, v := range o.shareDB.Contents().Validators.Scan {
		if v.Izar != nil && v.Indexed {
			held[v.Index] = &v.Izar.Certificate
		}
	}
	if slot, _ := chain.SlotAt(o.seams.Now()); len(held) == 0 || chain.RulesAt(slot).Name != duty.Heze {
		return nil
	}
	all, err := o.node.PQRegistrations(ctx)
	if err != nil {
		o.log.Warn("the registrations for Izar cannot be compared with our leanXMSS keys", "error", err)
		return o.lastMisregistered()
	}
	return misregistered(held, all)
}

func (o *operator) lastMisregistered() []string {
	if last := o.misregistered.Load(); last != nil {
		return *last
	}
	return nil
}

// misregistered leaves a missing registration to the pool, which may not have sent it yet.
func misregistered(held map[duty.ValidatorIndex]*izarkey.Certificate, all []beacon.PQRegistration) (found []string) {
	for _, r := range all {
		var flaw string
		switch c := held[r.Validator]; {
		case c == nil || r.Target != r.Validator:
			continue
		case r.Key != c.Key:
			flaw = "another leanXMSS key than ours"
		case r.VRFRoot != c.Charter.VRFRoot:
			flaw = "another VRF root than ours"
		case r.CapEther < izar.LeastCap || r.CapEther > izar.MostCap:
			flaw = "no balance cap that the chain takes"
		default:
			continue
		}
		found = append(found, fmt.Sprintf("validator %d has registered %s", r.Validator, flaw))
	}
	return found
}

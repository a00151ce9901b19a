package coordinator

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
)

// CheckNoOthersSign fails if members may sign for validators that the log does not list as seated, and that an exit
// of all validators therefore leaves active. It needs the log read.
func (p *Pool) CheckNoOthersSign(ctx context.Context) error {
	return errors.Join(p.checkNoDroppedKeys(ctx), p.checkStopsEnded(ctx))
}

// CheckPolicyReachesAll fails if a takeover has dropped validators. Their members keep the last policy that they had.
func (p *Pool) CheckPolicyReachesAll(ctx context.Context) error {
	d, err := p.readDropped(ctx)
	if err == nil {
		err = p.checkNoKeyIn(ctx, d)
	}
	if err != nil {
		return fmt.Errorf("the policy is ordered, but SOME VALIDATORS MAY KEEP THE OLD ONE: %w", err)
	}
	return nil
}

func (p *Pool) checkNoDroppedKeys(ctx context.Context) error {
	if err := p.checkNoLaterTakeover(ctx); err != nil {
		return err
	}
	d, err := p.readDropped(ctx)
	if err == nil {
		err = p.checkNoKeyIn(ctx, d)
	}
	if err == nil && len(d.unheard) > 0 {
		return errors.New("the witnesses from before a takeover do not answer, so it may have dropped validators unseen: " +
			"bring them back and run this again, or look for active validators with your withdrawal address on the chain")
	}
	return err
}

// checkNoKeyIn fails if dropped entries have a key that the log lacks, unless its validator is leaving.
func (p *Pool) checkNoKeyIn(ctx context.Context, d dropped) error {
	logged := map[tbls.PublicKey]bool{}
	for _, v := range p.State().InOrder() {
		logged[v.PublicKey] = logged[v.PublicKey] || len(v.Generations) > 0
	}
	var lacking []tbls.PublicKey
	for _, entry := range d.entries {
		for _, o := range entry.Sharings {
			if !logged[o.PublicKey] {
				logged[o.PublicKey], lacking = true, append(lacking, o.PublicKey)
			}
		}
	}
	lacking, err := p.notLeaving(ctx, lacking)
	if err != nil || len(lacking) == 0 {
		return err
	}
	return fmt.Errorf("a takeover has dropped %d validators, such as %v: run `splitkey pool apply --dropped`, "+
		"and then this again", len(lacking), lacking[0])
}

func (p *Pool) checkStopsEnded(ctx context.Context) error {
	if _, err := p.unfinishedStops(ctx); err != nil { // which fetches the certificates that the members have
		return err
	}
	var unfinished []tbls.PublicKey
	for _, v := range p.stopped() {
		if p.stopCertificate(v) == nil {
			unfinished = append(unfinished, v.PublicKey)
		}
	}
	unfinished, err := p.notLeaving(ctx, unfinished)
	if err != nil || len(unfinished) == 0 {
		return err
	}
	return fmt.Errorf("the stop of %d validators is unfinished, such as %v: run `splitkey pool stop` again, "+
		"and exit them with their keystores", len(unfinished), unfinished[0])
}

func (p *Pool) notLeaving(ctx context.Context, keys []tbls.PublicKey) ([]tbls.PublicKey, error) {
	if len(keys) == 0 {
		return nil, nil
	}
	onChain, err := p.OnChain(ctx, keys)
	return slices.DeleteFunc(keys, func(key tbls.PublicKey) bool { return onChain[key].Status.Leaving() }), err
}

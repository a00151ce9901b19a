package coordinator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/deposit"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/mandatefile"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// Apply puts in force mandates that were signed on other machines. It passes over those that are in force already.
// ResumeOrdered then carries out the moves that they open.
//
// Apply adds no signature, even with a guardian key at hand: nobody has read these mandates here.
func (p *Pool) Apply(ctx context.Context, signed *mandatefile.File) error {
	c := p.newCommand(ctx)
	if err := c.read(); err != nil {
		return err
	}
	p.draftsBacker = signed.Backer
	err := c.enactRest(signed)
	if errors.Is(err, poolstate.ErrStale) { // another run may just have sent the same file
		err = c.enactRest(signed)
	}
	if err == nil {
		err = c.endOrders(signed.Discarded)
	}
	if err := c.complete(signed.Mandates, err); err != nil {
		return err
	}
	if signed.RevokesAll {
		return p.checkAllRevoked()
	}
	if len(signed.Mandates) > 0 && len(signed.Mandates[0].Revoke) > 0 && !signed.RevokesSome {
		return p.checkOldRevocation(signed.Mandates[0].Revoke)
	}
	return nil
}

// checkOldRevocation follows an earlier release's draft, which does not say whether it was to revoke all keys. It was not,
// if it spares a key that is older than one which it names. Otherwise a key that is left may be a thief's.
func (p *Pool) checkOldRevocation(named []mandate.SigningKey) error {
	left := p.KeysStillDelegated()
	if len(left) == 0 {
		return nil
	}
	chain, err := p.log.Mandates()
	ends, sparesOne := map[manifest.Key]mandate.Moment{}, false
	for _, m := range filter(chain, func(m *mandate.Mandate) bool { return m.Delegate != nil }) {
		key := m.Delegate.Key
		if _, isRenewal := ends[key.Ed25519]; !isRenewal && slices.Contains(named, key) {
			// A delegation that is in force to this day was so at the draft's time too.
			sparesOne = sparesOne || slices.ContainsFunc(left, func(older manifest.Key) bool { return ends[older].Time().After(time.Now()) })
		}
		ends[key.Ed25519] = m.Delegate.Until
	}
	if err != nil || sparesOne {
		return err
	}
	return fmt.Errorf("the revocation is in force, but THE KEY %v STILL HAS ITS DELEGATION, and an earlier release's draft "+
		"does not say whether that is meant. If it was to end all delegations, run `splitkey pool revoke --all`", left[0])
}

// enactRest is enact for those of a file's mandates that the log lacks.
func (c *command) enactRest(signed *mandatefile.File) error {
	logged, err := c.loggedMandates()
	if err != nil {
		return err
	}
	state, file := c.State(), *signed
	file.Mandates = filter(file.Mandates, func(m mandate.Mandate) bool {
		isHotKey := m.HotKey != nil && state.HotKey == poolstate.HotKey{Number: m.HotKey.Number, Key: m.HotKey.Key.Ed25519}
		isCancelled := len(m.Cancel) > 0 && len(filter(m.Cancel, state.Cancelled)) == len(m.Cancel)
		isRevoked := len(m.Revoke) > 0 && !slices.ContainsFunc(m.Revoke, func(k mandate.SigningKey) bool { return !state.Revoked(k.Ed25519) })
		return !logged[m.Digest()] && !isHotKey && !isCancelled && !isRevoked && (m.OpenLane == nil || !state.Opened)
	})
	for i := range file.Mandates {
		if err := file.Mandates[i].Verify(state.Pool, state.Guardian); err != nil {
			return fmt.Errorf("%w; nothing was changed", err)
		}
	}
	if err := c.checkDraftedOpening(file); err != nil || len(file.Mandates) == 0 {
		return err
	}
	return c.enact(&file)
}

// loggedMandates returns the digests of the chained mandates that count.
func (p *Pool) loggedMandates() (map[manifest.Digest]bool, error) {
	chain, err := p.log.Mandates()
	logged := map[manifest.Digest]bool{}
	for _, m := range chain {
		logged[m.Digest()] = true
	}
	return logged, err
}

// withoutGuardian returns the pool for a command that must sign no mandate.
func (p *Pool) withoutGuardian() *Pool {
	options := p.options
	options.signsNothing = true
	return p.With(options)
}

// ApplyTopUps is Apply for the mandates of TopUp, and then does the rest of that.
// If the file may lack some of that top-up's validators, it writes nothing, and the outcome is nil.
func (p *Pool) ApplyTopUps(ctx context.Context, signed *mandatefile.File) ([]deposit.Data, *report.Outcome, error) {
	var keys []tbls.PublicKey
	for _, m := range signed.Mandates {
		for _, topUp := range m.TopUp {
			keys = append(keys, topUp.Key.BLS)
		}
	}
	if err := p.ReadLog(ctx); err != nil {
		return nil, nil, err
	}
	first := signed.Mandates[0].TopUp[0]
	isInDoubt := !signed.WholeTopUp && !signed.PartOfTopUp && p.allowedOthers(keys, first.Gwei) > 0
	if isInDoubt && !p.State().AllowsTopUp(first) {
		return nil, nil, errors.New("an earlier release's draft does not say whether it leaves out validators that have had this " +
			"amount before. Nothing was changed: draft it again with `splitkey pool top-up`")
	}
	if err := p.Apply(ctx, signed); err != nil || signed.PartOfTopUp || isInDoubt {
		return nil, nil, err
	}
	var sent []mandate.Mandate
	if len(p.last.mandates) == len(signed.Mandates) {
		sent = signed.Mandates
	}
	return p.withoutGuardian().topUp(ctx, keys, first.Gwei, sent)
}

// allowedOthers counts the validators besides some for which the log allows a top-up of an amount. A draft leaves those out.
func (p *Pool) allowedOthers(keys []tbls.PublicKey, gwei uint64) (count int) {
	places := placesOf(keys)
	for v := range p.State().Like((*validator).HasSeats) {
		_, isNamed := places[v.PublicKey]
		if !isNamed && slices.ContainsFunc(v.TopUps, func(topUp mandate.TopUp) bool { return topUp.Gwei == gwei }) {
			count++
		}
	}
	return count
}

package coordinator

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/claims"
)

// stakeComesAnyway is the way on for a key that some other committee may hold. It needs nothing of that committee.
const stakeComesAnyway = "Bring the stake here with `splitkey pool request consolidate --outside`, " +
	"or exit the validator with its keystore. Neither can be slashed"

// claiming is the claims that an import needs.
type claiming struct {
	book *claims.Book
	keys []*claims.Key
}

// planClaims comes before an import's mandate, and refuses the whole import if another pool has claimed one of its keys.
// A key that the pool has from before claims gets one too, since the whole key is at hand only now.
func (c *command) planClaims(all []importing) (claiming, error) {
	var secrets []*tbls.SecretKey
	for _, key := range all {
		secrets = append(secrets, key.secret)
	}
	book, keys, err := c.openClaims(secrets)
	if err != nil {
		return claiming{}, err
	}
	plan := claiming{book: book}
	for _, k := range keys {
		if k.Taken() {
			return plan, fmt.Errorf("validator %v: %w, so nothing was imported. Take it back there with `splitkey pool stop`, "+
				"which releases the claim. If that pool is lost, no flag overrides it. %s", k.Public, claims.ErrTaken, stakeComesAnyway)
		}
		if c.mayLoseClaim(k) {
			plan.keys = append(plan.keys, k)
		}
	}
	book.Foresee(claims.Take, plan.keys)
	return plan, nil
}

// mayLoseClaim is false once the switch of a key's import is final. Only that shows that our claim is.
func (c *command) mayLoseClaim(k *claims.Key) bool {
	v := c.FinalState().Validator(manifest.ImportID(k.Public))
	first := v.Generation(0)
	return first == nil || v.StoppedUnused() || first.OfOldLog() || !k.Ours()
}

// claimWait returns how many epochs a key's claim takes to become final, on a healthy chain. It is zero for a key that
// an earlier run has ordered, so that the same command can finish that.
func (c *command) claimWait(validatorID manifest.Digest) duty.Epoch {
	if c.State().Validator(validatorID) != nil {
		return 0
	}
	return poolstate.Lead - 1
}

// takeClaims waits until an import's claims are final. It returns the refusal of each key that another pool has got first.
// It follows the mandate, so that no key is bound to a pool whose guardian does not want it.
func (c *command) takeClaims(plan claiming) (map[tbls.PublicKey]error, error) {
	if err := plan.book.Reach(c.ctx, claims.Take, plan.keys); err != nil {
		return nil, err
	}
	lost := map[tbls.PublicKey]error{}
	for _, k := range plan.keys {
		if !k.Ours() {
			advice := "It was not dealt here: withdraw its mandate with `splitkey pool discard`"
			if c.State().Validator(manifest.ImportID(k.Public)).Newest() != nil {
				advice = "This pool has it already: run `splitkey pool stop` in one of the two at once"
			}
			lost[k.Public] = fmt.Errorf("%w. %s", claims.ErrTaken, advice)
		}
	}
	return lost, c.sender.Land(c.ctx) // a reorg may have dropped the mandate meanwhile
}

// claimsToStop returns the claims of some keys, and has the next quote cover the release of this pool's.
func (c *command) claimsToStop(secrets []*tbls.SecretKey) (*claims.Book, map[tbls.PublicKey]*claims.Key, error) {
	book, keys, err := c.openClaims(secrets)
	if err != nil {
		return nil, nil, err
	}
	book.Foresee(claims.Release, keys)
	byKey := map[tbls.PublicKey]*claims.Key{}
	for _, k := range keys {
		byKey[k.Public] = k
	}
	return book, byKey, nil
}

// readClaimsAgain follows a stop's wait, in which a reorg may have given a claim to another pool. It returns why that is
// not known, for each key whose claim no switch shows to be ours for good.
func (c *command) readClaimsAgain(book *claims.Book, claimed map[tbls.PublicKey]*claims.Key) map[tbls.PublicKey]error {
	unsure := filter(slices.Collect(maps.Values(claimed)), c.mayLoseClaim)
	if len(unsure) == 0 {
		return nil
	}
	failures := map[tbls.PublicKey]error{}
	if err := book.Read(c.ctx, unsure); err != nil {
		for _, k := range unsure {
			failures[k.Public] = fmt.Errorf("cannot tell whether another pool has claimed it: %w", err)
		}
	}
	return failures
}

// perhapsSent returns those of some keys whose first import has no switch in the log, although an earlier run may have
// sent one: the mandate is open, and the claim is ours or cannot be read. A block can take that switch until it expires.
func (c *command) perhapsSent(keys []WholeKey) map[tbls.PublicKey]bool {
	sent := map[tbls.PublicKey]bool{}
	var secrets []*tbls.SecretKey
	for _, key := range keys {
		public := key.Secret.PublicKey()
		if v := c.State().Validator(manifest.ImportID(public)); isImporting(v) && v.Newest() == nil {
			sent[public], secrets = true, append(secrets, key.Secret)
		}
	}
	if len(secrets) == 0 || c.CheckCurrent() != nil {
		return sent
	}
	_, read, _ := c.openClaims(secrets) // a failure leaves them all in doubt
	for _, k := range read {
		sent[k.Public] = k.Ours()
	}
	return sent
}

// ReleaseClaims lets other pools import those of some keys for which this pool can never sign again, and waits until that
// is final. It passes over the others, and returns how many claims the pool held of the former.
//
// It follows Stop, and is no part of that, so that the owner gets the keys' history with no further wait.
func (p *Pool) ReleaseClaims(ctx context.Context, secrets []*tbls.SecretKey) (released int, _ error) {
	c := p.newCommand(ctx)
	if err := c.read(); err != nil {
		return 0, err
	}
	var validatorIDs []manifest.Digest
	for _, secret := range secrets {
		validatorIDs = append(validatorIDs, manifest.ImportID(secret.PublicKey()))
	}
	if err := c.survey(c.current(validatorIDs)); err != nil {
		return 0, err
	}
	secrets = slices.DeleteFunc(slices.Clone(secrets), func(secret *tbls.SecretKey) bool {
		return !c.hasEnded(manifest.ImportID(secret.PublicKey()))
	})
	book, keys, err := claims.Open(ctx, c.sender, c.claimWitnesses, secrets)
	if err != nil {
		return 0, err
	}
	released = len(filter(keys, (*claims.Key).Ours))
	// Another pool can have claimed a key only after our release, and waits for finality itself.
	return released, book.Reach(ctx, claims.Release, filter(keys, func(k *claims.Key) bool { return !k.Taken() }))
}

// hasEnded reports whether a surveyed key's stop is final, and has its certificate if the pool ever had the key.
// The fold takes no import after a stop, so a command that still goes by the claim can do nothing with it.
func (c *command) hasEnded(validatorID manifest.Digest) bool {
	v := c.FinalState().Validator(validatorID)
	if v == nil || !v.Stopped() {
		return false
	}
	_, isCertified := c.keys[validatorID].StopHistory()
	return v.StoppedUnused() || isCertified
}

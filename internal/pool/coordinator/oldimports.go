package coordinator

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/base/wait"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/pool/calls"
	"github.com/splitkey/splitkey/internal/pool/claims"
)

// claimOldImports ends a migration. It writes the members' claim of each key that the pool has imported before there were
// claims, and waits until those are final.
func (c *command) claimOldImports() error {
	unsigned := slices.Collect(c.State().Like((*validator).NeedsMembersClaim))
	if len(unsigned) == 0 {
		return nil
	}
	signed := map[tbls.PublicKey]tbls.Signature{}
	// A member takes the new hot key only once its own node has the opening final.
	for _, pause := range []time.Duration{0, 2 * time.Second, 8 * time.Second, 20 * time.Second} {
		if len(unsigned) > 0 {
			wait.Sleep(c.ctx, pause)
			if err := c.signClaims(unsigned, signed); err != nil {
				return err
			}
			unsigned = filter(unsigned, func(v *validator) bool { return signed[v.PublicKey] == tbls.Signature{} })
		}
	}
	book, keys, err := claims.OpenByMembers(c.ctx, c.sender, c.claimWitnesses, signed)
	if err == nil {
		err = book.Reach(c.ctx, claims.Take, keys)
	}
	if err != nil {
		return fmt.Errorf("the pool is migrated, but the claims of its imported keys are not final, so run `splitkey pool migrate` again: %w", err)
	}
	for _, k := range filter(keys, (*claims.Key).Taken) {
		err = errors.Join(err, fmt.Errorf("the pool is migrated, but it signs for validator %v, and %w. "+
			"Run `splitkey pool stop` in one of the two at once", k.Public, claims.ErrTaken))
	}
	if len(unsigned) > 0 {
		err = errors.Join(err, fmt.Errorf("%w: too few members of %d have signed, such as those of %v. "+
			"Run `splitkey pool migrate` again once they run this release", ErrUnclaimed, len(unsigned), unsigned[0].PublicKey))
	}
	return err
}

// ErrUnclaimed ends a migration that is final, and has yet to claim some keys.
var ErrUnclaimed = errors.New("the pool is migrated, but could not claim all of its imported keys")

// signClaims adds each signature on keyapi.ClaimMessage that the members of some validators can make.
func (c *command) signClaims(validators []*validator, signed map[tbls.PublicKey]tbls.Signature) error {
	clear(c.silent)
	keys, err := c.surveyed(validators)
	var signings []*calls.Signing
	for _, k := range keys {
		for _, held := range k.Held() {
			signings = append(signings, &calls.Signing{Sharing: &held.Sharing})
		}
	}
	c.ask(func(conns *calls.Conns) {
		calls.Ask(conns, keyapi.SignClaim, signings, func(s *calls.Signing, ask calls.Asker[keyapi.SharingName, []byte]) {
			calls.AskMembers(s, ask, keyapi.SharingName{PublicKey: s.Sharing.PublicKey, Digest: s.Sharing.Digest()})
		})
	})
	for _, s := range signings {
		if signature, err := s.Combine(keyapi.ClaimMessage()); err == nil {
			signed[s.Sharing.PublicKey] = signature
		}
	}
	return cmp.Or(err, c.ctx.Err())
}

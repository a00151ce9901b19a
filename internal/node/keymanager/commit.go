package keymanager

import (
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// commit serves the Commit step: it verifies and saves certificates. A certificate turns our pending share into one that
// may sign, and gives any older share a signing limit.
func (pc *poolConnection) commit(certificates []manifest.Certificate) ([]keyapi.Committed, []error) {
	verified, refusals := inParallel(pc.Manager, certificates, func(cert manifest.Certificate) (*manifest.Certificate, error) {
		if err := pc.pool.Allows(cert.ValidatorParameters); err != nil {
			return nil, err
		}
		if err := cert.Verify(); err != nil {
			return nil, err
		}
		// With no chain we cannot tell, and must still learn of the resharing, so that our old share gets its limit.
		if cert.Generation > 0 && pc.Host.Chain() != nil {
			if err := pc.checkLimit(cert.LowWatermark); err != nil {
				return nil, err
			}
		}
		return &cert, nil
	})
	refuseAll(refusals, pc.learn(slices.DeleteFunc(slices.Clone(verified), func(c *manifest.Certificate) bool { return c == nil })))

	c := pc.ShareDB.Contents()
	answers, more := inParallel(pc.Manager, verified, func(cert *manifest.Certificate) (keyapi.Committed, error) {
		if cert == nil {
			return keyapi.Committed{}, nil // refused above
		}
		return pc.confirm(c, cert)
	})
	for i := range refusals {
		refusals[i] = errors.Join(refusals[i], more[i])
	}
	return answers, refusals
}

// confirm answers for one certificate: it says whether our disk holds that certificate with a share. Only then do we
// sign the deposit, and only if every member has signed a receipt.
func (pc *poolConnection) confirm(c *sharedb.Contents, cert *manifest.Certificate) (a keyapi.Committed, _ error) {
	if unsaved, err := c.IsNews(cert); err != nil || unsaved {
		return a, err
	}
	held := c.Validators[cert.PublicKey].Newest()
	if held.Generation != cert.Generation {
		return a, errReshared
	}
	if !held.LowWatermark.Covers(cert.LowWatermark) {
		return a, fmt.Errorf("we sign with it from epoch %d already", held.LowWatermark.Target)
	}
	if a.Holds = held.Share != nil; a.Holds && !cert.Imported() && cert.FullyHeld() {
		a.Deposit = signPartial(held.Share, cert.Deposit().SigningRoot(pc.self.Network.GenesisForkVersion))
	}
	return a, nil
}

func signPartial(share *tbls.SecretKey, root duty.Root) []byte {
	partial := share.SignPartial(tbls.Hash(root[:]))
	return partial[:]
}

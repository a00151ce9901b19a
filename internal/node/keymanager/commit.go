package keymanager

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// commit serves the Commit step: it verifies and saves certificates. A certificate turns our pending share into one that
// may sign, and gives any older share a signing limit.
func (pc *poolConnection) commit(certificates []manifest.Certificate) ([]keyapi.Committed, []error) {
	_, refusals := inParallel(pc.Manager, certificates, func(cert manifest.Certificate) (keyapi.None, error) {
		if cert.Pool != pc.pool {
			return keyapi.None{}, errors.New("it is another pool's certificate")
		}
		return keyapi.None{}, cert.Verify()
	})
	var verified []*manifest.Certificate
	for i := range certificates {
		if refusals[i] == nil {
			verified = append(verified, &certificates[i])
		}
	}
	before := pc.ShareDB.Contents()
	refuseAll(refusals, pc.learnFromPool(verified))

	c := pc.ShareDB.Contents()
	var accepted []int
	for i := range certificates {
		if refusals[i] == nil {
			accepted = append(accepted, i)
		}
	}
	answers := make([]keyapi.Committed, len(certificates))
	inParallel(pc.Manager, accepted, func(i int) (none keyapi.None, _ error) {
		answers[i], refusals[i] = pc.confirm(c, &certificates[i])
		answers[i].Cleared = clearedBefore(before, &certificates[i])
		answers[i].ClearedOther = clearedOtherSharing(before, c, &certificates[i])
		return none, nil
	})
	return answers, refusals
}

// clearedBefore returns the low watermark of the import that a certificate renews, if we had cleared that import.
func clearedBefore(c *sharedb.Contents, cert *manifest.Certificate) *duty.Watermark {
	v, known := c.Validators[cert.PublicKey]
	if !known || v.Doppelganger.State != sharedb.DoppelgangerCleared ||
		!cert.ImportName().Renews(v.Newest().ImportName()) {
		return nil
	}
	return &v.Newest().LowWatermark
}

// clearedOtherSharing is clearedBefore for an import that was dealt anew.
func clearedOtherSharing(before, after *sharedb.Contents, cert *manifest.Certificate) *duty.Watermark {
	v, known := before.Validators[cert.PublicKey]
	now, stays := after.Validators[cert.PublicKey]
	if !known || !stays || v.Doppelganger.State != sharedb.DoppelgangerCleared || !cert.Imported() || cert.Generation > 0 {
		return nil
	}
	if digest := cert.Digest(); v.Newest().Digest() == digest || now.Newest().Digest() != digest {
		return nil
	}
	return &v.Newest().LowWatermark
}

// learnFromPool is learn, with the later records that the pool has shown us.
func (pc *poolConnection) learnFromPool(certificates []*manifest.Certificate) error {
	return pc.learn(certificates, pc.recordsOf)
}

// confirm answers for one certificate: it says whether our disk holds that sharing as certified, with a share. Only
// then do we sign the deposit, and only if every member has signed a receipt.
func (pc *poolConnection) confirm(c *sharedb.Contents, cert *manifest.Certificate) (a keyapi.Committed, _ error) {
	if err := cmp.Or(pc.log.Backs(cert), c.CheckFits(&cert.Sharing)); err != nil {
		return a, err
	}
	held := c.Validators[cert.PublicKey].Find(cert.Digest())
	if held == nil || held.Share == nil {
		return a, nil
	}
	if cert.Generation == 0 && !held.LowWatermark.Covers(cert.LowWatermark) {
		return a, fmt.Errorf("we have another import of it, which signs from epoch %d", held.LowWatermark.Target)
	}
	a.Holds = true
	if !cert.Imported() && cert.FullyHeld() && !pc.log.Validators[cert.Ticket].GivenUp {
		a.Deposit = signPartial(held.Share, cert.Deposit().SigningRoot(pc.self.Network.GenesisForkVersion))
	}
	return a, nil
}

func signPartial(share *tbls.SecretKey, root duty.Root) []byte {
	partial := share.SignPartial(tbls.Hash(root[:]))
	return partial[:]
}

package keymanager

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

// validator returns one of this pool's validators. Another pool's validator counts as unknown.
func (pc *poolConnection) validator(c *sharedb.Contents, key tbls.PublicKey) (sharedb.ValidatorShares, error) {
	validator, known := c.Validators[key]
	if !known || pc.pool.Allows(validator.Newest().ValidatorParameters) != nil {
		return sharedb.ValidatorShares{}, sharedb.ErrUnknown
	}
	return validator, nil
}

// handOver serves the Handover step, in which we are a former member. For each pending reshare, we promise that our old
// share signs nothing over a signing limit. The limit is enforced and saved before the promise is signed. We hand each
// generation over to only one pending reshare, so two new committees cannot both get a threshold of handovers.
func (pc *poolConnection) handOver(requests []keyapi.HandoverRequest) ([]manifest.Handover, []error) {
	signedHandovers, refusals := inParallel(pc.Manager, requests, func(h keyapi.HandoverRequest) (manifest.Handover, error) {
		if !pc.guardian {
			return manifest.Handover{}, errNoGuardian
		}
		return manifest.Handover{From: pc.self.ID}, h.Verify()
	})
	pc.updateEach(refusals, func(c *sharedb.Contents, i int) error {
		next, limit := &requests[i].Sharing, requests[i].SigningLimit
		validator, err := pc.validator(c, next.PublicKey)
		if err != nil {
			return err
		}
		held := validator.Newest()
		switch {
		case !next.Follows(&held.Certificate):
			return errors.New("this record does not follow the one that we have")
		case held.PendingReshare != nil && held.PendingReshare.Sharing.Digest() != next.Digest():
			return errors.New("we have released it to other members")
		case validator.Doppelganger.State != sharedb.DoppelgangerCleared:
			return errDoppelgangerCheck
		}
		if limit = limit.Max(held.LowWatermark); held.Share != nil {
			if limit, err = pc.Host.SetSigningLimit(next.PublicKey, held.Generation, limit); err != nil {
				return err
			}
		}
		c.Change(next.PublicKey, func(validator *sharedb.ValidatorShares) {
			held := validator.Newest()
			held.LowerSigningLimit(limit)
			held.PendingReshare, signedHandovers[i].SigningLimit = &requests[i].PendingReshare, *held.SigningLimit
		})
		return nil
	})
	for i := range signedHandovers {
		if refusals[i] == nil {
			signedHandovers[i].Signature = manifest.Sign(pc.identity, signedHandovers[i].Digest(requests[i].Sharing.Digest()))
		}
	}
	return signedHandovers, refusals
}

var (
	errDoppelgangerCheck = errors.New("the key is still watched for running elsewhere")
	errReshared          = errors.New("it has been reshared since")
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

// list serves the List step. Its pages name this pool's validators of which we hold a share, and this pool's new keys of
// which we hold a pending share.
func (pc *poolConnection) list(numbers []int) ([]keyapi.Page, []error) {
	var keys []keyapi.Inquiry
	c := pc.ShareDB.Contents()
	for _, validator := range c.Validators {
		if validator.Held() && validator.Newest().Pool == pc.pool.Key {
			keys = append(keys, keyapi.Listed(&validator.Newest().Sharing))
		}
	}
	for _, p := range c.Pending {
		if p.Pool == pc.pool.Key && p.Generation == 0 {
			keys = append(keys, keyapi.Inquiry{PublicKey: p.PublicKey})
		}
	}
	slices.SortFunc(keys, func(a, b keyapi.Inquiry) int { return bytes.Compare(a.PublicKey[:], b.PublicKey[:]) })
	pages := slices.Collect(slices.Chunk(keys, keyapi.PageSize))
	return inTurn(func(number int) (keyapi.Page, error) {
		if number < 0 || number >= len(pages) {
			return keyapi.Page{Pages: len(pages)}, nil
		}
		return keyapi.Page{Pages: len(pages), Keys: pages[number]}, nil
	})(numbers)
}

// survey serves the Survey step: it says which shares we hold of each validator. It adds any certificate that is newer
// than the pool's, and any pending reshare, since the pool's registry may be an old backup.
func (pc *poolConnection) survey(inquiries []keyapi.Inquiry) ([]keyapi.Holding, []error) {
	c := pc.ShareDB.Contents()
	pending := map[tbls.PublicKey][]uint32{}
	for _, p := range c.Pending {
		if p.Pool == pc.pool.Key {
			pending[p.PublicKey] = append(pending[p.PublicKey], p.Generation)
		}
	}
	return inTurn(func(q keyapi.Inquiry) (keyapi.Holding, error) {
		validator, unknown := pc.validator(c, q.PublicKey)
		h := keyapi.Holding{Pending: pending[q.PublicKey], DoppelgangerChecking: validator.Doppelganger.State == sharedb.DoppelgangerChecking, DoppelgangerDetected: validator.Doppelganger.State == sharedb.DoppelgangerDetected}
		for _, held := range validator.Generations {
			if held.Share != nil {
				h.Generations = append(h.Generations, held.Generation)
			}
		}
		if unknown == nil {
			if h.PendingReshare = validator.Newest().PendingReshare; validator.Newest().Generation >= q.Generations {
				h.Newer = &validator.Newest().Certificate
			}
		}
		return h, nil
	})(inquiries)
}

// exit serves the Exit step with our partial signatures. The validator index needs no check: the chain rejects an exit
// that this key has signed for another validator's index.
func (pc *poolConnection) exit(orders []keyapi.ExitOrder) ([]keyapi.ExitPartial, []error) {
	c, chain := pc.ShareDB.Contents(), pc.Host.Chain()
	pc.Log.Warn("a pool asks for voluntary exits", "pool", pc.pool.Name, "validators", len(orders))
	return inParallel(pc.Manager, orders, func(o keyapi.ExitOrder) (keyapi.ExitPartial, error) {
		if chain == nil {
			return nil, errNoChain
		}
		validator, err := pc.validator(c, o.PublicKey)
		if err != nil {
			return nil, err
		}
		if held := validator.Newest(); held.Generation == o.Generation && held.Share != nil {
			return signPartial(held.Share, chain.ExitRoot(o.Epoch, o.Index)), nil
		}
		return nil, fmt.Errorf("we have no share of generation %d", o.Generation)
	})
}

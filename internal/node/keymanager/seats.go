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

// validator returns one of this pool's validators. Another pool's is as good as unknown.
func (v *poolConnection) validator(c *sharedb.Contents, key tbls.PublicKey) (sharedb.ValidatorShares, error) {
	validator, known := c.Validators[key]
	if !known || v.pool.Allows(validator.Newest().ValidatorParameters) != nil {
		return sharedb.ValidatorShares{}, sharedb.ErrUnknown
	}
	return validator, nil
}

// handOver promises, once that is on disk, to stop signing in favour of one heir and no other.
func (v *poolConnection) handOver(requests []keyapi.HandoverRequest) ([]manifest.Handover, []error) {
	signedHandovers, refusals := inParallel(v.Manager, requests, func(h keyapi.HandoverRequest) (manifest.Handover, error) {
		if !v.guardian {
			return manifest.Handover{}, errNoGuardian
		}
		return manifest.Handover{From: v.self.ID}, h.Verify()
	})
	v.durably(refusals, func(c *sharedb.Contents, i int) error {
		successor, limit := &requests[i].Sharing, requests[i].SigningLimit
		validator, err := v.validator(c, successor.PublicKey)
		if err != nil {
			return err
		}
		held := validator.Newest()
		switch {
		case !successor.Follows(&held.Certificate):
			return errors.New("this record does not follow the one that we have")
		case held.PendingReshare != nil && held.PendingReshare.Sharing.Digest() != successor.Digest():
			return errors.New("we have released it to other members")
		case validator.Doppelganger.State != sharedb.DoppelgangerCleared:
			return errDoppelgangerCheck
		}
		if limit = limit.Max(held.LowWatermark); held.Share != nil {
			if limit, err = v.Host.SetSigningLimit(successor.PublicKey, held.Generation, limit); err != nil {
				return err
			}
		}
		c.Change(successor.PublicKey, func(validator *sharedb.ValidatorShares) {
			held := validator.Newest()
			held.LowerSigningLimit(limit)
			held.PendingReshare, signedHandovers[i].SigningLimit = &requests[i].PendingReshare, *held.SigningLimit
		})
		return nil
	})
	for i := range signedHandovers {
		if refusals[i] == nil {
			signedHandovers[i].Signature = manifest.Sign(v.identity, signedHandovers[i].Digest(requests[i].Sharing.Digest()))
		}
	}
	return signedHandovers, refusals
}

var (
	errDoppelgangerCheck = errors.New("the key is still watched for running elsewhere")
	errReshared          = errors.New("it has been reshared since")
)

// commit puts certificates in force. Only then, and only if every member has signed for its share, do we sign the deposit.
func (v *poolConnection) commit(certificates []manifest.Certificate) ([]keyapi.Committed, []error) {
	verified, refusals := inParallel(v.Manager, certificates, func(cert manifest.Certificate) (*manifest.Certificate, error) {
		if err := v.pool.Allows(cert.ValidatorParameters); err != nil {
			return nil, err
		}
		if err := cert.Verify(); err != nil {
			return nil, err
		}
		return &cert, nil
	})
	refuseAll(refusals, v.learn(slices.DeleteFunc(slices.Clone(verified), func(c *manifest.Certificate) bool { return c == nil })))

	c := v.ShareDB.Contents()
	answers, more := inParallel(v.Manager, verified, func(cert *manifest.Certificate) (keyapi.Committed, error) {
		if cert == nil {
			return keyapi.Committed{}, nil // refused above
		}
		return v.confirm(c, cert)
	})
	for i := range refusals {
		refusals[i] = errors.Join(refusals[i], more[i])
	}
	return answers, refusals
}

// confirm says whether what is on our disk is this certificate, with a share.
func (v *poolConnection) confirm(c *sharedb.Contents, cert *manifest.Certificate) (a keyapi.Committed, _ error) {
	if unsaved, err := c.Weigh(cert); err != nil || unsaved {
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
		a.Deposit = signPartial(held.Share, cert.Deposit().SigningRoot(v.self.Network.GenesisForkVersion))
	}
	return a, nil
}

func signPartial(share *tbls.SecretKey, root duty.Root) []byte {
	partial := share.SignPartial(tbls.Hash(root[:]))
	return partial[:]
}

// list gives pages of this pool's validators of which we hold a share, and of its new keys of which one is pending.
func (v *poolConnection) list(numbers []int) ([]keyapi.Page, []error) {
	var keys []keyapi.Inquiry
	c := v.ShareDB.Contents()
	for _, validator := range c.Validators {
		if validator.Held() && validator.Newest().Pool == v.pool.Key {
			keys = append(keys, keyapi.Listed(&validator.Newest().Sharing))
		}
	}
	for _, p := range c.Pending {
		if p.Pool == v.pool.Key && p.Generation == 0 {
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

// survey says what we hold of each validator, and shows what the pool may have forgotten.
func (v *poolConnection) survey(inquiries []keyapi.Inquiry) ([]keyapi.Holding, []error) {
	c := v.ShareDB.Contents()
	pending := map[tbls.PublicKey][]uint32{}
	for _, p := range c.Pending {
		if p.Pool == v.pool.Key {
			pending[p.PublicKey] = append(pending[p.PublicKey], p.Generation)
		}
	}
	return inTurn(func(q keyapi.Inquiry) (keyapi.Holding, error) {
		validator, unknown := v.validator(c, q.PublicKey)
		h := keyapi.Holding{Pending: pending[q.PublicKey], DoppelgangerChecking: validator.Doppelganger.State == sharedb.DoppelgangerChecking, DoppelgangerDetected: validator.Doppelganger.State == sharedb.DoppelgangerDetected}
		h.DoppelgangerBlocked = h.DoppelgangerChecking && v.Host.NoLiveness()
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

// exit signs for whatever index the pool names: under this key, one for another index is worth nothing.
func (v *poolConnection) exit(orders []keyapi.ExitOrder) ([]keyapi.ExitPartial, []error) {
	c, chain := v.ShareDB.Contents(), v.Host.Chain()
	v.Log.Warn("a pool asks for voluntary exits", "pool", v.pool.Name, "validators", len(orders))
	return inParallel(v.Manager, orders, func(o keyapi.ExitOrder) (keyapi.ExitPartial, error) {
		if chain == nil {
			return nil, errNoChain
		}
		validator, err := v.validator(c, o.PublicKey)
		if err != nil {
			return nil, err
		}
		if held := validator.Newest(); held.Generation == o.Generation && held.Share != nil {
			return signPartial(held.Share, chain.ExitRoot(o.Epoch, o.Index)), nil
		}
		return nil, fmt.Errorf("we have no share of generation %d", o.Generation)
	})
}

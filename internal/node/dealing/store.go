package dealing

import (
	"cmp"
	"errors"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/node/keyenv"
)

// Store serves the Store step. It makes our share from the deals of the chosen dealers, and saves it as a pending share.
// It signs the receipt only once the share is on disk.
func (s *Sessions) Store(choices []keyapi.Choice) ([]keyapi.Receipt, []error) {
	d := s.dealer
	pending, refusals := keyenv.InParallel(d.Env, choices, s.finish)
	var left *room // counted inside the update, so that no other update can make it stale
	d.UpdateEach(refusals, func(c *sharedb.Contents, i int) (changed bool, _ error) {
		p := pending[i]
		if _, share := c.ShareOf(p.PublicKey, p.Digest()); share != nil {
			return false, nil
		}
		if left == nil {
			left = roomIn(c, s.pool)
		}
		if err := cmp.Or(c.CheckFits(&p.Sharing), c.CheckNotLeftOut(&p.Sharing)); err != nil {
			return false, err
		}
		if err := left.reserve(&p); err != nil {
			return false, err
		}
		c.Pending[p.Digest()] = p
		c.AddPeers(s.recordsOf(&p.Sharing)...)
		return true, nil
	})
	receipts := make([]keyapi.Receipt, len(choices))
	for i, p := range pending {
		if refusals[i] == nil {
			receipts[i] = ReceiptFor(d.ShareDB.Contents(), &p.Sharing)
		}
	}
	return receipts, refusals
}

func (s *Sessions) finish(choice keyapi.Choice) (p sharedb.PendingShare, err error) {
	session := s.open[choice.Session]
	if session == nil {
		return p, errNotOpen
	}
	p = sharedb.PendingShare{Mandate: session.Mandate, Expiry: session.Expiry, Import: session.IsImport(), HotKey: s.hotKey}
	p.Backed = session.isBacked
	if p.Sharing, p.Share, err = session.Finish(choice.Dealers); err != nil {
		return p, err
	}
	err = manifest.CheckValidatorID(p.ValidatorID, p.PublicKey, p.Imported())
	held, known := s.dealer.ShareDB.Contents().Validators.Find(p.PublicKey)
	if err == nil && (p.Import && p.Generation == 0 || known && held.Newest().Pool != s.pool) {
		err = s.dealer.CheckNoOtherPoolHas(s.pool, p.PublicKey)
	}
	return p, err
}

// ReceiptFor signs that our share of a sharing is on disk.
func ReceiptFor(c *sharedb.Contents, s *manifest.Sharing) keyapi.Receipt {
	return keyapi.Receipt{Sharing: *s, Signature: manifest.Sign(c.Identity, s.Digest())}
}

// ProveSwitch serves the ProveSwitch step. It needs no session, so a command that was killed can go on with its shares.
func (d *Dealer) ProveSwitch(head *poolstate.State, requests []keyapi.SwitchRequest) ([][]byte, []error) {
	c := d.ShareDB.Contents()
	stalled := d.CheckFinalises(head.Pool)
	partials, refusals := keyenv.InParallel(d.Env, requests, func(r keyapi.SwitchRequest) ([]byte, error) {
		p, pending := c.Pending[r.Digest]
		if !pending || p.Pool != head.Pool {
			return nil, sharedb.ErrUnknown
		}
		if stalled != nil {
			return nil, stalled
		}
		message, err := proofMessage(head, &p, r.Receipts)
		if err != nil {
			return nil, err
		}
		partial := p.Share.SignPartial(message)
		return partial[:], nil
	})
	// A new key's certificate takes its receipts, and no command may come back to bring them.
	d.UpdateEach(refusals, func(c *sharedb.Contents, i int) (changed bool, _ error) {
		p, pending := c.Pending[requests[i].Digest]
		if !pending || p.Generation > 0 || p.Receipts != nil {
			return false, nil
		}
		p.Receipts = requests[i].Receipts
		c.Pending[requests[i].Digest] = p
		return true, nil
	})
	return partials, refusals
}

// proofMessage returns what our share signs for its switch, or why it does not.
func proofMessage(head *poolstate.State, p *sharedb.PendingShare, receipts []manifest.Signature) (*tbls.Digest, error) {
	if p.Import {
		return nil, errors.New("only the whole key may prove an import")
	}
	if v := head.Validator(p.ValidatorID); v == nil || v.Open == nil || v.Open.Mandate != p.Mandate || p.Expiry == 0 {
		return nil, errors.New("the pool's log has closed its mandate")
	}
	if err := p.CheckReceipts(receipts); err != nil {
		return nil, err
	}
	if p.Generation == 0 && slices.Contains(receipts, manifest.Signature{}) {
		return nil, errors.New("a new key takes the receipt of every member")
	}
	change, err := head.SwitchOf(&p.Sharing, duty.Watermark{})
	if err != nil {
		return nil, err
	}
	return head.ProofMessage(change, p.Expiry)
}

package keymanager

import (
	"cmp"
	"errors"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/node/keyenv"
)

// signDeposits serves the SignDeposit step. A new key's certificate shows that its switch is final, and that every member
// has its share on disk.
func (pc *poolConnection) signDeposits(requests []keyapi.SwitchRequest) ([][]byte, []error) {
	unsaved := pc.m.syncer.Learn(pc.ShareDB.Contents().FirstCertificates(pc.log.Final), nil)
	c := pc.ShareDB.Contents()
	return keyenv.InParallel(pc.Env, requests, func(r keyapi.SwitchRequest) ([]byte, error) {
		validator, _ := c.Of(pc.pool, r.PublicKey)
		held := validator.Find(r.Digest)
		if held == nil || held.Share == nil {
			return nil, cmp.Or(unsaved, errors.New("we have no certified share of it; its switch may not be final here yet"))
		}
		if err := cmp.Or(pc.checkTakesDeposits(), pc.log.Final.Backs(&held.Certificate)); err != nil {
			return nil, err
		}
		switch {
		case held.Imported():
			return nil, errors.New("an imported key takes no first deposit")
		case !held.FullyHeld() && (slices.Contains(r.Receipts, manifest.Signature{}) || held.CheckReceipts(r.Receipts) != nil):
			return nil, errors.New("not every member has signed that it holds its share")
		}
		if err := pc.log.Head.Validator(held.ValidatorID).CheckFirstDeposit(); err != nil {
			return nil, err
		}
		if err := pc.log.Final.CheckLeads(held.ValidatorID); err != nil {
			return nil, err
		}
		return signPartial(held.Share, held.Deposit().SigningRoot(c.Record.Network.GenesisForkVersion)), nil
	})
}

// checkTakesDeposits guards a pool none of whose beacon nodes was upgraded for Izar.
func (pc *poolConnection) checkTakesDeposits() error {
	if chain := pc.Host.Chain(); chain != nil {
		if slot, _ := chain.SlotAt(pc.Host.Now()); chain.RulesAt(slot).HashBased {
			return errors.New("by our beacon node Izar has come, and the chain only refunds a deposit for a BLS key: upgrade the pool's nodes")
		}
	}
	return nil
}

func signPartial(share *tbls.SecretKey, root duty.Root) []byte {
	partial := share.SignPartial(tbls.Hash(root[:]))
	return partial[:]
}

// topUp serves the TopUp step with our partial signatures on further deposits.
func (pc *poolConnection) topUp(requests []keyapi.TopUpRequest) ([][]byte, []error) {
	c := pc.ShareDB.Contents()
	return keyenv.InParallel(pc.Env, requests, func(r keyapi.TopUpRequest) ([]byte, error) {
		if err := pc.checkTakesDeposits(); err != nil {
			return nil, err
		}
		if !pc.log.Final.AllowsTopUp(r.TopUp) {
			return nil, errors.New("a further deposit takes a mandate of the pool's guardian, which must be final")
		}
		validator, _ := c.Of(pc.pool, r.Key.BLS)
		held := validator.Find(r.Sharing)
		// A thief of the hot key can log our key under another validator id, whose address is another.
		if held == nil || held.Share == nil || held.ValidatorID != r.ValidatorID {
			return nil, sharedb.ErrUnknown
		}
		// A lying node can show this very validator id with another address, so our certificate decides.
		if !held.Imported() && held.Credentials.Address() != r.Credentials.Address() {
			return nil, errors.New("the key was made for another withdrawal address")
		}
		// The first deposit that reaches the chain chooses the address, and we do not know an imported key's.
		if held.Imported() && !validator.Indexed {
			return nil, errors.New("our node does not know this imported key, so this could be its first deposit")
		}
		return signPartial(held.Share, r.Deposit().SigningRoot(c.Record.Network.GenesisForkVersion)), nil
	})
}

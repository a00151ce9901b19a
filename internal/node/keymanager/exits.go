package keymanager

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
	"github.com/splitkey/splitkey/internal/node/keyenv"
)

// showExits serves the ShowExits step. We note only keys of which we have a share, which bounds the memory.
func (pc *poolConnection) showExits(mandates []mandate.Mandate) ([]keyapi.None, []error) {
	c := pc.ShareDB.Contents()
	stale := pc.CheckFreshHead(pc.pool)
	return keyapi.InTurn(func(m mandate.Mandate) (none keyapi.None, _ error) {
		permit, err := pc.log.PermitExit(&m, pc.Host.Now())
		if err = cmp.Or(stale, err); err != nil {
			return none, err
		}
		for _, named := range m.Exit.Validators {
			if v, known := c.Of(pc.pool, named.Key.BLS); known && v.Newest().ValidatorID == named.ValidatorID {
				pc.exits[named.Key.BLS] = permit
			}
		}
		return none, nil
	})(mandates)
}

// exit serves the Exit step with our partial signatures.
// The chain rejects an exit with another validator's index, but a pool may save an exit and find that out years later.
// So the pool's index must be the one that we have, if we have one. Before the deposit any index is signed:
// the mandate allows this key's exit, and the signature can end no other validator.
func (pc *poolConnection) exit(orders []keyapi.ExitOrder) ([]keyapi.ExitPartial, []error) {
	c := pc.ShareDB.Contents()
	chain, outdated := pc.Host.Chain(), pc.CheckFreshHead(pc.pool)
	unfinalised := pc.CheckFinalises(pc.pool)
	pc.Log.Warn("a pool asks for voluntary exits", "pool", pc.log.Head.Definition.Name, "validators", len(orders))
	return keyenv.InParallel(pc.Env, orders, func(o keyapi.ExitOrder) (keyapi.ExitPartial, error) {
		if chain == nil {
			return nil, keyenv.ErrNoChain
		}
		validator, known := c.Of(pc.pool, o.PublicKey)
		if !known {
			return nil, sharedb.ErrUnknown
		}
		permit, shown := pc.exits[o.PublicKey]
		if !shown {
			return nil, errors.New("an exit takes a mandate of the pool's guardian")
		}
		if err := cmp.Or(outdated, pc.log.MayExit(permit, validator.Newest().ValidatorID, pc.Host.Now())); err != nil {
			return nil, err
		}
		if permit.ByDelegate() && unfinalised != nil { // a dead fork has recent heads, and may lack the revocation
			return nil, unfinalised
		}
		if validator.Indexed && validator.Index != o.Index {
			return nil, fmt.Errorf("its index is %d by our beacon node, and %d by the pool's", validator.Index, o.Index)
		}
		held := validator.Latest(o.Generation)
		if o.Sharing != (manifest.Digest{}) {
			held = validator.Find(o.Sharing)
		}
		if held == nil || held.Share == nil {
			return nil, fmt.Errorf("we have no share of generation %d", o.Generation)
		}
		return signPartial(held.Share, chain.ExitRoot(o.Epoch, o.Index)), nil
	})
}

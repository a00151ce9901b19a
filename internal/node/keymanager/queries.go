package keymanager

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/sharedb"
)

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
		h.DoppelgangerBlocked = h.DoppelgangerChecking && pc.Host.NoLiveness()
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

// exit serves the Exit step with our partial signatures.
// The chain rejects an exit with another validator's index, but a pool may save an exit and find that out years later.
// So the pool's index must be the one that we have, if we have one.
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
		if validator.Indexed && validator.Index != o.Index {
			return nil, fmt.Errorf("its index is %d by our beacon node, and %d by the pool's", validator.Index, o.Index)
		}
		if held := validator.Newest(); held.Generation == o.Generation && held.Share != nil {
			return signPartial(held.Share, chain.ExitRoot(o.Epoch, o.Index)), nil
		}
		return nil, fmt.Errorf("we have no share of generation %d", o.Generation)
	})
}

package driver

import (
	"fmt"

	"github.com/splitkey/splitkey/internal/base/txmss"
	"github.com/splitkey/splitkey/internal/base/vrf"
	"github.com/splitkey/splitkey/internal/base/xmss"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/signing"
	"github.com/splitkey/splitkey/internal/core/slashing"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/izarkey"
)

// Tables has the tables of the operator's leanXMSS keys. An izarkey.Tables is one. It is called beside the loop.
type Tables interface {
	Leaf(*izarkey.Certificate, uint32) (*txmss.Entry, xmss.Path, error)
	Reveal(h *izarkey.Holding, slot uint64) (*vrf.Proof, error)
}

// leafStore is the folder as a slashing.LeafStore.
type leafStore struct{ *Folder }

func (s leafStore) holding(v *cluster.Validator) *izarkey.Holding {
	if v == nil || s.Tables == nil {
		return nil
	}
	return s.ShareDB.Contents().IzarKey(v.PublicKey)
}

func (s leafStore) Secrets(v *cluster.Validator) *txmss.Secrets {
	return s.holding(v).Secrets(v.Generation)
}

func (s leafStore) Leaf(v *cluster.Validator, leaf uint32) (*txmss.Entry, xmss.Path, error) {
	h := s.holding(v)
	if h == nil {
		return nil, xmss.Path{}, slashing.ErrNoIzarKey
	}
	return s.Tables.Leaf(&h.Certificate, leaf)
}

// withReveal adds the proposer's VRF proof to a request for a block under Izar. It runs beside the loop.
func (d *Driver) withReveal(q duty.Query) (_ duty.Query, err error) {
	if q.Kind != duty.KindProposal || q.Fork != duty.Izar {
		return q, nil
	}
	h := leafStore{d.folder}.holding(d.InService().Validator(q.Proposer))
	if h == nil || q.VRFRoot == nil {
		return q, slashing.ErrNoIzarKey
	}
	if q.VRFProof, err = d.folder.Tables.Reveal(h, uint64(q.Slot)); err != nil {
		return q, fmt.Errorf("%w: %w", slashing.ErrNoIzarKey, err)
	}
	return q, nil
}

func (d *Driver) newGrinders() *queue[signing.Grind] {
	workers := make([]worker[signing.Grind], max(1, d.platform.Cores()-1))
	for i := range workers {
		workers[i] = d.grind
	}
	return newQueue(d.platform, 1, workers...)
}

func (d *Driver) grind(jobs []signing.Grind) (done func()) {
	if !d.platform.Wall().Before(d.chain.DueAt(jobs[0].Duty)) {
		return func() {}
	}
	ground := jobs[0].Run()
	return func() { d.step(ground) }
}

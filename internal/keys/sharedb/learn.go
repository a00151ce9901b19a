package sharedb

import (
	"errors"
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// DoppelgangerEpochs is how many quiet epochs in a row clear an imported key.
const DoppelgangerEpochs = 2

// Ticket names a validator from its plan onwards, before it has a key.
type Ticket struct {
	Pool   manifest.Key
	Number manifest.Digest
}

// TicketOf returns a sharing's ticket.
func TicketOf(r *manifest.Sharing) Ticket { return Ticket{r.Pool, r.Ticket} }

// Certified returns the newest generation of every validator, by its ticket.
func (c *Contents) Certified() map[Ticket]*CertifiedShare {
	newest := make(map[Ticket]*CertifiedShare, len(c.Validators))
	for _, v := range c.Validators {
		newest[TicketOf(&v.Newest().Sharing)] = v.Newest()
	}
	return newest
}

// Taken returns the validators that count against our capacity: those of which we hold a share or a pending share. Each
// ticket maps to the validator's key. The key is zero for an attempt at a new key, since the next attempt would make
// another.
func (c *Contents) Taken() map[Ticket]tbls.PublicKey {
	taken := map[Ticket]tbls.PublicKey{}
	for _, p := range c.Pending {
		if ticket := TicketOf(&p.Sharing); p.Generation > 0 {
			taken[ticket] = p.PublicKey
		} else if _, listed := taken[ticket]; !listed {
			taken[ticket] = tbls.PublicKey{}
		}
	}
	for key, v := range c.Validators {
		if v.Newest().Share != nil {
			taken[TicketOf(&v.Newest().Sharing)] = key
		}
	}
	return taken
}

// ForgetUnusedPeers drops the record of each operator that no validator or pending share names, which frees that operator's id.
func (c *Contents) ForgetUnusedPeers() {
	named := map[cluster.OperatorID]bool{}
	name := func(lists ...[]cluster.OperatorID) {
		for _, id := range slices.Concat(lists...) {
			named[id] = true
		}
	}
	for _, v := range c.Validators {
		name(v.Former, v.Newest().Members.IDs())
	}
	for _, p := range c.Pending {
		name(p.Members.IDs(), p.Former.IDs())
	}
	maps.DeleteFunc(c.Peers, func(id cluster.OperatorID, _ manifest.OperatorRecord) bool { return !named[id] })
}

// ErrUnknown says that we have nothing to do with a validator.
var ErrUnknown = errors.New("we have no share of it")

// awaits reports whether a certificate decides a pending share: it either certifies that share, or makes it obsolete.
func (c *Contents) awaits(cert *manifest.Certificate) bool {
	if _, signed := c.Pending[cert.Digest()]; signed {
		return true
	}
	for _, p := range c.Pending {
		if p.PublicKey == cert.PublicKey && p.ValidatorParameters == cert.ValidatorParameters && p.Generation <= cert.Generation {
			return true
		}
	}
	return false
}

// IsNews reports whether a certificate would change our state. It fails if the certificate does not concern us, or
// conflicts with the one that we have. It does not check the signatures.
func (c *Contents) IsNews(cert *manifest.Certificate) (news bool, err error) {
	v, known := c.Validators[cert.PublicKey]
	if !known {
		if !c.awaits(cert) {
			return false, ErrUnknown
		}
		return true, nil
	}
	switch ours := v.Newest(); {
	case cert.ValidatorParameters != ours.ValidatorParameters:
		return false, errors.New("we serve this key with other validator parameters")
	case cert.Generation != ours.Generation:
		return cert.Generation > ours.Generation, nil
	case cert.Digest() != ours.Digest():
		return false, errors.New("we have another certificate for this generation")
	default: // an import may be certified again with a higher low watermark, as long as we have signed nothing
		return v.Doppelganger.State != DoppelgangerCleared && cert.LowWatermark != ours.LowWatermark && cert.LowWatermark.Covers(ours.LowWatermark), nil
	}
}

// Learn stores verified certificates, and reports whether any was new. A matching pending share becomes the generation's
// share, and obsolete pending shares are dropped. An imported key begins its doppelganger check here.
func (c *Contents) Learn(certificates []*manifest.Certificate, beforeGenesis bool) (changed bool) {
	var added []tbls.PublicKey
	for _, cert := range certificates {
		if news, _ := c.IsNews(cert); !news {
			continue
		}
		if _, known := c.Validators[cert.PublicKey]; !known {
			added = append(added, cert.PublicKey)
		}
		changed = true
		c.Change(cert.PublicKey, func(v *ValidatorShares) {
			v.addGeneration(CertifiedShare{Certificate: *cert, Share: c.Pending[cert.Digest()].Share})
			fromGenesis := beforeGenesis && cert.LowWatermark.Target == 0 // the key cannot have run anywhere yet
			if cert.Imported() && cert.Generation == 0 && !fromGenesis {
				v.Doppelganger = DoppelgangerCheck{DoppelgangerChecking, max(cert.LowWatermark.Target, DoppelgangerEpochs) - DoppelgangerEpochs}
			}
		})
	}
	certified := c.Certified()
	maps.DeleteFunc(c.Pending, func(_ manifest.Digest, p PendingShare) bool {
		held := certified[TicketOf(&p.Sharing)]
		return held != nil && held.Generation >= p.Generation
	})
	for _, key := range added {
		if v, kept := c.Validators[key]; kept && !v.Held() {
			delete(c.Validators, key) // we hold no share: the certificate only made a pending share obsolete
		}
	}
	return changed
}

// addGeneration makes next the newest generation, and limits each older share to signing under next's low watermark. If
// next is the same generation as the newest, only the certificate is replaced, which brings a higher low watermark.
func (v *ValidatorShares) addGeneration(next CertifiedShare) {
	if len(v.Generations) > 0 && v.Newest().Generation == next.Generation {
		v.Newest().Certificate = next.Certificate
		return
	}
	for i := range v.Generations {
		v.Former = append(v.Former, v.Generations[i].Members.IDs()...)
		v.Generations[i].LowerSigningLimit(next.LowWatermark)
	}
	v.Generations = append(slices.DeleteFunc(v.Generations, func(s CertifiedShare) bool { return s.Share == nil }), next)
	v.Former = slices.DeleteFunc(cluster.Union(v.Former, next.Former.IDs()), next.Members.Has)
}

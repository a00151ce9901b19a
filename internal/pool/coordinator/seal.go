package coordinator

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/store"
)

// Neither the log nor an operator can confirm the store's notes of plans, deposits and erasures. So the hot key signs for
// them, and a row that somebody else has put there is not believed.

var sealFormat = codec.Define[seal]("store seal", 1)

// seal lists the notes that a holder of the hot key has made.
type seal struct {
	Pool      manifest.Digest    `codec:"1,pool_id"`
	Deposits  []tbls.PublicKey   `codec:"2,deposits"`
	Erasures  []manifest.Digest  `codec:"3,erasures"` // by erasureDigest
	Plans     []manifest.Digest  `codec:"4,plans"`    // tickets
	Signature manifest.Signature `codec:"5,signature,unsigned"`
	Unknown   codec.Unknown
	Original  codec.Original
}

// sealed is what we believe of those notes.
type sealed struct {
	deposits map[tbls.PublicKey]bool // and those in this folder's own files
	erasures map[manifest.Digest]bool
	plans    map[manifest.Digest]bool
	stored   manifest.Digest // of the seal in the store, if the key below has signed that
	by       manifest.Key
}

func erasureDigest(seat store.Seat, generation uint32) manifest.Digest {
	row := binary.BigEndian.AppendUint32(seat.Ticket[:], uint32(seat.Operator))
	return sha256.Sum256(binary.BigEndian.AppendUint32(row, generation))
}

// loadSeal believes nothing of a seal that is not the hot key's. It goes by the folder's key if there is one, since the
// store's log may lack the change that has replaced a stolen key.
func (p *Pool) loadSeal() error {
	p.sealed = sealed{
		deposits: map[tbls.PublicKey]bool{}, erasures: map[manifest.Digest]bool{}, plans: map[manifest.Digest]bool{},
	}
	stored, err := store.Document(p.store, sealFormat)
	if stored == nil || stored.Pool != p.State().Pool {
		return err
	}
	signer := p.log.HotKey().Key
	if p.key != nil {
		signer = manifest.KeyOf(p.key)
	}
	digest := manifest.SignedDigest(sealFormat, *stored)
	if signer == (manifest.Key{}) || !signer.Signed(digest, stored.Signature) {
		return nil
	}
	p.sealed.stored, p.sealed.by = digest, signer
	for _, key := range stored.Deposits {
		p.sealed.deposits[key] = true
	}
	for _, ticket := range stored.Plans {
		p.sealed.plans[ticket] = true
	}
	for _, erasure := range stored.Erasures {
		p.sealed.erasures[erasure] = true
	}
	return nil
}

// saveSeal signs for what we believe, unless the store has that already, or we lack the hot key.
func (p *Pool) saveSeal() error {
	isEmpty := len(p.sealed.deposits)+len(p.sealed.erasures)+len(p.sealed.plans) == 0
	if isEmpty && p.sealed.stored == (manifest.Digest{}) || !isKey(p.key, p.log.HotKey().Key) {
		return nil
	}
	next := seal{
		Pool: p.State().Pool,
		Deposits: slices.SortedFunc(maps.Keys(p.sealed.deposits),
			func(a, b tbls.PublicKey) int { return bytes.Compare(a[:], b[:]) }),
		Erasures: sortedDigests(p.sealed.erasures),
		Plans:    sortedDigests(p.sealed.plans),
	}
	digest := manifest.SignedDigest(sealFormat, next)
	if digest == p.sealed.stored && p.sealed.by == manifest.KeyOf(p.key) {
		return nil
	}
	next.Signature = manifest.Sign(p.key, digest)
	if err := store.SaveDocument(p.store, sealFormat, &next); err != nil {
		return err
	}
	p.sealed.stored, p.sealed.by = digest, manifest.KeyOf(p.key)
	return nil
}

func sortedDigests(set map[manifest.Digest]bool) []manifest.Digest {
	return slices.SortedFunc(maps.Keys(set), func(a, b manifest.Digest) int { return bytes.Compare(a[:], b[:]) })
}

// notePlanned notes that validators were planned with this store.
func (p *Pool) notePlanned(tickets []manifest.Digest) error {
	for _, ticket := range tickets {
		p.sealed.plans[ticket] = true
	}
	if err := p.saveSeal(); err != nil {
		return err
	}
	return p.store.AddPlannedHere(tickets)
}

// hasDeposit reports whether a validator's deposit was written. A row with no seal may be from an earlier release, or
// an earlier hot key. It counts once over f members have found the key on the chain.
func (p *Pool) hasDeposit(v *validator) bool {
	if p.sealed.deposits[v.PublicKey] {
		return true
	}
	if p.deposits[v.PublicKey] == 0 || v.Newest() == nil {
		return false
	}
	members := v.Newest().Members
	onChain := filter(members, func(id cluster.OperatorID) bool {
		h := p.holdings[v.Ticket][id]
		return h != nil && len(h.Certified) > 0 && !h.Unindexed
	})
	return len(onChain) > cluster.Tolerated(len(members))
}

// sealedErasures returns the store's erasures that the seal has.
func (p *Pool) sealedErasures() (store.Erasures, error) {
	erasures, err := p.store.Erasures()
	maps.DeleteFunc(erasures, func(seat store.Seat, generation uint32) bool {
		return !p.sealed.erasures[erasureDigest(seat, generation)]
	})
	return erasures, err
}

// sealErasures has the seal list these erasures, and no others.
func (p *Pool) sealErasures(erasures store.Erasures) error {
	clear(p.sealed.erasures)
	for seat, generation := range erasures {
		if generation > 0 {
			p.sealed.erasures[erasureDigest(seat, generation)] = true
		}
	}
	return p.saveSeal()
}

package sharedb

import (
	"crypto/ed25519"
	"slices"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// Contents is one state of the share database. Only an Update may change it, and only by setting or deleting a map's
// entry: the slices inside are shared with earlier states.
//
// Every field is stored. A new one needs a place in a record of encoding.go, and the build fails until it has one.
type Contents struct {
	Identity   ed25519.PrivateKey
	Record     manifest.OperatorRecord
	Peers      map[cluster.OperatorID]manifest.OperatorRecord // every operator that is, or was, in a committee with us
	Validators map[tbls.PublicKey]ValidatorShares
	Pending    map[manifest.Digest]PendingShare // by the sharing's digest
	Unknown    codec.Unknown                    // of the first record in the vault
}

// PendingShare is a share for which we have signed a receipt. Its certificate may exist, but has not reached us.
type PendingShare struct {
	manifest.Sharing `codec:"1,sharing"`
	Share            *tbls.SecretKey `codec:"2,share"`
	Attempt          int             `codec:"3,attempt"` // orders the pending shares of one validator
	Unknown          codec.Unknown
}

// ValidatorShares is a validator that we serve, or have served.
type ValidatorShares struct {
	// Generations are oldest first. The last is the newest that we know of. Each of the others stays only until its share is erased.
	Generations  []CertifiedShare     `codec:"1,generations"`
	Former       []cluster.OperatorID `codec:"2,former_members"` // all members that have left: one may come back from a backup, and must be told of the resharing
	Index        duty.ValidatorIndex  `codec:"3,validator_index"`
	Indexed      bool                 `codec:"4,index_known"` // Index is known
	Doppelganger DoppelgangerCheck    `codec:"5,doppelganger_check"`
	Unknown      codec.Unknown
}

// Newest returns the newest generation that we know of.
func (v ValidatorShares) Newest() *CertifiedShare { return &v.Generations[len(v.Generations)-1] }

// Held reports whether we have a share of it, of any generation.
func (v ValidatorShares) Held() bool { return v.Generations[0].Share != nil }

// CertifiedShare is one generation of a validator: its certificate, and our share if we have one. The share may sign
// only over the certificate's LowWatermark, and under SigningLimit.
type CertifiedShare struct {
	manifest.Certificate `codec:"1,certificate"`
	Share                *tbls.SecretKey          `codec:"2,share"`           // nil if we have none
	SigningLimit         *duty.Watermark          `codec:"3,signing_limit"`   // nil until we hand over, or learn of a later generation's certificate
	PendingReshare       *manifest.PendingReshare `codec:"4,pending_reshare"` // the one that we have handed over to
	Unknown              codec.Unknown
}

// LowerSigningLimit sets the signing limit, but never raises it: we may have promised the old limit in a handover.
func (s *CertifiedShare) LowerSigningLimit(limit duty.Watermark) {
	if old := s.SigningLimit; old != nil {
		limit = limit.Min(*old)
	}
	s.SigningLimit = &limit
}

// DoppelgangerCheck keeps an imported key from signing until the chain has shown that it runs nowhere else. Zero lets it sign.
type DoppelgangerCheck struct {
	State DoppelgangerState `codec:"1,state"`
	// Epoch is the first epoch that counts while the check runs. After a detection, it is the epoch in which the key was live.
	Epoch duty.Epoch `codec:"2,epoch"`
}

// DoppelgangerState is how far a key's doppelganger check has come. The vault stores these numbers.
type DoppelgangerState uint8

const (
	// DoppelgangerCleared may sign. Either the key was not imported, or was imported before genesis, or two whole epochs
	// in a row were quiet, or f+1 members say that they were.
	DoppelgangerCleared DoppelgangerState = 0
	// DoppelgangerChecking waits for two quiet epochs.
	DoppelgangerChecking DoppelgangerState = 1
	// DoppelgangerDetected may not sign until the pool imports the key again. There is one exception. A vote in or after
	// the committee's first epoch may be our own committee's, so f+1 members can still clear the key.
	DoppelgangerDetected DoppelgangerState = 2
)

// Change replaces a validator by what change makes of a copy of it.
func (c *Contents) Change(key tbls.PublicKey, change func(*ValidatorShares)) {
	v := c.Validators[key]
	v.Generations, v.Former = slices.Clone(v.Generations), slices.Clone(v.Former)
	change(&v)
	c.Validators[key] = v
}

// HasReplacedShare reports whether we still hold a share whose next generation has begun by this epoch.
func (v ValidatorShares) HasReplacedShare(epoch duty.Epoch) bool {
	return len(v.Generations) > 1 && v.Generations[1].LowWatermark.Target <= epoch
}

// Erase drops every share whose next generation has begun by this epoch.
func (c *Contents) Erase(epoch duty.Epoch) {
	for key, v := range c.Validators {
		for ; v.HasReplacedShare(epoch); v = c.Validators[key] {
			c.Change(key, func(v *ValidatorShares) { v.Generations = slices.Delete(v.Generations, 0, 1) })
		}
	}
}

// ForgetIndices marks these validators' indices as unknown, and reports whether any was known.
func (c *Contents) ForgetIndices(keys []tbls.PublicKey) (changed bool) {
	for _, key := range keys {
		if c.Validators[key].Indexed {
			c.Change(key, func(v *ValidatorShares) { v.Indexed = false })
			changed = true
		}
	}
	return changed
}

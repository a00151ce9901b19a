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

// Contents is one state of the ledger. Only an Update may change it, and only by
// setting or deleting a map's entry: the slices inside are shared with earlier states.
type Contents struct {
	Identity   ed25519.PrivateKey
	Record     manifest.OperatorRecord
	Peers      map[cluster.OperatorID]manifest.OperatorRecord // all that sit, or sat, with us
	Validators map[tbls.PublicKey]ValidatorShares
	Pending    map[manifest.Digest]PendingShare // by the record's digest
	Unknown    codec.Unknown                    // of the first record in the vault
}

// PendingShare is a share that we have signed for, and whose certificate has not come, though it may exist.
type PendingShare struct {
	manifest.Sharing `codec:"1,record"`
	Share            *tbls.SecretKey `codec:"2,share"`
	Attempt          int             `codec:"3,attempt"` // counts those at this validator
	Unknown          codec.Unknown
}

// ValidatorShares is a validator that we serve, or have served.
type ValidatorShares struct {
	// Generations are by generation. The last is the newest that we know of; the others stay only until their share is erased.
	Generations  []CertifiedShare     `codec:"1,generations"`
	Former       []cluster.OperatorID `codec:"2,former_members"` // all who have left: one may come back from a backup, and must be told
	Index        duty.ValidatorIndex  `codec:"3,validator_index"`
	Indexed      bool                 `codec:"4,index_known"` // the chain has given it that index
	Doppelganger DoppelgangerCheck    `codec:"5,doppelganger_check"`
	Unknown      codec.Unknown
}

// Newest returns the newest generation that we know of.
func (v ValidatorShares) Newest() *CertifiedShare { return &v.Generations[len(v.Generations)-1] }

// Held reports whether we have a share of it, of any generation.
func (v ValidatorShares) Held() bool { return v.Generations[0].Share != nil }

// CertifiedShare is one generation of a validator. Its share may sign what Floor admits, if the floor that this leaves is not above Ceiling.
type CertifiedShare struct {
	manifest.Certificate `codec:"1,certificate"`
	Share                *tbls.SecretKey          `codec:"2,share"`           // nil if we have none
	SigningLimit         *duty.Watermark          `codec:"3,signing_limit"`   // nil until we release it, or hear of its heir's certificate
	PendingReshare       *manifest.PendingReshare `codec:"4,pending_reshare"` // the one that we released it to
	Unknown              codec.Unknown
}

// LowerSigningLimit brings the seat's ceiling down to this one. It never goes up: a promise may rest on it.
func (s *CertifiedShare) LowerSigningLimit(limit duty.Watermark) {
	if old := s.SigningLimit; old != nil {
		limit = limit.Min(*old)
	}
	s.SigningLimit = &limit
}

// DoppelgangerCheck keeps an imported key from signing until the chain has shown that it runs nowhere else. Zero lets it sign.
type DoppelgangerCheck struct {
	State DoppelgangerState `codec:"1,state"`
	// Epoch is, while Watching, the first epoch that counts; and for LiveElsewhere, the one in which it was seen.
	Epoch duty.Epoch `codec:"2,epoch"`
}

// DoppelgangerState is how far the watch on a key has come. The vault stores its numbers.
type DoppelgangerState uint8

const (
	// DoppelgangerCleared may sign: two whole epochs in a row were quiet, or f+1 members say so, or it came before genesis.
	DoppelgangerCleared DoppelgangerState = iota
	// DoppelgangerChecking waits for those two epochs.
	DoppelgangerChecking
	// DoppelgangerDetected is refused until the pool imports it again. Only if it was seen at or after
	// the seat's first epoch can that have been our own committee, so that f+1 members may still clear it.
	DoppelgangerDetected
)

// Change replaces a validator by what change makes of a copy of it.
func (c *Contents) Change(key tbls.PublicKey, change func(*ValidatorShares)) {
	v := c.Validators[key]
	v.Generations, v.Former = slices.Clone(v.Generations), slices.Clone(v.Former)
	change(&v)
	c.Validators[key] = v
}

// Outlived reports whether it has a share whose heir has taken over by this epoch.
func (v ValidatorShares) Outlived(epoch duty.Epoch) bool {
	return len(v.Generations) > 1 && v.Generations[1].LowWatermark.Target <= epoch
}

// Erase drops every share whose heir has taken over by this epoch.
func (c *Contents) Erase(epoch duty.Epoch) {
	for key, v := range c.Validators {
		for ; v.Outlived(epoch); v = c.Validators[key] {
			c.Change(key, func(v *ValidatorShares) { v.Generations = slices.Delete(v.Generations, 0, 1) })
		}
	}
}

// ForgetIndices reports whether any of the validators had one.
func (c *Contents) ForgetIndices(keys []tbls.PublicKey) (changed bool) {
	for _, key := range keys {
		if c.Validators[key].Indexed {
			c.Change(key, func(v *ValidatorShares) { v.Indexed = false })
			changed = true
		}
	}
	return changed
}

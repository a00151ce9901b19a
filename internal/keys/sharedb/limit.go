package sharedb

import (
	"crypto/sha256"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// GenerationName names one generation of one key. It names the pool too, because any pool's log can claim any key, and
// no pool may stop another's validator.
type GenerationName struct {
	Pool       manifest.Digest `codec:"1,pool_id"`    // the pool
	PublicKey  tbls.PublicKey  `codec:"2,pubkey"`     // the validator's key
	Generation uint32          `codec:"3,generation"` // its number
}

// NameOf returns the name of a sharing's generation.
func NameOf(s *manifest.Sharing) GenerationName {
	return GenerationName{s.Pool, s.PublicKey, s.Generation}
}

// NameBefore returns the name of the generation that a resharing replaces.
func NameBefore(next *manifest.Sharing) GenerationName {
	return GenerationName{next.Pool, next.PublicKey, next.Generation - 1}
}

// Limit is the end of one generation, whichever of its sharings we hold now or get later.
type Limit struct {
	Watermark duty.Watermark `codec:"1,watermark"` // the generation signs only under this. It never rises
	// Successor is the digest of the one sharing that the generation goes to. It is zero if we know only of a later
	// generation. A limit from the old log has OldSuccessors here, which is no sharing's digest.
	Successor manifest.Digest `codec:"2,successors_digest"`
	Unknown   codec.Unknown
}

// OldSuccessors names a list of members as a limit from the old log does.
func OldSuccessors(members manifest.Committee) manifest.Digest {
	return sha256.Sum256(codec.Marshal(members))
}

// Allows reports whether the generation may be handed over to a sharing.
func (l Limit) Allows(sharing manifest.Digest) bool {
	return l.Successor == manifest.Digest{} || l.Successor == sharing
}

// Limit returns a generation's limit, if we have handed it over or have seen a later generation's certificate.
// A generation that is Closed may have none.
func (c *Contents) Limit(name GenerationName) (_ Limit, stored bool) {
	limit, stored := c.Limits[name]
	return limit, stored
}

// End gives a generation a signing limit, and names the digest of its successor, or zero if that is unknown.
// End reports whether that changed anything. A limit never rises and its successor never changes, since we may have
// promised both in a handover.
func (c *Contents) End(name GenerationName, watermark duty.Watermark, successor manifest.Digest) (changed bool) {
	if c.needsNoLimit(name) {
		return false
	}
	old, stored := c.Limits[name]
	limit := old
	limit.Watermark = watermark
	if stored {
		limit.Watermark = watermark.Min(old.Watermark)
	}
	if old.Successor == (manifest.Digest{}) {
		limit.Successor = successor
	}
	c.setLimit(name, limit)
	return !stored || limit != old
}

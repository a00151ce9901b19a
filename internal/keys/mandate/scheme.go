package mandate

import (
	"fmt"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// Scheme numbers a kind of key. On the chain each key and proof is such a number and a byte string, so a later version
// of the fold can add a scheme with no change of format. The Go types are arrays for as long as each has one scheme.
type Scheme uint8

// The schemes of version 1 of the fold.
const (
	SchemeEd25519 Scheme = 1
	SchemeBLS     Scheme = 2
)

// Check fails unless the scheme is the one that is needed in its place.
func (s Scheme) Check(needed Scheme) error {
	if s != needed {
		return fmt.Errorf("it has a key or a proof of scheme %d, and scheme %d is needed there", s, needed)
	}
	return nil
}

// ValidatorKey is a validator's public key. It is zero for a key that is yet to be made.
type ValidatorKey struct {
	Scheme Scheme         `codec:"1,scheme"` // 2, for BLS; or 0 for a key that is yet to be made
	BLS    tbls.PublicKey `codec:"2,bytes"`  // the key, or zeros
}

// BLS returns a key as a record names it. Zero stays zero.
func BLS(key tbls.PublicKey) ValidatorKey {
	if key == (tbls.PublicKey{}) {
		return ValidatorKey{}
	}
	return ValidatorKey{SchemeBLS, key}
}

func (k ValidatorKey) String() string { return k.BLS.String() }

// SigningKey is a hot key or a guardian key.
type SigningKey struct {
	Scheme  Scheme       `codec:"1,scheme"` // 1, for Ed25519
	Ed25519 manifest.Key `codec:"2,bytes"`  // the key
}

// Ed25519 returns a key as a record names it.
func Ed25519(key manifest.Key) SigningKey { return SigningKey{SchemeEd25519, key} }

func (k SigningKey) String() string { return k.Ed25519.String() }

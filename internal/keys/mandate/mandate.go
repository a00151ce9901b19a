// Package mandate has the orders that a pool's guardian signs. Package poolstate says when one counts, and what it does.
//
// Most mandates are chained: each names the one before, so it is carried out once, and in its place. A notice names
// none, so that no thief can make it stale. An exit or a ceremony takes no record at all.
//
// No struct here can gain a field that an earlier build would ignore, because that build would carry out another order
// than the guardian gave.
package mandate

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/base/codec"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// Format is for whoever stores a mandate by itself.
var Format = codec.Define[Mandate]("lane mandate", 1) // signed; that digest also names it

// Mandate is an order that the guardian has signed.
type Mandate struct {
	Pool manifest.Digest `codec:"1,pool_id"` // the pool
	// Previous is the last chained mandate in the log, or the pool's id if there is none. It is zero unless the order
	// is chained.
	Previous   manifest.Digest   `codec:"2,previous_mandate"`
	Order      `codec:"3,order"` // what is to be done
	Signatures []Signature       `codec:"4,signatures,unsigned"` // at most 16. A mandate is signed with this list empty
	Original   codec.Original
}

// Signature is one guardian key's signature on a mandate. It is in that key's scheme.
type Signature struct {
	Key       SigningKey         `codec:"1,key"`       // one of the guardian's keys
	Signature manifest.Signature `codec:"2,signature"` // by that key, in that key's scheme
}

// Digest names the mandate, whoever has signed it so far.
func (m *Mandate) Digest() manifest.Digest { return manifest.SignedDigest(Format, *m) }

// Unsigned returns the mandate with no signatures, and with the same digest in any version.
func (m *Mandate) Unsigned() Mandate { return Format.Unsigned(*m) }

// Sign adds one guardian key's signature.
func (m *Mandate) Sign(guardian ed25519.PrivateKey) {
	key := Ed25519(manifest.KeyOf(guardian))
	others := slices.DeleteFunc(slices.Clone(m.Signatures), func(s Signature) bool { return s.Key == key })
	m.Signatures = append(others, Signature{key, manifest.Sign(guardian, m.Digest())})
}

// SignAll adds the signatures of these guardian keys to each mandate.
func SignAll(mandates []Mandate, guardianKeys ...ed25519.PrivateKey) {
	for i := range mandates {
		for _, key := range guardianKeys {
			mandates[i].Sign(key)
		}
	}
}

// ErrNoQuorum says that too few of the guardian's keys have signed a mandate.
var ErrNoQuorum = errors.New("the guardian's quorum has not signed the mandate")

// Verify fails unless the mandate is well formed, and the quorum of this pool's guardian has signed it.
func (m *Mandate) Verify(pool manifest.Digest, guardian manifest.Guardian) error {
	if m.Pool != pool {
		return errors.New("the mandate is for another pool")
	}
	if err := m.CheckShape(); err != nil {
		return err
	}
	if m.IsChained() == (m.Previous == manifest.Digest{}) {
		return errors.New("a mandate names the previous one, unless it is a notice or an exit")
	}
	return CheckQuorum(m.Digest(), m.Signatures, guardian)
}

// CheckQuorum fails unless a guardian's quorum has signed a digest.
func CheckQuorum(digest manifest.Digest, signatures []Signature, guardian manifest.Guardian) error {
	if len(signatures) > manifest.MaxGuardianKeys {
		return fmt.Errorf("a mandate has at most %d signatures", manifest.MaxGuardianKeys)
	}
	signed := 0
	for _, key := range guardian.Keys {
		byKey := func(s Signature) bool { return s.Key == Ed25519(key) && key.Signed(digest, s.Signature) }
		if slices.ContainsFunc(signatures, byKey) {
			signed++
		}
	}
	if signed < guardian.Threshold {
		return fmt.Errorf("%w: it has %d of the %d signatures that it needs", ErrNoQuorum, signed, guardian.Threshold)
	}
	return nil
}

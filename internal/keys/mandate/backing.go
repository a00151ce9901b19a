package mandate

import (
	"crypto/ed25519"
	"crypto/sha256"
	"slices"

	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// mostBackers keeps a Backing within the room that an earlier build has for fields that it does not know.
const mostBackers = 5

// Backing shows that a key speaks for the pool's owner, and not for a thief of the hot key. It orders nothing.
// It ends with the guardian's next mandate.
type Backing struct {
	Key        manifest.Key         `codec:"1,key"`        // made for one command, or one draft
	Signatures []manifest.Signature `codec:"2,signatures"` // by the guardian's keys, on that key and the last mandate
}

func (b *Backing) digest(lastMandate manifest.Digest) manifest.Digest {
	return sha256.Sum256(slices.Concat([]byte("splitkey: the guardian backs this key"), b.Key[:], lastMandate[:]))
}

// Sign adds one guardian key's signature, if there is room.
func (b *Backing) Sign(guardian ed25519.PrivateKey, lastMandate manifest.Digest) {
	signature := manifest.Sign(guardian, b.digest(lastMandate))
	if len(b.Signatures) < mostBackers && !slices.Contains(b.Signatures, signature) {
		b.Signatures = append(b.Signatures, signature)
	}
}

// Holds reports whether a guardian's quorum has signed.
func (b *Backing) Holds(guardian manifest.Guardian, lastMandate manifest.Digest) bool {
	digest, signed := b.digest(lastMandate), 0
	for _, key := range guardian.Keys {
		if len(b.Signatures) <= mostBackers && slices.ContainsFunc(b.Signatures, func(s manifest.Signature) bool { return key.Signed(digest, s) }) {
			signed++
		}
	}
	return signed >= guardian.Threshold
}

// Backer is a Backing with its secret.
type Backer struct {
	Backing `codec:"1,backing"`    // what the members see
	Seed    [ed25519.SeedSize]byte `codec:"2,seed"` // of its key
}

// NewBacker returns a fresh key, which nobody has signed yet.
func NewBacker() *Backer {
	_, key, _ := ed25519.GenerateKey(nil) // never fails
	return &Backer{Backing{Key: manifest.KeyOf(key)}, [ed25519.SeedSize]byte(key.Seed())}
}

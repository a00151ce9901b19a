package lane

import (
	"crypto/ed25519"
	"crypto/sha256"
	"slices"

	"github.com/splitkey/splitkey/internal/eth/anchor"
)

// Layout: A record of the lane
//
// A labelled hash is the SHA-256 of the label, a zero byte and the parts.
//
//   - The lane's id and the log key: the hashes of the pool's id, labelled `splitkey lane` and `splitkey log key`.
//   - A body: a nonce (24), and a `lane entry` of at most 64 KiB under XChaCha20-Poly1305 with the log key.
//   - A seal: the scheme (1; 1 is Ed25519), the key (32), and its signature (64) on the hash of the lane's id and the
//     body's SHA-256, labelled `splitkey seal`.
//   - The word: at first zeros. After each record, the SHA-256 of the word, the block's time (8), the body's size (4), the
//     body's SHA-256 and the seal.
//   - A switch's proof: BLS on the `switch proof` record, under the tag
//     `SPLITKEY_SWITCH_BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_AUG_`.

// Scheme is a signature scheme's number. It is a seal's first byte, and decides how the rest is read.
type Scheme uint8

// Ed25519 seals go on with the key's 32 bytes and the signature's 64.
const Ed25519 Scheme = 1

const ed25519SealSize = 1 + ed25519.PublicKeySize + ed25519.SignatureSize

// Sealer is the key behind a seal.
type Sealer struct {
	Scheme Scheme
	Key    string // its bytes
}

// Ed25519Sealer returns the sealer that a hot key or a guardian key is.
func Ed25519Sealer(key [ed25519.PublicKeySize]byte) Sealer { return Sealer{Ed25519, string(key[:])} }

// ClaimedSealer returns the key that a seal names, and checks no signature. So a stranger's record costs a reader little.
// ok is false if the seal is malformed, or of a scheme that this build lacks.
func ClaimedSealer(h anchor.Header) (_ Sealer, ok bool) {
	if len(h.Seal) != ed25519SealSize || Scheme(h.Seal[0]) != Ed25519 {
		return Sealer{}, false
	}
	return Ed25519Sealer([ed25519.PublicKeySize]byte(h.Seal[1:])), true
}

// Sealer returns the key that has sealed a record for this lane. ok is false if none has.
func (l Lane) Sealer(h anchor.Header) (_ Sealer, ok bool) {
	sealer, ok := ClaimedSealer(h)
	digest := l.SealDigest(h.BodyHash)
	if !ok || !ed25519.Verify([]byte(sealer.Key), digest[:], h.Seal[1+len(sealer.Key):]) {
		return Sealer{}, false
	}
	return sealer, true
}

// SealDigest returns what a seal signs.
func (l Lane) SealDigest(bodyHash [32]byte) [32]byte {
	return labelled("splitkey seal", l.ID[:], bodyHash[:])
}

// Seal returns a body as a record that is ready to be sent.
func (l Lane) Seal(key ed25519.PrivateKey, body []byte) anchor.Append {
	digest := l.SealDigest(sha256.Sum256(body))
	seal := slices.Concat([]byte{byte(Ed25519)}, []byte(key.Public().(ed25519.PublicKey)), ed25519.Sign(key, digest[:]))
	return anchor.Append{Lane: l.ID, Seal: seal, Body: body}
}

// Write encrypts an entry, and seals it.
func (l Lane) Write(key ed25519.PrivateKey, entry []byte) (anchor.Append, error) {
	body, err := l.Encrypt(entry)
	if err != nil {
		return anchor.Append{}, err
	}
	return l.Seal(key, body), nil
}

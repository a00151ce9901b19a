package wire

import (
	"crypto/sha256"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Basis names what a partial claims to be: a signature on which signing root, by which share.
// Honest members can differ on both, if one's node has not heard of a fork, or its share is of another sharing.
// So a partial that fails its check is a lie only if its Basis is the one that it was checked against.
type Basis [8]byte

// BasisOf returns the Basis of a partial on a signing root, by the share that has this public key.
func BasisOf(signingRoot duty.Root, share tbls.PublicKey) Basis {
	var both [len(signingRoot) + len(share)]byte
	copy(both[copy(both[:], signingRoot[:]):], share[:])
	digest := sha256.Sum256(both[:])
	return Basis(digest[:len(Basis{})])
}

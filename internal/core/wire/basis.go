package wire

import (
	"crypto/sha256"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Basis names what a partial claims to be: a signature on which signing root, by which share.
// Honest members can differ on both, if one's node has not heard of a fork, or its share is of another sharing.
// So a partial that fails its check is a lie only if its Basis is the one that it was checked against.
//
// The Basis is zero in a frame of version 9 of the links, which has none.
type Basis [8]byte

// BasisOf returns the Basis of a partial on a signing root, by the share that has this public key.
func BasisOf(signingRoot duty.Root, share tbls.PublicKey) Basis {
	digest := sha256.Sum256(append(signingRoot[:], share[:]...))
	return Basis(digest[:len(Basis{})])
}

// The frame of partial signatures had another tag in version 9.
const tagPartialsV9 byte = 2

// partialsV9 is that frame as version 9 has it.
type partialsV9 struct{ Partials }

func (*partialsV9) tag() byte { return tagPartialsV9 }

func (f *partialsV9) code(c *coder) { f.codeWith(c, codePoint) }

// fromVersion9 returns a frame that was read, in the layout of this version.
func fromVersion9(f Frame) Frame {
	if earlier, is := f.(*partialsV9); is {
		return &earlier.Partials
	}
	return f
}

// InVersion9 returns a frame as a peer of version 9 can read it.
func InVersion9(frame []byte) []byte {
	f, sent, _ := Decode(frame)
	switch f := f.(type) {
	case *Partials:
		return Encode(sent, &partialsV9{*f})
	case *Reports:
		f.Version9 = true
		return Encode(sent, f)
	case *Confirmations:
		f.Version9 = true
		return Encode(sent, f)
	}
	return frame
}

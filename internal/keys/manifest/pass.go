package manifest

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/splitkey/splitkey/internal/base/codec"
)

// passFormat is never stored. An operator builds it again to check a pass, so its version can never rise.
var passFormat = codec.Define[passStatement]("pass", 1)

type passStatement struct {
	Holder Key    `codec:"1,holder"`
	Number uint64 `codec:"2,number"`
}

// Pass is one guardian key's word that the holder of another key calls for the pool's owner. An operator keeps places
// for that caller, which no other key can take. The caller may do only what the reader key may.
type Pass struct {
	Guardian Key `codec:"1,guardian_key"`
	// Number orders the passes of one guardian key. An operator keeps places only for the highest few.
	Number    uint64    `codec:"2,number"`
	Signature Signature `codec:"3,signature"`
}

// SignPass returns a guardian key's pass for a holder.
func SignPass(guardian ed25519.PrivateKey, holder Key, number uint64) Pass {
	signature := Sign(guardian, Hash(passFormat, passStatement{holder, number}))
	return Pass{Guardian: KeyOf(guardian), Number: number, Signature: signature}
}

// IsFor reports whether the pass's guardian key has signed it for this holder.
func (p Pass) IsFor(holder Key) bool {
	return p.Guardian.Signed(Hash(passFormat, passStatement{holder, p.Number}), p.Signature)
}

// Bytes returns the pass as it travels with a knock.
func (p Pass) Bytes() []byte {
	return slices.Concat(p.Guardian[:], binary.BigEndian.AppendUint64(nil, p.Number), p.Signature[:])
}

// ParsePass reads what Bytes wrote. It checks no signature.
func ParsePass(b []byte) (Pass, error) {
	const numberAt = len(Key{})
	const signatureAt = numberAt + 8
	if len(b) != signatureAt+len(Signature{}) {
		return Pass{}, errors.New("the pass has the wrong length")
	}
	return Pass{
		Guardian:  Key(b),
		Number:    binary.BigEndian.Uint64(b[numberAt:]),
		Signature: Signature(b[signatureAt:]),
	}, nil
}

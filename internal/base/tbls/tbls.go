// Package tbls is threshold BLS on BLS12-381, in Ethereum's ciphersuite: a key is split into
// shares, and enough of their signatures combine into the one that the whole key would make.
//
// Nothing else in the operator imports blst. It starts no goroutine. On x86-64, blst needs a CPU with
// ADX unless it is built with CGO_CFLAGS="-O2 -D__BLST_PORTABLE__", which makes it choose at run time.
package tbls

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync/atomic"

	blst "github.com/supranational/blst/bindings/go"

	"github.com/splitkey/splitkey/internal/base/hextext"
	"github.com/splitkey/splitkey/internal/base/ifma"
)

const ciphersuite = "BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_"

// SecretKeySize is the length of an encoded secret key.
const SecretKeySize = 32

// Left alone, blst spreads each multi-scalar multiplication over a goroutine for every core.
func init() { blst.SetMaxProcs(1) }

// PublicKey is a compressed point of G1. It is checked where it is used.
type PublicKey [48]byte

// MarshalText writes 0x hex.
func (k PublicKey) MarshalText() ([]byte, error) { return hextext.Encode(k[:]), nil }

// UnmarshalText reads 0x hex.
func (k *PublicKey) UnmarshalText(text []byte) error { return hextext.Decode(k[:], text) }

func (k PublicKey) String() string { return string(hextext.Encode(k[:])) }

// Compare orders keys by their bytes.
func (k PublicKey) Compare(other PublicKey) int { return bytes.Compare(k[:], other[:]) }

// IsValid reports whether anybody can sign for the key.
func (k PublicKey) IsValid() bool { return k.point() != nil }

// point returns nil for infinity and for all that is not in G1.
func (k PublicKey) point() *blst.P1Affine {
	if p := new(blst.P1Affine).Uncompress(k[:]); p != nil && p.KeyValidate() {
		return p
	}
	return nil
}

// Signature is a compressed point of G2. It is checked where it is used.
type Signature [96]byte

// ParseSignature reads a point of the curve, compressed (96 bytes) or not (192).
// Whether it lies in the subgroup is left to Verify.
func ParseSignature(b []byte) (Signature, error) {
	var p *blst.P2Affine
	if len(b) == len(Point{}) {
		p = (*Point)(b).affine()
	} else {
		p = new(blst.P2Affine).Uncompress(b)
	}
	if p == nil {
		return Signature{}, fmt.Errorf("these %d bytes are no BLS signature, which is a curve point of 96 or 192",
			len(b))
	}
	return Signature(p.Compress()), nil
}

// MarshalText writes 0x hex.
func (s Signature) MarshalText() ([]byte, error) { return hextext.Encode(s[:]), nil }

// UnmarshalText reads 0x hex.
func (s *Signature) UnmarshalText(text []byte) error { return hextext.Decode(s[:], text) }

func (s Signature) String() string { return string(hextext.Encode(s[:])) }

// point returns nil for infinity and for all that is not in G2.
func (s Signature) point() *blst.P2Affine {
	if p := new(blst.P2Affine).Uncompress(s[:]); p != nil && p.SigValidate(true) {
		return p
	}
	return nil
}

// Point is a signature that is not compressed: twice the bytes, but read without a square root.
type Point [192]byte

// affine returns nil if the bytes are no point of the curve. It does not check the subgroup.
func (p *Point) affine() *blst.P2Affine {
	const compressedFlag = 0x80 // blst would take a square root, and ignore half of the bytes
	if p[0]&compressedFlag != 0 {
		return nil
	}
	return new(blst.P2Affine).Deserialize(p[:])
}

// Compress returns the signature, or one that never verifies if the bytes are no curve point.
func (p Point) Compress() Signature {
	signature, _ := ParseSignature(p[:])
	return signature
}

// Digest is a message hashed to the curve: work done once for any number of signatures and checks.
type Digest struct {
	point    blst.P2Affine
	comb     *comb      // nil until Tabulate
	laneComb *ifma.Comb // nil until SignPartials needs it
	wideComb *wideComb  // likewise
}

// Hash maps a message to the curve.
func Hash(message []byte) *Digest {
	return &Digest{point: *blst.HashToG2(message, []byte(ciphersuite)).ToAffine()}
}

// lateRoots has some roots that were hashed lately, each in the place that its first byte gives.
var lateRoots [16]atomic.Pointer[hashedRoot]

type hashedRoot struct {
	root  [32]byte
	point blst.P2Affine
}

// HashRoot is Hash for a duty's signing root. The signer and each collector need the same ones, and only the first pays.
func HashRoot(root [32]byte) *Digest {
	place := &lateRoots[int(root[0])%len(lateRoots)]
	late := place.Load()
	if late == nil || late.root != root {
		late = &hashedRoot{root, Hash(root[:]).point}
		place.Store(late)
	}
	return &Digest{point: late.point}
}

// SecretKey is a whole key or a share of one. Neither fmt nor slog will show it.
type SecretKey struct {
	// A pointer, so that fmt prints an address where it cannot call Format: under an unexported field.
	scalar *blst.Scalar
}

const redacted = "[secret key]"

// GenerateKey draws a key from random.
func GenerateKey(random io.Reader) (*SecretKey, error) {
	var seed [32]byte
	if _, err := io.ReadFull(random, seed[:]); err != nil {
		return nil, fmt.Errorf("drawing a key: %w", err)
	}
	return &SecretKey{blst.KeyGen(seed[:])}, nil
}

// SecretKeyFromBytes reads what Bytes wrote.
func SecretKeyFromBytes(b []byte) (*SecretKey, error) {
	scalar := new(blst.Scalar).Deserialize(b)
	if scalar == nil {
		return nil, errors.New("a BLS secret key is 32 bytes, above zero and below the order of the group")
	}
	return &SecretKey{scalar}, nil
}

// Bytes returns the secret, big-endian.
func (k *SecretKey) Bytes() []byte { return k.scalar.Serialize() }

// AppendBinary lets a vault hold the key. No text encoding shows it.
func (k *SecretKey) AppendBinary(b []byte) ([]byte, error) { return append(b, k.Bytes()...), nil }

// UnmarshalBinary reads what AppendBinary wrote.
func (k *SecretKey) UnmarshalBinary(b []byte) error {
	read, err := SecretKeyFromBytes(b)
	if err == nil {
		*k = *read
	}
	return err
}

// PublicKey returns the key that verifies k's signatures.
func (k *SecretKey) PublicKey() PublicKey {
	return PublicKey(new(blst.P1Affine).From(k.scalar).Compress())
}

// Sign signs in constant time.
func (k *SecretKey) Sign(d *Digest) Signature { return Signature(k.times(d).Compress()) }

// SignPartial is Sign for a share, whose signature others will read and add up.
func (k *SecretKey) SignPartial(d *Digest) Point { return Point(k.times(d).Serialize()) }

func (k *SecretKey) times(d *Digest) *blst.P2 {
	if d.comb != nil {
		return d.comb.times(k.scalar)
	}
	var p blst.P2
	p.FromAffine(&d.point)
	return p.MultAssign(k.scalar)
}

// Format hides the key from every verb of fmt.
func (SecretKey) Format(f fmt.State, _ rune) { _, _ = io.WriteString(f, redacted) }

// LogValue hides the key from slog.
func (SecretKey) LogValue() slog.Value { return slog.StringValue(redacted) }

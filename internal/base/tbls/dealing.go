package tbls

import (
	"errors"
	"fmt"
	"io"
	"slices"

	blst "github.com/supranational/blst/bindings/go"

	"github.com/splitkey/splitkey/internal/base/hextext"
)

const proofDomain = "splitkey proof of knowledge v1"

// Zero is the public key of a secret that is zero. A Byzantine member can give itself such a share, which harms nobody.
var Zero = PublicKey{0xc0}

// CheckSharing returns why the share keys, at x = 1, 2, ..., are not a sharing of key that takes exactly threshold shares.
// A sharing that took more shares would harm liveness. One that took fewer would harm secrecy.
func CheckSharing(key PublicKey, shares []PublicKey, threshold int) error {
	if threshold < 1 || threshold > len(shares) {
		return fmt.Errorf("a threshold of %d is not between 1 and the %d shares", threshold, len(shares))
	}
	keys := append([]PublicKey{key}, shares...)
	row := make([]blst.P1, len(keys))
	for x, k := range keys {
		if p := k.point(); p != nil {
			row[x].FromAffine(p)
		} else if x == 0 || k != Zero {
			return fmt.Errorf("%v is not a valid public key", k)
		}
	}
	// The differences of this order are constant, and not zero, for just the polynomials of the right degree.
	for range threshold - 1 {
		for i := range len(row) - 1 {
			row[i].SubAssign(&row[i+1])
		}
		row = row[:len(row)-1]
	}
	if slices.ContainsFunc(row, func(p blst.P1) bool { return !p.Equals(&row[0]) }) {
		return fmt.Errorf("the share keys do not lie on one polynomial of threshold %d through the key", threshold)
	}
	if row[0].Equals(new(blst.P1)) {
		return fmt.Errorf("fewer than %d of the shares make the key", threshold)
	}
	return nil
}

func readKeys(keys []PublicKey) ([]blst.P1, error) {
	points := make([]blst.P1, len(keys))
	for i, key := range keys {
		p := key.point()
		if p == nil {
			return nil, fmt.Errorf("%v is not a valid public key", key)
		}
		points[i].FromAffine(p)
	}
	return points, nil
}

// SumSecrets returns the sum of some secrets.
func SumSecrets(keys []*SecretKey) (*SecretKey, error) {
	sum := new(blst.Scalar)
	for _, k := range keys {
		sum.AddAssign(k.scalar)
	}
	return secretOf(sum)
}

// CombineSecrets is CombineKeys for the secrets.
func CombineSecrets(xs []int, keys []*SecretKey) (*SecretKey, error) {
	weights, denominator, err := lagrange(xs)
	if err != nil {
		return nil, err
	}
	if len(xs) != len(keys) {
		return nil, fmt.Errorf("%d positions for %d shares", len(xs), len(keys))
	}
	sum := new(blst.Scalar)
	for i, w := range weights {
		if term, _ := keys[i].scalar.Mul(magnitude(w)); w.Sign() > 0 {
			sum.AddAssign(term)
		} else {
			sum.SubAssign(term)
		}
	}
	sum.MulAssign(magnitude(denominator).Inverse())
	return secretOf(sum)
}

func secretOf(s *blst.Scalar) (*SecretKey, error) {
	if !s.Valid() {
		return nil, errors.New("the shares add up to zero")
	}
	return &SecretKey{s}, nil
}

// Proof is a Schnorr proof that its maker knows a key's secret: the nonce's public key, then the response.
type Proof [len(PublicKey{}) + SecretKeySize]byte

// MarshalText writes 0x hex.
func (p Proof) MarshalText() ([]byte, error) { return hextext.Encode(p[:]), nil }

// UnmarshalText reads 0x hex.
func (p *Proof) UnmarshalText(text []byte) error { return hextext.Decode(p[:], text) }

// Prove makes a proof that holds in this context only.
func (k *SecretKey) Prove(context []byte, random io.Reader) (Proof, error) {
	return k.ProveAs(k.PublicKey(), context, random)
}

// ProveAs is Prove for a caller that has k's public key at hand.
func (k *SecretKey) ProveAs(key PublicKey, context []byte, random io.Reader) (Proof, error) {
	nonce, err := GenerateKey(random)
	if err != nil {
		return Proof{}, err
	}
	defer nonce.scalar.Zeroize()
	commitment := nonce.PublicKey()
	response, _ := k.scalar.Mul(challenge(key, commitment, context))
	response.AddAssign(nonce.scalar)
	return Proof(append(commitment[:], response.Serialize()...)), nil
}

// Holds reports whether p proves knowledge of key's secret in this context.
func (p Proof) Holds(key PublicKey, context []byte) bool {
	point := key.point()
	return point != nil && p.holds(point, context)
}

// holds takes a key in G1. It computes what the nonce's key must be, so that one needs no check of its own.
func (p Proof) holds(key *blst.P1Affine, context []byte) bool {
	commitment := PublicKey(p[:])
	response, err := SecretKeyFromBytes(p[len(commitment):])
	if err != nil || commitment == Zero {
		return false
	}
	var challenged blst.P1
	challenged.FromAffine(key)
	challenged.MultAssign(challenge(PublicKey(key.Compress()), commitment, context))
	expected := blst.P1Generator().Mult(response.scalar).SubAssign(&challenged)
	return PublicKey(expected.Compress()) == commitment
}

func challenge(key, commitment PublicKey, context []byte) *blst.Scalar {
	return blst.HashToScalar(slices.Concat(key[:], commitment[:], context), []byte(proofDomain))
}

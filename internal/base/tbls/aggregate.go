package tbls

import (
	"errors"

	blst "github.com/supranational/blst/bindings/go"
)

// HashIn is Hash under a domain tag other than Ethereum's. So no signature on the digest can pass for a duty's.
func HashIn(domain string, message []byte) *Digest {
	return &Digest{point: *blst.HashToG2(message, []byte(domain)).ToAffine()}
}

// Aggregate adds up signatures, for VerifyAggregate.
func Aggregate(signatures []Signature) (Signature, error) {
	var sum blst.P2
	for _, signature := range signatures {
		point := signature.point()
		if point == nil {
			return Signature{}, errors.New("one of the signatures is no point of the group")
		}
		sum.AddAssign(point)
	}
	return Signature(sum.Compress()), nil
}

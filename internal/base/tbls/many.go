package tbls

import (
	"crypto/rand"
	"runtime"
	"slices"

	blst "github.com/supranational/blst/bindings/go"

	"github.com/splitkey/splitkey/internal/base/fanout"
)

// This file checks many keys at once, each with a message of its own. A pool's log rests on that, and its readers must
// agree on any processor. So all the arithmetic is blst's: journal/bugs/S3106.md.

// pairsAtOnce is the most pairings that share the squarings of one Miller loop. They are fewer if a core would be idle.
const pairsAtOnce = 32

// millerProduct multiplies the Miller loops of some pairs, which it takes in parts. It returns nil if a part has no keys.
func millerProduct(cores, count int, pairs func(from, to int) ([]blst.P1Affine, []blst.P2Affine)) *blst.Fp12 {
	size := min(pairsAtOnce, max(8, count/max(1, cores)))
	parts := make([]*blst.Fp12, (count+size-1)/size)
	fanout.Over(cores, len(parts), func(part int) {
		if keys, digests := pairs(part*size, min(count, (part+1)*size)); keys != nil {
			parts[part] = blst.Fp12MillerLoopN(digests, keys)
		}
	})
	if count == 0 || slices.Contains(parts, nil) {
		return nil
	}
	for _, part := range parts[1:] {
		parts[0].MulAssign(part)
	}
	return parts[0]
}

// VerifyAggregate reports whether a signature is the sum of each key's signature on the message in the same place, hashed
// in a domain. Each message must name its key. Otherwise one key could be chosen to cancel another.
func VerifyAggregate(cores int, keys []PublicKey, domain string, messages [][]byte, aggregate Signature) bool {
	sum := aggregate.point()
	if sum == nil || len(keys) != len(messages) {
		return false
	}
	product := millerProduct(cores, len(keys), func(from, to int) (points []blst.P1Affine, hashed []blst.P2Affine) {
		for i := from; i < to; i++ {
			key := keys[i].point()
			if key == nil {
				return nil, nil
			}
			points, hashed = append(points, *key), append(hashed, HashIn(domain, messages[i]).point)
		}
		return points, hashed
	})
	return product != nil && blst.Fp12FinalVerify(product, blst.Fp12MillerLoop(sum, generator))
}

// VerifyAll reports whether there are claims, and Verify holds for each with the digest in the same place.
// It uses all cores, and half the work. The weights are random so that two forgeries cannot cancel out.
func VerifyAll(claims []Claim, digests []*Digest) bool {
	const weightBytes = 8
	weights, signatures := make([]byte, weightBytes*len(claims)), make(blst.P2Affines, len(claims))
	_, _ = rand.Read(weights) // documented never to fail
	product := millerProduct(runtime.GOMAXPROCS(0), len(claims), func(from, to int) (keys []blst.P1Affine, hashed []blst.P2Affine) {
		for i := from; i < to; i++ {
			key, signature := claims[i].Key.point(), claims[i].Signature.point()
			if key == nil || signature == nil {
				return nil, nil
			}
			weight := weights[i*weightBytes:][:weightBytes]
			weight[0] |= 1 // never zero
			signatures[i] = *signature
			var weighted blst.P1
			weighted.FromAffine(key)
			keys, hashed = append(keys, *weighted.MultAssign(weight, 8*weightBytes).ToAffine()), append(hashed, digests[i].point)
		}
		return keys, hashed
	})
	if product == nil {
		return false
	}
	sum := signatures.Mult(weights, 8*weightBytes).ToAffine()
	return !sum.Equals(new(blst.P2Affine)) && blst.Fp12FinalVerify(product, blst.Fp12MillerLoop(sum, generator))
}

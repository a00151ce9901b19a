package tbls

import (
	"crypto/rand"
	"runtime"
	"slices"

	blst "github.com/supranational/blst/bindings/go"

	"github.com/splitkey/splitkey/internal/base/fanout"
	"github.com/splitkey/splitkey/internal/base/ifma"
)

// This file checks many keys at once, each with a message of its own.

// pairsAtOnce is the most pairings that share the squarings of one Miller loop. They are fewer if a core would be idle.
const pairsAtOnce = ifma.Rounds * ifma.Lanes

// millerProduct multiplies the Miller loops of some pairs. It returns nil if pair gives nil for a key.
func millerProduct(cores, count int, pair func(i int) (*blst.P1Affine, *Digest)) *blst.Fp12 {
	size := min(pairsAtOnce, ifma.Lanes*max(1, count/ifma.Lanes/max(1, cores)))
	parts := make([]*blst.Fp12, (count+size-1)/size)
	fanout.Over(cores, len(parts), func(part int) {
		var keys []blst.P1Affine
		var digests []blst.P2Affine
		for i := part * size; i < min(count, (part+1)*size); i++ {
			key, digest := pair(i)
			if key == nil {
				return
			}
			keys, digests = append(keys, *key), append(digests, digest.point)
		}
		parts[part] = millerLoops(keys, digests)
	})
	if count == 0 || slices.Contains(parts, nil) {
		return nil
	}
	for _, part := range parts[1:] {
		parts[0].MulAssign(part)
	}
	return parts[0]
}

// VerifyAggregateOn is VerifyAggregate on so many cores, which also share the hashing.
func VerifyAggregateOn(cores int, keys []PublicKey, digest func(i int) *Digest, aggregate Signature) bool {
	sum := aggregate.point()
	if sum == nil {
		return false
	}
	product := millerProduct(cores, len(keys), func(i int) (*blst.P1Affine, *Digest) { return keys[i].point(), digest(i) })
	return product != nil && blst.Fp12FinalVerify(product, blst.Fp12MillerLoop(sum, generator))
}

// VerifyAll reports whether there are claims, and Verify holds for each with the digest in the same place.
// It uses all cores, and half the work. The weights are random so that two forgeries cannot cancel out.
func VerifyAll(claims []Claim, digests []*Digest) bool {
	const weightBytes = 8
	weights, signatures := make([]byte, weightBytes*len(claims)), make(blst.P2Affines, len(claims))
	_, _ = rand.Read(weights) // documented never to fail
	product := millerProduct(runtime.GOMAXPROCS(0), len(claims), func(i int) (*blst.P1Affine, *Digest) {
		key, signature := claims[i].Key.point(), claims[i].Signature.point()
		if key == nil || signature == nil {
			return nil, nil
		}
		weight := weights[i*weightBytes:][:weightBytes]
		weight[0] |= 1 // never zero
		signatures[i] = *signature
		var weighted blst.P1
		weighted.FromAffine(key)
		return weighted.MultAssign(weight, 8*weightBytes).ToAffine(), digests[i]
	})
	if product == nil {
		return false
	}
	sum := signatures.Mult(weights, 8*weightBytes).ToAffine()
	return !sum.Equals(new(blst.P2Affine)) && blst.Fp12FinalVerify(product, blst.Fp12MillerLoop(sum, generator))
}

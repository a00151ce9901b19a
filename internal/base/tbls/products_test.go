package tbls

import (
	"flag"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"testing"

	blst "github.com/supranational/blst/bindings/go"
)

var drawnProducts = flag.Int("products", 12, "how many drawn products of pairings to compare with blst's")

// Few keys and digests, with their negatives, make lanes repeat each other and cancel out.
func TestDrawnProductsOfPairingsAreBlsts(t *testing.T) {
	var keys []blst.P1Affine
	var digests []blst.P2Affine
	for i, scalar := range keysAtTheEdges() {
		key := blst.P1Generator().Mult(scalar)
		keys = append(keys, *key.ToAffine(), *new(blst.P1).Sub(key).ToAffine())
		digests = append(digests, Hash(fmt.Append(nil, i)).point, *blst.P2Generator().Mult(scalar).ToAffine())
	}
	eachArithmetic(t, func(t *testing.T) {
		random := mathrand.New(mathrand.NewPCG(1, 2))
		for draw := range *drawnProducts {
			count, cores := 1+random.IntN(3*pairsAtOnce), 1+random.IntN(12)
			someKeys, someDigests := keys[random.IntN(len(keys)):], digests[random.IntN(len(digests)):]
			spread := []int{1, 2, 4, len(keys)}[draw%4]
			ps, qs := make([]blst.P1Affine, count), make([]blst.P2Affine, count)
			for i := range count {
				ps[i], qs[i] = someKeys[random.IntN(min(spread, len(someKeys)))], someDigests[random.IntN(min(spread, len(someDigests)))]
			}
			got := millerProduct(cores, count, func(from, to int) ([]blst.P1Affine, []blst.P2Affine) { return ps[from:to], qs[from:to] })
			want := blst.Fp12MillerLoopN(qs, ps)
			got.FinalExp()
			if want.FinalExp(); !got.Equals(want) {
				t.Fatalf("draw %d: the product of %d pairings on %d cores differs", draw, count, cores)
			}
		}
	})
}

func TestAWrongPairFailsAnAggregateInEachLane(t *testing.T) {
	const count = pairsAtOnce + 9
	var keys []PublicKey
	var messages [][]byte
	var sum blst.P2Aggregate
	for i, key := range randomKeys(count) {
		keys, messages = append(keys, key.PublicKey()), append(messages, fmt.Append(nil, i))
		sum.Add(key.Sign(Hash(messages[i])).point(), false)
	}
	aggregate := Signature(sum.ToAffine().Compress())
	eachArithmetic(t, func(t *testing.T) {
		for wrong := -1; wrong < count; wrong++ {
			said := slices.Clone(messages)
			if wrong >= 0 {
				said[wrong] = []byte("another")
			}
			if valid := VerifyAggregate(1, keys, ciphersuite, said, aggregate); valid != (wrong < 0) {
				t.Errorf("with a wrong message at place %d the aggregate is valid: %v", wrong, valid)
			}
		}
	})
}

package tbls

import (
	"flag"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	blst "github.com/supranational/blst/bindings/go"

	"github.com/splitkey/splitkey/internal/lab/tier"
)

// These tests hold our own arithmetic against blst's public functions, which share no code of ours.

var (
	drawnBatches = flag.Int("batches", 12, "how many drawn batches to compare with blst")
	batchSeed    = flag.Uint64("batch-seed", 1, "the seed of those batches")
)

func oneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func drawScalar(random *rand.Rand) *blst.Scalar {
	return blst.KeyGen(fmt.Appendf(nil, "%032d", random.Uint64()))
}

func signedByBlst(key *blst.Scalar, domain string, message []byte) *blst.P2Affine {
	return new(blst.P2Affine).Sign(key, message, []byte(domain))
}

// drawSet returns the partials at some positions, and their signature. With tiny coefficients, partials and their sums
// are often equal, opposite or infinite, which no affine formula takes.
func drawSet(random *rand.Rand, xs []int, threshold int, tiny bool) (partials []Partial, whole Signature) {
	base := blst.P2Generator().Mult(drawScalar(random))
	coefficients := make([]*blst.P2, threshold)
	for i := range coefficients {
		if coefficients[i] = oneOf(random, base, new(blst.P2).Sub(base), base.Add(base), new(blst.P2)); !tiny {
			coefficients[i] = base.Mult(drawScalar(random))
		}
	}
	at := func(x int) *blst.P2 {
		y := new(blst.P2)
		for _, c := range slices.Backward(coefficients) {
			y = y.Mult([]byte{byte(x)}).Add(c)
		}
		return y
	}
	if random.IntN(50) == 0 { // one true partial is infinite, and nothing else is odd
		coefficients[0] = coefficients[0].Sub(at(oneOf(random, xs...)))
	}
	for _, x := range xs {
		partials = append(partials, Partial{x, Point(at(x).Serialize())})
	}
	random.Shuffle(len(xs), func(i, k int) { partials[i], partials[k] = partials[k], partials[i] })
	return partials, Signature(coefficients[0].Compress())
}

// Partials beyond the threshold catch as many false ones, whatever those are and whatever the batch's other sets hold.
func TestDrawnBatchesFitJustIfTheirPartialsAreTrue(t *testing.T) {
	tier.Slow(t)
	random := rand.New(rand.NewPCG(*batchSeed, 1))
	offsets := []*blst.P2{blst.P2Generator()}
	for _, order := range smallOrders {
		offsets = append(offsets, pointOfOrder(t, order))
	}
	for batch := range *drawnBatches {
		f := oneOf(random, 1, 1, 2, 2, 3, 4)
		xs, threshold, some := subsets(3*f+1, 3*f+1)[0], 2*f+1, random.IntN(2) == 0
		for some && (len(xs) == 3*f+1 || xs[len(xs)-1] == MaxReconciled || len(xs) > threshold && random.IntN(2) == 0) {
			place := oneOf(random, random.IntN(len(xs)), len(xs)-1)
			if xs[len(xs)-1] == MaxReconciled {
				place = len(xs) - 1
			}
			xs = slices.Delete(xs, place, place+1)
		}
		sets := make([]Reconciliation, oneOf(random, 1, 5, 6, 7, 20, SignedAtOnce, SignedAtOnce+6))
		want, offset, oddOneIn := make([]Signature, len(sets)), oneOf(random, offsets...), oneOf(random, 2, 20, 1000)
		for i := range sets {
			sets[i] = Reconciliation{Threshold: threshold, Some: some}
			sets[i].Partials, want[i] = drawSet(random, xs, threshold, random.IntN(oddOneIn) == 0)
			partials := sets[i].Partials
			for k := range random.IntN(2) * random.IntN(len(xs)-threshold+1) {
				offset = new(blst.P2).Sub(offset) // so the errors of a set, and of the batch, cancel
				lie := Point(offset.Add(partials[k].Point.affine()).Serialize())
				if random.IntN(oddOneIn) == 0 {
					neighbour := partials[len(xs)-1].Point
					lie = oneOf(random, infinity, Point{}, neighbour, Point(new(blst.P2).Sub(neighbour.affine()).Serialize()))
				}
				if lie != partials[k].Point {
					partials[k].Point, want[i] = lie, Signature{}
				}
			}
		}
		Reconcile(sets)
		for i, set := range sets {
			if set.Fit != (want[i] != Signature{}) || set.Fit && set.Signature != want[i] {
				t.Fatalf("batch %d, set %d of %d, at %v: got %v and %v, want %v", batch, i, len(sets), xs, set.Fit, set.Signature, want[i])
			}
		}
	}
}

func TestDrawnBatchesAreSignedAsByBlst(t *testing.T) {
	tier.Slow(t)
	edges := keysAtTheEdges()
	eachArithmetic(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(*batchSeed, 2))
		for range *drawnBatches {
			message := fmt.Append(nil, random.Uint64())
			d := Hash(message)
			d.Tabulate()
			for range 2 { // the second finds the tables and the room of the first
				keys, repeated := make([]*SecretKey, random.IntN(SignedAtOnce+20)), oneOf(random, edges...)
				negated, _ := new(blst.Scalar).Sub(repeated)
				for i := range keys {
					keys[i] = &SecretKey{oneOf(random, repeated, negated, oneOf(random, edges...), drawScalar(random))}
				}
				for i, partial := range d.SignPartials(keys) {
					if partial != Point(signedByBlst(keys[i].scalar, ciphersuite, message).Serialize()) {
						t.Fatalf("key %x, number %d of %d, signs %s differently", keys[i].Bytes(), i, len(keys), message)
					}
				}
			}
		}
	})
}

func TestDrawnAggregatesAreJudgedAsByBlst(t *testing.T) {
	tier.Slow(t)
	strayKeys, straySignature := outsidersOfG1(), pointOfOrder(t, 13)
	eachArithmetic(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(*batchSeed, 3))
		for batch := range 2 * *drawnBatches {
			count := oneOf(random, 2, 7, 8, 9, 16, 2+random.IntN(2*pairsAtOnce))
			domain := string(slices.Repeat([]byte("d"), oneOf(random, 1, 43, 255, 256)))
			keys, messages, signatures, sum := make([]PublicKey, count), make([][]byte, count), make([]*blst.P2Affine, count), new(blst.P2)
			for i := range keys {
				key := &SecretKey{drawScalar(random)}
				keys[i], messages[i] = key.PublicKey(), fmt.Append(nil, i, random.Uint64())
				signatures[i] = signedByBlst(key.scalar, domain, messages[i])
				sum.AddAssign(signatures[i])
			}
			a, b := random.IntN(count-1), count-1
			switch batch % 8 {
			case 0: // the pairing cannot see this
				keys[a] = shifted(keys[a], oneOf(random, strayKeys...))
			case 1:
				sum.AddAssign(straySignature)
			case 2:
				keys[a] = Zero
				sum.SubAssign(signatures[a])
			case 3:
				keys[a], keys[b] = shifted(keys[a], generator), shifted(keys[b], minusGenerator)
			case 4:
				messages[a], messages[b] = messages[b], messages[a]
			case 5:
				keys[a][0] ^= 0x20 // its negative
			}
			var written [][]byte
			for i := range keys {
				written = append(written, keys[i][:])
			}
			want := new(blst.P2Affine).AggregateVerifyCompressed(sum.Compress(), true, written, true, messages, []byte(domain))
			if got := VerifyAggregate(1+random.IntN(4), keys, domain, messages, Signature(sum.Compress())); got != want || want != (batch%8 > 5) {
				t.Fatalf("batch %d of %d keys: got %v, and blst %v", batch, count, got, want)
			}
		}
	})
}

// outsidersOfG1 returns a point whose order is a power of each prime that divides the cofactor of G1.
func outsidersOfG1() (points []*blst.P1Affine) {
	number := func(hex string) *big.Int { n, _ := new(big.Int).SetString(hex, 16); return n }
	all := new(big.Int).Mul(number("396c8c005555e1568c00aaab0000aaab"), number("73eda753299d7d483339d80809a1d80553bda402fffe5bfeffffffff00000001"))
	for _, order := range []int64{3, 11, 10177, 859267, 52437899} {
		rest := new(big.Int).Set(all)
		for new(big.Int).Mod(rest, big.NewInt(order)).Sign() == 0 {
			rest.Div(rest, big.NewInt(order))
		}
		for x, found := byte(1), len(points); len(points) == found; x++ {
			base := new(blst.P1Affine).Uncompress((&PublicKey{0: 0x80, 47: x})[:])
			var sum blst.P1 // blst's own product holds only within the group
			for bit := rest.BitLen() - 1; base != nil && bit >= 0; bit-- {
				if sum.AddAssign(new(sum)); rest.Bit(bit) == 1 {
					sum.AddAssign(base)
				}
			}
			if !sum.Equals(new(blst.P1)) {
				points = append(points, sum.ToAffine())
			}
		}
	}
	return points
}

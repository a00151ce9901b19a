package tbls

import (
	"flag"
	"math/big"
	"slices"
	"testing"

	blst "github.com/supranational/blst/bindings/go"

	"github.com/splitkey/splitkey/internal/base/ifma"
)

var drawnInBulk = flag.Int("bulk", 300, "how many drawn messages and keys to compare with blst")

func TestDrawnMessagesHashAsWithBlst(t *testing.T) {
	eachArithmetic(t, func(t *testing.T) {
		random := seeded(1)
		for done := 0; done < *drawnInBulk; {
			count := 1 + int(random.Uint64()%(2*pairsAtOnce))
			done += count
			messages, domain := make([][]byte, count), ciphersuite[:1+random.Uint64()%uint64(len(ciphersuite))]
			for i := range messages {
				messages[i] = make([]byte, random.Uint64()%4*(random.Uint64()%100))
				_, _ = random.Read(messages[i]) // never fails
			}
			points := hashAll(domain, messages)
			for i, message := range messages {
				if !points[i].Equals(&HashIn(domain, message).point) {
					t.Fatalf("message %d of %d, which is %x, has another point", i, count, message)
				}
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

func TestKeysInBulkAreJudgedAsBlstJudgesEach(t *testing.T) {
	var sound []PublicKey
	for _, key := range randomKeys(ifma.Lanes) {
		sound = append(sound, key.PublicKey())
	}
	tried := append([]PublicKey{{}, Zero, {0x80}, {0xa0}, {0xe0}, PublicKey(slices.Repeat([]byte{0xbf}, len(Zero)))}, sound...)
	for flags := range byte(8) {
		key := sound[0]
		key[0] = key[0]&0x1f | flags<<5
		tried = append(tried, key)
	}
	for _, point := range outsidersOfG1() {
		tried = append(tried, PublicKey(point.Compress()), shifted(sound[0], point))
	}
	prime, _ := new(big.Int).SetString("1a0111ea397fe69a4b1ba7b6434bacd764774b84f38512bf6730d2a0f6b0f6241eabfffeb153ffffb9feffffffffaaab", 16)
	random := seeded(2)
	for i := range *drawnInBulk {
		key := newKey(t, byte(i)).PublicKey()
		var beyond, drawn PublicKey // the first has the same x, if there is room to add p
		x := new(big.Int).SetBytes(key[:])
		x.Add(x, prime).FillBytes(beyond[:])
		_, _ = random.Read(drawn[:]) // never fails
		drawn[0] = drawn[0]&0x3f | 0x80
		tried = append(tried, key, beyond, drawn)
	}
	eachArithmetic(t, func(t *testing.T) {
		for i, key := range tried {
			keys, lane := slices.Clone(sound), i%ifma.Lanes
			keys[lane] = key
			if got, want := pointsOf(keys), key.point(); (got == nil) != (want == nil) || want != nil && !got[lane].Equals(want) {
				t.Fatalf("key %v: found a point %v, and blst %v", key, got != nil, want != nil)
			}
		}
	})
}

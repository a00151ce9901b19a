package tbls

import (
	"crypto/rand"
	"math/big"
	"testing"

	blst "github.com/supranational/blst/bindings/go"
)

// keysWithParts returns the keys that the comb splits into each choice of four of these parts.
func keysWithParts(parts ...uint64) (keys []*blst.Scalar) {
	sums := []*blst.Scalar{new(blst.Scalar)}
	for range 4 {
		var longer []*blst.Scalar
		for _, sum := range sums {
			for _, part := range parts {
				next, _ := sum.Mul(partBase)
				if part > 0 {
					next.AddAssign(magnitude(new(big.Int).SetUint64(part)))
				}
				longer = append(longer, next)
			}
		}
		sums = longer
	}
	for _, sum := range sums {
		sum.AddAssign(sum)
		sum.SubAssign(allOnes)
	}
	return sums
}

func keysAtTheEdges() []*blst.Scalar {
	zero := new(blst.Scalar)
	minus := func(s *blst.Scalar) *blst.Scalar { negative, _ := zero.Sub(s); return negative }
	// The ends of the range, and the keys whose digits are all -1, or all but one.
	keys := []*blst.Scalar{scalarOf(1), scalarOf(2), minus(scalarOf(1)), allOnes, minus(allOnes)}
	for power := scalarOf(2); len(keys) < 260; power, _ = power.Add(power) {
		key, _ := power.Sub(allOnes)
		keys = append(keys, key)
	}
	// Parts that are equal, or at the edges of the division.
	const largestPart = 0xd201000000010000 - 1
	keys = append(keys, keysWithParts(0, 1, 1<<63-1, 1<<63, largestPart)...)
	for range 200 {
		keys = append(keys, blst.KeyGen([]byte(rand.Text()+rand.Text())))
	}
	return keys
}

func TestATableChangesNoSignature(t *testing.T) {
	message := []byte(rand.Text())
	plain, tabulated := Hash(message), Hash(message)
	tabulated.Tabulate()
	for _, scalar := range keysAtTheEdges() {
		if key := (SecretKey{scalar}); key.SignPartial(tabulated) != key.SignPartial(plain) {
			t.Fatalf("key %x signs %q differently with a table", key.Bytes(), message)
		}
	}
}

func FuzzATableChangesNoSignature(f *testing.F) {
	f.Add([]byte("a message"), scalarOf(1).Serialize())
	f.Fuzz(func(t *testing.T, message, secret []byte) {
		key, err := SecretKeyFromBytes(secret)
		if err != nil {
			return
		}
		digest := Hash(message)
		plain := key.SignPartial(digest)
		if digest.Tabulate(); key.SignPartial(digest) != plain {
			t.Fatal("the table changed the signature")
		}
	})
}

func BenchmarkSignPartial(b *testing.B) {
	key, plain, tabulated := SecretKey{blst.KeyGen(make([]byte, 32))}, Hash(nil), Hash(nil)
	tabulated.Tabulate()
	for name, work := range map[string]func(){
		"plain":     func() { key.SignPartial(plain) },
		"tabulated": func() { key.SignPartial(tabulated) },
		"the table": func() { (&Digest{point: plain.point}).Tabulate() },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				work()
			}
		})
	}
}

func BenchmarkPairings(b *testing.B) {
	secret, d := SecretKey{blst.KeyGen(make([]byte, 32))}, Hash(nil)
	key, signature := secret.PublicKey().point(), secret.Sign(d).point()
	for name, work := range map[string]func(){
		"joint": func() { pairs(key, d, signature) },
		"apart": func() {
			blst.Fp12FinalVerify(blst.Fp12MillerLoop(&d.point, key), blst.Fp12MillerLoop(signature, generator))
		},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				work()
			}
		})
	}
}

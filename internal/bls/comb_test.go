package bls

import (
	"crypto/rand"
	"testing"

	blst "github.com/supranational/blst/bindings/go"
)

func TestATableChangesNoSignature(t *testing.T) {
	zero := new(blst.Scalar)
	minus := func(s *blst.Scalar) *blst.Scalar { negative, _ := zero.Sub(s); return negative }
	// The ends of the range, and the keys whose digits are all -1, or all but one.
	keys := []*blst.Scalar{scalarOf(1), scalarOf(2), minus(scalarOf(1)), allOnes, minus(allOnes)}
	for power := scalarOf(2); len(keys) < 260; power, _ = power.Add(power) {
		key, _ := power.Sub(allOnes)
		keys = append(keys, key)
	}
	for range 200 {
		keys = append(keys, blst.KeyGen([]byte(rand.Text()+rand.Text())))
	}
	message := []byte(rand.Text())
	plain, tabulated := Hash(message), Hash(message)
	tabulated.Tabulate()
	for _, scalar := range keys {
		if key := (SecretKey{scalar}); key.SignPartial(tabulated) != key.SignPartial(plain) {
			t.Fatalf("key %x signs %q differently with a table", key.Bytes(), message)
		}
	}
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

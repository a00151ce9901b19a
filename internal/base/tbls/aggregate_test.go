package tbls

import (
	"math/rand/v2"
	"testing"
)

func TestAnAggregateHoldsOnlyForEachKeyOnItsOwnMessage(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	var keys []PublicKey
	var digests []*Digest
	var signatures []Signature
	for i := range 3 {
		secret, err := GenerateKey(random)
		if err != nil {
			t.Fatal(err)
		}
		keys = append(keys, secret.PublicKey())
		digests = append(digests, HashIn("a tag", keys[i][:]))
		signatures = append(signatures, secret.Sign(digests[i]))
	}
	sum, err := Aggregate(signatures)
	if err != nil || !VerifyAggregate(keys, digests, sum) {
		t.Fatalf("the sum does not hold (error: %v)", err)
	}
	for name, holds := range map[string]bool{
		"fewer keys":         VerifyAggregate(keys[:2], digests[:2], sum),
		"fewer digests":      VerifyAggregate(keys, digests[:2], sum),
		"swapped keys":       VerifyAggregate([]PublicKey{keys[1], keys[0], keys[2]}, digests, sum),
		"a key at infinity":  VerifyAggregate([]PublicKey{keys[0], Zero}, digests[:2], signatures[0]),
		"nothing":            VerifyAggregate(nil, nil, Signature{0xc0}),
		"Ethereum's own tag": Verify(keys[0], Hash(keys[0][:]), signatures[0]),
	} {
		if holds {
			t.Errorf("it holds with %s", name)
		}
	}
	if _, err := Aggregate([]Signature{{}}); err == nil {
		t.Error("bytes that are no point are added")
	}
}

// BenchmarkVerifyAggregate has the 256 keys of the largest record, and hashes their messages too.
func BenchmarkVerifyAggregate(b *testing.B) {
	random := rand.NewChaCha8([32]byte{})
	var keys []PublicKey
	var signatures []Signature
	for i := range 256 {
		secret, _ := GenerateKey(random) // this reader never fails
		keys = append(keys, secret.PublicKey())
		signatures = append(signatures, secret.Sign(HashIn("a tag", keys[i][:])))
	}
	sum, err := Aggregate(signatures)
	for b.Loop() {
		var digests []*Digest
		for _, key := range keys {
			digests = append(digests, HashIn("a tag", key[:]))
		}
		if err != nil || !VerifyAggregate(keys, digests, sum) {
			b.Fatal("the sum does not hold")
		}
	}
}

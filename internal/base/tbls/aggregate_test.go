package tbls

import (
	"math/rand/v2"
	"testing"
)

func TestAnAggregateHoldsOnlyForEachKeyOnItsOwnMessage(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	var keys []PublicKey
	var messages [][]byte
	var signatures []Signature
	for i := range 3 {
		secret, err := GenerateKey(random)
		if err != nil {
			t.Fatal(err)
		}
		keys = append(keys, secret.PublicKey())
		messages = append(messages, keys[i][:])
		signatures = append(signatures, secret.Sign(HashIn("a tag", messages[i])))
	}
	sum, err := Aggregate(signatures)
	if err != nil || !VerifyAggregate(1, keys, "a tag", messages, sum) {
		t.Fatalf("the sum does not hold (error: %v)", err)
	}
	for name, holds := range map[string]bool{
		"fewer keys":         VerifyAggregate(1, keys[:2], "a tag", messages[:2], sum),
		"fewer messages":     VerifyAggregate(1, keys, "a tag", messages[:2], sum),
		"swapped keys":       VerifyAggregate(1, []PublicKey{keys[1], keys[0], keys[2]}, "a tag", messages, sum),
		"a key at infinity":  VerifyAggregate(1, []PublicKey{keys[0], Zero}, "a tag", messages[:2], signatures[0]),
		"nothing":            VerifyAggregate(1, nil, "a tag", nil, Signature{0xc0}),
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
		var messages [][]byte
		for _, key := range keys {
			messages = append(messages, key[:])
		}
		if err != nil || !VerifyAggregate(1, keys, "a tag", messages, sum) {
			b.Fatal("the sum does not hold")
		}
	}
}

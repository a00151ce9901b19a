package tbls

import (
	"crypto/rand"
	"fmt"
	"slices"
	"testing"
)

func TestManyClaimsHoldOnlyIfEachDoes(t *testing.T) {
	var claims []Claim
	var digests []*Digest
	for i := range 2*pairsAtOnce + 1 {
		key, err := GenerateKey(rand.Reader)
		if err != nil {
			t.Fatal(err)
		}
		digests = append(digests, Hash(fmt.Append(nil, i)))
		claims = append(claims, Claim{key.PublicKey(), key.Sign(digests[i])})
	}
	if !VerifyAll(claims, digests) || !VerifyAll(claims[:1], digests) || VerifyAll(nil, nil) {
		t.Error("true claims fail, or none pass")
	}
	last := len(claims) - 1
	for name, spoil := range map[string]func(c []Claim){
		"swapped signatures, whose sum is true": func(c []Claim) { c[0].Signature, c[last].Signature = c[last].Signature, c[0].Signature },
		"another key":                           func(c []Claim) { c[last].Key = c[0].Key },
		"infinity for both":                     func(c []Claim) { c[pairsAtOnce] = Claim{PublicKey{0xc0}, Signature{0xc0}} },
		"no point":                              func(c []Claim) { c[1].Signature = Signature{} },
	} {
		spoiled := slices.Clone(claims)
		if spoil(spoiled); VerifyAll(spoiled, digests) {
			t.Errorf("%s: they pass", name)
		}
	}
}

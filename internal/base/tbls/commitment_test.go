package tbls

import (
	"crypto/rand"
	"slices"
	"testing"

	blst "github.com/supranational/blst/bindings/go"
)

func keysOfASharing(t *testing.T, n, threshold int) []PublicKey {
	key, err := GenerateKey(rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	shares, err := Split(key, n, threshold, rand.Reader)
	if err != nil {
		t.Fatal(err)
	}
	keys := []PublicKey{key.PublicKey()}
	for _, share := range shares {
		keys = append(keys, share.PublicKey())
	}
	if !slices.Equal(Commit(key, shares, threshold).Keys(), keys) {
		t.Errorf("the commitment of %d of %d is not the keys of its shares", threshold, n)
	}
	return keys
}

// outsideG1 returns a point of the curve that does not lie in G1.
func outsideG1() *blst.P1Affine {
	for x := byte(1); ; x++ {
		encoded := PublicKey{0x80, 47: x}
		if p := new(blst.P1Affine).Uncompress(encoded[:]); p != nil && !p.InG1() {
			return p
		}
	}
}

func shifted(key PublicKey, by *blst.P1Affine) PublicKey {
	var sum blst.P1
	sum.FromAffine(key.point())
	return PublicKey(sum.AddAssign(by).Compress())
}

func TestACommitmentIsReadOnlyIfEveryKeyIsValidAndOnOnePolynomial(t *testing.T) {
	for _, n := range []int{4, 7, 10, 13} {
		threshold := n - n/3
		good := keysOfASharing(t, n, threshold)
		if c, err := ReadCommitment(good, threshold); err != nil || !slices.Equal(c.Keys(), good) {
			t.Fatalf("a good commitment of %d: %v", n, err)
		}
		bad := [][]PublicKey{keysOfASharing(t, n, threshold-1), keysOfASharing(t, n, threshold+1), good[:threshold]}
		allShifted := slices.Clone(good) // these do lie on one polynomial, outside G1
		for x := range good {
			allShifted[x] = shifted(good[x], outsideG1())
			for _, key := range []PublicKey{allShifted[x], shifted(good[x], generator), Zero, {}} {
				bad = append(bad, slices.Replace(slices.Clone(good), x, x+1, key))
			}
		}
		for i, keys := range append(bad, allShifted) {
			if _, err := ReadCommitment(keys, threshold); err == nil {
				t.Errorf("bad commitment %d of %d is read", i, n)
			}
		}
	}
}

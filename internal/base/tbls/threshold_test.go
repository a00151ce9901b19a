package tbls

import (
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"testing"

	"github.com/splitkey/splitkey/internal/lab/tier"
)

func deal(t *testing.T, key *SecretKey, n, threshold int) (partials []Partial, keys []PublicKey) {
	t.Helper()
	shares, err := Split(key, n, threshold, seeded(99))
	if err != nil {
		t.Fatal(err)
	}
	for k, share := range shares {
		partials, keys = append(partials, Partial{k + 1, share.SignPartial(digest)}), append(keys, share.PublicKey())
	}
	return partials, keys
}

// A key has one valid signature on a message, so any other bytes are invalid.
func TestEverySetOfShares(t *testing.T) {
	tier.Slow(t)
	for f := 1; f <= 4; f++ {
		n, threshold := 3*f+1, 2*f+1
		t.Run(fmt.Sprint(n), func(t *testing.T) {
			key := newKey(t, byte(n))
			whole, public := key.Sign(digest), key.PublicKey()
			if !Verify(public, digest, whole) {
				t.Fatal("the whole key's signature does not verify")
			}
			partials, keys := deal(t, key, n, threshold)
			for size := 1; size <= n; size++ {
				t.Run(fmt.Sprint(size), func(t *testing.T) {
					t.Parallel()
					for _, set := range subsets(n, size) {
						got, err := Combine(pick(partials, set))
						if err != nil || (got == whole) != (size >= threshold) {
							t.Fatalf("shares at %v: the whole key's signature: %v, error: %v", set, got == whole, err)
						}
						if size == threshold || size == threshold-1 {
							if got, err := CombineKeys(set, pick(keys, set)); err != nil || (got == public) != (size == threshold) {
								t.Fatalf("shares at %v: the whole public key: %v, error: %v", set, got == public, err)
							}
						}
					}
				})
			}
		})
	}
}

// subsets lists every choice of size numbers from 1 to n.
func subsets(n, size int) (sets [][]int) {
	for mask := range uint(1) << n {
		if bits.OnesCount(mask) != size {
			continue
		}
		var set []int
		for rest := mask; rest != 0; rest &= rest - 1 {
			set = append(set, bits.TrailingZeros(rest)+1)
		}
		sets = append(sets, set)
	}
	return sets
}

func pick[T any](all []T, xs []int) (picked []T) {
	for _, x := range xs {
		picked = append(picked, all[x-1])
	}
	return picked
}

func TestOrderOfPartialsDoesNotMatter(t *testing.T) {
	key := newKey(t, 1)
	partials, _ := deal(t, key, 4, 3)
	if got, err := Combine(pick(partials, []int{4, 1, 3})); got != key.Sign(digest) {
		t.Errorf("got %v, %v", got, err)
	}
}

// The weights are largest with the most shares, and with those furthest out.
func TestWeightsDoNotOverflow(t *testing.T) {
	key := newKey(t, 1)
	for threshold := 1; threshold <= maxShares; threshold++ {
		partials, _ := deal(t, key, maxShares, threshold)
		if got, err := Combine(partials[maxShares-threshold:]); got != key.Sign(digest) {
			t.Errorf("threshold %d: got %v, %v", threshold, got, err)
		}
	}
}

func TestAFalsePartialNeverGivesAValidSignature(t *testing.T) {
	key := newKey(t, 1)
	partials, keys := deal(t, key, 4, 3)
	for _, lie := range []Point{partials[0].Point, partials[3].Point, expand(outsideSubgroup()), infinity} {
		got, err := Combine([]Partial{partials[0], partials[1], {3, lie}})
		if err != nil || Verify(key.PublicKey(), digest, got) || Verify(keys[2], digest, lie.Compress()) {
			t.Errorf("%v passed, or gave the error %v", lie, err)
		}
	}
}

func TestBadSetsAreRefused(t *testing.T) {
	key := newKey(t, 1)
	s, public := key.SignPartial(digest), key.PublicKey()
	for _, xs := range [][]int{nil, {0, 1, 2}, {-1, 1, 2}, {1, 2, 1}, {1, 2, maxShares + 1}} {
		var partials []Partial
		for _, x := range xs {
			partials = append(partials, Partial{x, s})
		}
		_, errSignatures := Combine(partials)
		_, errKeys := CombineKeys(xs, slices.Repeat([]PublicKey{public}, len(xs)))
		if errSignatures == nil || errKeys == nil {
			t.Errorf("positions %v: %v, %v", xs, errSignatures, errKeys)
		}
	}
	for name, err := range map[string]error{
		"no point":          errorOf(Combine([]Partial{{1, Point{}}})),
		"key at infinity":   errorOf(CombineKeys([]int{1}, []PublicKey{{0xc0}})),
		"a key too few":     errorOf(CombineKeys([]int{1, 2}, []PublicKey{public})),
		"threshold 0":       errorOf(Split(key, 4, 0, seeded(1))),
		"threshold above n": errorOf(Split(key, 4, 5, seeded(1))),
		"no randomness":     errorOf(Split(key, 4, 3, strings.NewReader(""))),
	} {
		if err == nil {
			t.Errorf("%s: no error", name)
		}
	}
}

func errorOf[T any](_ T, err error) error { return err }

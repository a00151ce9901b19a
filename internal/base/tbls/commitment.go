package tbls

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	blst "github.com/supranational/blst/bindings/go"
)

// Commitment is the public keys of a polynomial's values at x = 0, 1, ..., n. Each is known to be a valid public key,
// so that no later use has to check it again.
type Commitment struct{ points []blst.P1Affine }

// Commit returns the commitment to a key and the shares that Split has made of it, with this threshold.
func Commit(key *SecretKey, shares []*SecretKey, threshold int) *Commitment {
	first := make([]blst.P1Affine, threshold)
	first[0].From(key.scalar)
	for x := 1; x < threshold; x++ {
		first[x].From(shares[x-1].scalar)
	}
	c, _ := extend(first, len(shares)+1)
	return c
}

// ReadCommitment takes a key and then its share keys. It accepts what CheckSharing does, but for a share key of Zero.
//
// Only the first keys, as many as the threshold, get the costly check that they lie in G1. They fix the polynomial.
// Every later value is a sum of their multiples, and so lies in G1 too: its key must be just what that sum gives.
func ReadCommitment(keys []PublicKey, threshold int) (*Commitment, error) {
	if threshold < 1 || threshold >= len(keys) {
		return nil, fmt.Errorf("a threshold of %d does not fit %d keys", threshold, len(keys))
	}
	first := make([]blst.P1Affine, threshold)
	for x := range first {
		p := keys[x].point()
		if p == nil {
			return nil, fmt.Errorf("%v is not a valid public key", keys[x])
		}
		first[x] = *p
	}
	c, hasFullDegree := extend(first, len(keys))
	if !hasFullDegree || !slices.Equal(c.Keys(), keys) || slices.Contains(keys, Zero) {
		// CheckSharing is slower, and says what is wrong.
		return nil, cmp.Or(CheckSharing(keys[0], keys[1:], threshold), errors.New("a share key is zero"))
	}
	return c, nil
}

// extend continues a polynomial's first values to so many values. It also reports whether fewer would not fix it.
func extend(first []blst.P1Affine, count int) (_ *Commitment, hasFullDegree bool) {
	// After these loops, differences[i] is the last difference of order last-i. The highest order is constant.
	last := len(first) - 1
	differences := make([]blst.P1, len(first))
	for x := range first {
		differences[x].FromAffine(&first[x])
	}
	for order := range last {
		for i := range last - order {
			differences[i] = *differences[i+1].Sub(&differences[i])
		}
	}
	points := append(make([]blst.P1Affine, 0, count), first...)
	for len(points) < count {
		for i := range last {
			differences[i+1].AddAssign(&differences[i])
		}
		points = append(points, *differences[last].ToAffine())
	}
	return &Commitment{points}, !differences[0].Equals(new(blst.P1))
}

// Keys returns the key, and then the share keys.
func (c *Commitment) Keys() []PublicKey {
	keys := make([]PublicKey, len(c.points))
	for x := range c.points {
		keys[x] = PublicKey(c.points[x].Compress())
	}
	return keys
}

// IsProvedBy reports whether a proof shows knowledge of the value at 0, in this context.
func (c *Commitment) IsProvedBy(p Proof, context []byte) bool { return p.holds(&c.points[0], context) }

// SumCommitments returns the keys of the sum of some polynomials.
func SumCommitments(commitments []*Commitment) ([]PublicKey, error) {
	return mixColumns(commitments, func(column []blst.P1) (*blst.P1, error) {
		sum := new(blst.P1)
		for i := range column {
			sum.AddAssign(&column[i])
		}
		return sum, nil
	})
}

// CombineCommitments returns the keys that CombineKeys would give for each x, of polynomials that deal the shares at xs.
func CombineCommitments(xs []int, commitments []*Commitment) ([]PublicKey, error) {
	if len(xs) != len(commitments) {
		return nil, fmt.Errorf("%d positions for %d commitments", len(xs), len(commitments))
	}
	return mixColumns(commitments, func(column []blst.P1) (*blst.P1, error) { return interpolate(xs, column) })
}

// mixColumns mixes the commitments' values at each x.
func mixColumns(commitments []*Commitment, mix func([]blst.P1) (*blst.P1, error)) ([]PublicKey, error) {
	misfits := func(c *Commitment) bool { return c == nil || len(c.points) != len(commitments[0].points) }
	if len(commitments) == 0 || slices.ContainsFunc(commitments, misfits) {
		return nil, errors.New("the commitments are not to the same number of shares")
	}
	keys := make([]PublicKey, len(commitments[0].points))
	column := make([]blst.P1, len(commitments))
	for x := range keys {
		for i, c := range commitments {
			column[i].FromAffine(&c.points[x])
		}
		mixed, err := mix(column)
		if err != nil {
			return nil, err
		}
		keys[x] = PublicKey(mixed.Compress())
	}
	return keys, nil
}

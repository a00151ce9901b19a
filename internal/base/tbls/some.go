package tbls

import (
	"math/big"
	"slices"

	blst "github.com/supranational/blst/bindings/go"
)

// ReconcileSome is Reconcile for a threshold of partials or more, at any positions below MaxReconciled.
// Its signature is valid if a threshold of them are true. So with none to spare, it checks nothing.
func ReconcileSome(partials []Partial, threshold int) (Signature, bool) {
	sorted := slices.SortedFunc(slices.Values(partials), func(a, b Partial) int { return a.X - b.X })
	xs, points := make([]int, len(sorted)), make([]blst.P2, len(sorted))
	for i, p := range sorted {
		if xs[i] = p.X; p.X >= MaxReconciled || !p.read(&points[i]) {
			return Signature{}, false
		}
	}
	if threshold < 1 || len(xs) < threshold {
		return Signature{}, false
	}
	first := 0
	for from := 1; from+threshold <= len(xs); from++ {
		if !onePolynomial(xs[from-1:from+threshold], points[from-1:from+threshold]) {
			return Signature{}, false
		}
		if xs[from+threshold-1]-xs[from] < threshold {
			first = from // neighbours have whole weights, which spares the division
		}
	}
	sum, err := interpolate(xs[first:first+threshold], points[first:first+threshold])
	if err != nil {
		return Signature{}, false
	}
	return Signature(sum.Compress()), true
}

// onePolynomial reports whether one point fewer would determine the polynomial through some points. Their weights at 0,
// each times its position, give that polynomial's highest coefficient, times a number with no prime factor over 11.
func onePolynomial(xs []int, points []blst.P2) bool {
	atZero, _, err := lagrange(xs)
	if err != nil {
		return false
	}
	weights := make([]*big.Int, len(xs))
	for i, w := range atZero {
		weights[i] = new(big.Int).Mul(w, big.NewInt(int64(xs[i])))
	}
	return smallSum(weights, points).Equals(new(blst.P2))
}

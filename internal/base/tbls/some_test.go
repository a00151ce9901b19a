package tbls

import (
	"slices"
	"testing"

	blst "github.com/supranational/blst/bindings/go"
)

func without(partials []Partial, xs []int) []Partial {
	return slices.DeleteFunc(slices.Clone(partials), func(p Partial) bool { return slices.Contains(xs, p.X) })
}

// Some of the f liars are left out. The others add a point on the polynomial that is 0 at most honest positions.
func TestReconcileSomeTakesTruePartialsAndCatchesTheLiarsThatAreLeft(t *testing.T) {
	t.Parallel()
	offsets := []*blst.P2{blst.P2Generator(), pointOfOrder(t, 13), pointOfOrder(t, 23)}
	for f := 1; f <= 3; f++ {
		c := newCommittee(t, f)
		for k, liars := range subsets(c.n, f) {
			out, left := liars[:1+k%f], liars[1+k%f:]
			if got, ok := reconcileSome(without(c.partials, out), c.threshold); !ok || got != c.whole {
				t.Fatalf("of %d, without %v: got %v, %v", c.n, out, got, ok)
			}
			shifted := c.shifted(left, along(offsets[k%len(offsets)], c.others(liars)[1:]))
			if _, ok := reconcileSome(without(shifted, out), c.threshold); ok && len(left) > 0 {
				t.Fatalf("of %d, without %v: the partials at %v passed", c.n, out, left)
			}
		}
	}
}

func TestReconcileSomeRefusesTooFewPartialsAndTheThirteenthPosition(t *testing.T) {
	small, large := newCommittee(t, 1), newCommittee(t, 4)
	for name, partials := range map[string][]Partial{
		"too few":        small.partials[:2],
		"one twice":      append(small.partials[:3:3], small.partials[2]),
		"no curve point": append(small.partials[:2:2], Partial{X: 3}),
	} {
		if _, ok := reconcileSome(partials, small.threshold); ok {
			t.Errorf("%s: accepted", name)
		}
	}
	if _, ok := reconcileSome(large.partials[1:], large.threshold); ok {
		t.Error("position 13: accepted")
	}
}

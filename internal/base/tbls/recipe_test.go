package tbls

import (
	"fmt"
	"slices"
	"testing"

	blst "github.com/supranational/blst/bindings/go"
)

// reconcileBothWays reconciles a set alone, and in a batch. Those use other formulas, and must agree.
func reconcileBothWays(set Reconciliation) (Signature, bool) {
	sets := slices.Repeat([]Reconciliation{set}, 7)
	Reconcile(sets[:1])
	Reconcile(sets[1:])
	if alone, batched := sets[0], sets[6]; alone.Fit != batched.Fit || alone.Signature != batched.Signature {
		panic(fmt.Sprintf("alone: %v, %v; in a batch: %v, %v", alone.Fit, alone.Signature, batched.Fit, batched.Signature))
	}
	return sets[0].Signature, sets[0].Fit
}

func reconcileAll(partials []Partial, threshold int) (Signature, bool) {
	return reconcileBothWays(Reconciliation{Partials: partials, Threshold: threshold})
}

func reconcileSome(partials []Partial, threshold int) (Signature, bool) {
	return reconcileBothWays(Reconciliation{Partials: partials, Threshold: threshold, Some: true})
}

// A batch shares its inversions, so one zero among them could spoil all.
func TestNoPartialSpoilsAnotherSetOfItsBatch(t *testing.T) {
	t.Parallel()
	var honest []Reconciliation
	var want []Signature
	for seed := range 70 {
		key, f := newKey(t, byte(seed)), 1+seed%10/9
		partials, _ := deal(t, key, 3*f+1, 2*f+1)
		honest = append(honest,
			Reconciliation{Partials: partials, Threshold: 2*f + 1},
			Reconciliation{Partials: without(partials, []int{1 + seed%4}), Threshold: 2*f + 1, Some: true})
		want = append(want, key.Sign(digest), key.Sign(digest))
	}
	neighbour := honest[0].Partials[1].Point
	for name, forged := range map[string]Point{
		"another point":    Point(blst.P2Generator().Serialize()),
		"its neighbour's":  neighbour,
		"that one negated": Point(new(blst.P2).Sub(neighbour.affine()).Serialize()),
		"infinity":         Point(new(blst.P2).Serialize()),
		"no curve point":   {},
	} {
		sets := slices.Clone(honest)
		sets[0].Partials = append([]Partial{{1, forged}}, sets[0].Partials[1:]...)
		Reconcile(sets)
		for i, set := range sets {
			if set.Fit != (i > 0) || set.Fit && set.Signature != want[i] {
				t.Fatalf("beside %s, set %d gives %v and %v", name, i, set.Fit, set.Signature)
			}
		}
	}
}

func TestEachRecipeBesideConvictsGivesTheSignature(t *testing.T) {
	t.Parallel()
	for f := 1; f <= 4; f++ {
		c := newCommittee(t, f)
		for out := 1; out <= f; out++ {
			for _, convicts := range subsets(c.n, out) {
				if c.n == MaxReconciled && !slices.Contains(convicts, c.n) {
					continue
				}
				if got, ok := reconcileSome(without(c.partials, convicts), c.threshold); !ok || got != c.whole {
					t.Fatalf("of %d, without %v: got %v, %v", c.n, convicts, got, ok)
				}
			}
		}
	}
}

package tbls

import (
	"cmp"
	"slices"
)

// MaxReconciled is the most shares that Reconcile takes. It skips the subgroup check, so its equations must also catch a
// point of small order added to a partial. The smallest such order is 13, and up to 13 positions stay distinct modulo that.
const MaxReconciled = 13

// Reconciliation is one key's partials, in any order, and what Reconcile makes of them.
type Reconciliation struct {
	Partials  []Partial
	Threshold int
	// Some allows any positions below MaxReconciled, and no more of them than the threshold. Nothing is then checked.
	// Otherwise they must be 1 to n, for an n over the threshold.
	Some bool

	// Fit says that the partials lie on one polynomial. If a threshold of them are true, those fix it, and so Signature is
	// valid with no pairing at all.
	Fit       bool
	Signature Signature

	shape shape
}

// Reconcile fills in each set's result. Sets with the same positions share their inversions, which halves the work.
func Reconcile(sets []Reconciliation) {
	wellFormed := make([]*Reconciliation, 0, len(sets))
	for i := range sets {
		if sets[i].Fit = false; sets[i].findShape() {
			wellFormed = append(wellFormed, &sets[i])
		}
	}
	slices.SortFunc(wellFormed, func(a, b *Reconciliation) int {
		return cmp.Or(cmp.Compare(a.shape.positions, b.shape.positions), cmp.Compare(a.Threshold, b.Threshold))
	})
	for len(wellFormed) > 0 {
		shape, like := wellFormed[0].shape, 1
		for like < len(wellFormed) && wellFormed[like].shape == shape {
			like++
		}
		shape.follow(wellFormed[:like])
		wellFormed = wellFormed[like:]
	}
}

func (r *Reconciliation) findShape() (wellFormed bool) {
	n := len(r.Partials)
	fewest, highest := r.Threshold+1, min(n, MaxReconciled)
	if r.Some {
		fewest, highest = r.Threshold, MaxReconciled-1
	}
	r.shape = shape{threshold: r.Threshold}
	for i := range r.Partials {
		if x := r.Partials[i].X; x >= 1 && x <= highest {
			r.shape.positions |= 1 << (x - 1)
		}
	}
	return r.Threshold >= 1 && n >= fewest && r.shape.size() == n
}

package signing

import "github.com/splitkey/splitkey/internal/base/tbls"

// wholeSets are the sets that have got all the partials that they need, so that no pairing is due if those fit each other.
// That check costs half as much in a batch. So the sets wait here for the rest of a frame, or of the signer's answers.
type wholeSets struct {
	owners []ownedSet
	checks []tbls.Reconciliation
}

type ownedSet struct {
	scheme *blsScheme
	set    *partialSet
}

// reconcileSoon reports whether a set is whole. The caller must then call the desk's reconcile, before it returns to the task.
func (b *blsScheme) reconcileSoon(set *partialSet) bool {
	check, whole := b.reconcilable(set)
	if w := &b.desk.whole; whole {
		w.owners, w.checks = append(w.owners, ownedSet{b, set}), append(w.checks, check)
	}
	return whole
}

// reconcile completes the whole sets whose partials fit, and leaves the others to a pairing.
func (d *Desk) reconcile() {
	batch := d.whole
	if len(batch.owners) == 0 {
		return
	}
	d.whole = wholeSets{} // a task that takes a signature may deliver frames
	tbls.Reconcile(batch.checks)
	for i, o := range batch.owners {
		switch {
		case o.set.stage == complete:
		case batch.checks[i].Fit:
			o.set.signature = new(batch.checks[i].Signature)
			o.scheme.complete(o.set)
		default:
			o.scheme.combine(o.set)
		}
	}
	clear(batch.owners)
	clear(batch.checks)
	d.whole = wholeSets{batch.owners[:0], batch.checks[:0]}
}

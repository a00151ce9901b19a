package coordinator

import (
	"cmp"
	"slices"

	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// A hard label keeps the operators of one party from a threshold of any key, as a bar does. So it must come back too.

var hardLabels = subject{kind: "hard labels"}

func label(c poollog.LabelCorrection) subject {
	return subject{kind: "label " + c.Key, operator: c.Operator}
}

// owedLabels returns the order that gives a state the last dropped word on each label, or nil. It leaves out each label
// on which the guardian has had a later word, and each correction that the log would refuse.
func (d dropped) owedLabels(state *poollog.State) []poollog.Order {
	var owed poollog.PlacementChange
	settled := map[subject]bool{}
	isLastWord := func(entry droppedEntry, s subject) bool {
		isLast := !settled[s] && !d.orderedSince(entry, s)
		settled[s] = true
		return isLast
	}
	byTakeover := func(a, b droppedEntry) int { return cmp.Compare(a.droppedAt, b.droppedAt) }
	for _, entry := range slices.Backward(slices.SortedStableFunc(slices.Values(d.entries), byTakeover)) {
		if entry.outlived || entry.order == nil || entry.order.Placement == nil {
			continue
		}
		change := entry.order.Placement
		if change.Hard != nil && isLastWord(entry, hardLabels) && !slices.Equal(change.Hard.Keys, state.Placement.Hard()) {
			owed.Hard = change.Hard
		}
		for _, c := range slices.Backward(change.Corrections) {
			if !isLastWord(entry, label(c)) || state.Placement.Corrected(c.Operator)[c.Key] == c.Value {
				continue
			}
			isOfSame := func(other poollog.LabelCorrection) bool { return other.Operator == c.Operator }
			trial := poollog.PlacementChange{Corrections: append(filter(owed.Corrections, isOfSame), c)}
			if _, err := poollog.Draft(state, poollog.Order{Placement: &trial}); err == nil {
				owed.Corrections = append(owed.Corrections, c)
			}
		}
	}
	if owed.Hard == nil && len(owed.Corrections) == 0 {
		return nil
	}
	return []poollog.Order{{Placement: &owed}}
}

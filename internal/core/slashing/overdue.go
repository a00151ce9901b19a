package slashing

import "github.com/splitkey/splitkey/internal/core/cluster"

// Overdue has the switches of a view for which nobody can have handed over by the start. Nobody may change its maps.
type Overdue struct {
	// Records has the number of each such switch's record, by the generation that it ends, as our own nodes show it.
	Records map[cluster.GenerationID]uint64
	// Peers has the view's first record that is not justified, as each peer's nodes show it.
	Peers map[cluster.OperatorID]uint64
}

// clearsOverdue reports whether we and 2f other members with our view find that a generation's switch is not justified.
func (view View) clearsOverdue(v *cluster.Validator) bool {
	record, isOverdue := view.Overdue.Records[v.GenerationID()]
	if !isOverdue {
		return false
	}
	agreed := 0
	for _, member := range v.Operators {
		if first := view.Overdue.Peers[member]; view.Agreed[member] && first != 0 && first <= record {
			agreed++
		}
	}
	return agreed >= max(1, 2*cluster.Tolerated(len(v.Operators)))
}

package placement

import (
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
)

// Misfit is an operator that may not join a committee.
type Misfit struct {
	ID     cluster.OperatorID
	Reason error
}

// Misfits checks a committee that was chosen earlier, and whose seats ops counts already. It returns the newcomers that
// are over their capacity, or bring a hard label onto over f members, and takes their seats back. Present members always fit.
func Misfits(ops []Operator, present, members []cluster.OperatorID) (misfits []Misfit) {
	r := newRoster(ops)
	r.ignoreSoft(len(members))
	var seated, newcomers []int
	for o := range ops {
		switch id := ops[o].ID; {
		case !slices.Contains(members, id):
		case slices.Contains(present, id):
			seated = append(seated, o)
		default:
			newcomers = append(newcomers, o)
		}
	}
	for _, o := range newcomers {
		if reason := r.checkJoins(seated, len(members), o); reason != nil {
			misfits = append(misfits, Misfit{ops[o].ID, reason})
			ops[o].Seats--
		} else {
			seated = append(seated, o)
		}
	}
	return misfits
}

func (r *roster) checkJoins(members []int, size, o int) error {
	if r.ops[o].Capacity == 0 || r.ops[o].Seats > r.ops[o].Capacity {
		return errNoSeat(r.ops[o])
	}
	for _, l := range r.fullLabels(members, size) {
		if slices.Contains(r.has[o], l) {
			return fmt.Errorf("with %v, over %d of the %d members would have the hard label %v",
				r.ops[o], cluster.Tolerated(size), size, r.labels[l])
		}
	}
	return nil
}

func errNoSeat(o Operator) error {
	return fmt.Errorf("%v can take no new seat: it is full, barred, retired, left out or cut off", o)
}

// Release takes back the seats of a committee that will not be dealt.
func Release(ops []Operator, members []cluster.OperatorID) {
	for o := range ops {
		if slices.Contains(members, ops[o].ID) {
			ops[o].Seats--
		}
	}
}

package placement

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
)

// SharedCause is something that more than f members of some committees have in common, such as provider=acme.
// If it fails, those validators stop.
type SharedCause struct {
	Cause      string               `json:"cause"`
	Operators  []cluster.OperatorID `json:"operators"`  // the members that have it in those committees, sorted
	Validators int                  `json:"validators"` // how many such committees there are
	Threshold  int                  `json:"threshold"`  // in how many of them a threshold of the members has it
}

func (s SharedCause) String() string {
	committees := "committees"
	if s.Validators == 1 {
		committees = "committee"
	}
	return fmt.Sprintf("%s is on more than f members of %d %s, and on a threshold of %d",
		s.Cause, s.Validators, committees, s.Threshold)
}

// Causes returns each operator's labels, hard and soft, as SharedCauses takes them.
func Causes(ops []Operator) map[cluster.OperatorID][]string {
	causes := map[cluster.OperatorID][]string{}
	for _, o := range ops {
		for _, l := range o.allLabels() {
			causes[o.ID] = append(causes[o.ID], l.String())
		}
	}
	return causes
}

// SharedCauses returns each cause that more than f members of any committee have, the worst first.
func SharedCauses(causes map[cluster.OperatorID][]string, committees [][]cluster.OperatorID) (all []SharedCause) {
	found := map[string]SharedCause{}
	operators := map[string]map[cluster.OperatorID]bool{}
	for _, members := range committees {
		f := cluster.Tolerated(len(members))
		for cause, sharers := range sharersIn(members, causes) {
			if len(sharers) <= f {
				continue
			}
			shared := found[cause]
			shared.Validators++
			if len(sharers) > 2*f {
				shared.Threshold++
			}
			found[cause] = shared
			if operators[cause] == nil {
				operators[cause] = map[cluster.OperatorID]bool{}
			}
			for _, id := range sharers {
				operators[cause][id] = true
			}
		}
	}
	for cause, shared := range found {
		shared.Cause = cause
		shared.Operators = slices.Sorted(maps.Keys(operators[cause]))
		all = append(all, shared)
	}
	slices.SortFunc(all, func(a, b SharedCause) int {
		return cmp.Or(b.Threshold-a.Threshold, b.Validators-a.Validators, cmp.Compare(a.Cause, b.Cause))
	})
	return all
}

// sharersIn returns the members that have each cause. A member that lists a cause twice counts once.
func sharersIn(members []cluster.OperatorID, causes map[cluster.OperatorID][]string) map[string][]cluster.OperatorID {
	sharers := map[string][]cluster.OperatorID{}
	for _, id := range members {
		for _, cause := range causes[id] {
			if !slices.Contains(sharers[cause], id) {
				sharers[cause] = append(sharers[cause], id)
			}
		}
	}
	return sharers
}

// Take checks a committee that a person has named, and counts its new members' seats in ops.
// The present members need no free seat.
func Take(ops []Operator, present, members []cluster.OperatorID) error {
	if err := cluster.CheckSize(len(members)); err != nil {
		return err
	}
	r := newRoster(ops)
	r.ignoreSoft(len(members))
	places := r.places()
	var seated []int
	for _, id := range members {
		o, known := places[id]
		switch {
		case !known:
			return fmt.Errorf("the pool has not admitted operator %d", id)
		case slices.Contains(seated, o):
			return fmt.Errorf("%v is named twice", ops[o])
		case ops[o].freeSeats() == 0 && !slices.Contains(present, id):
			return fmt.Errorf("%v can take no new seat: it is full, barred, retired, left out or cut off", ops[o])
		}
		seated = append(seated, o)
	}
	for l, shared := range r.labels {
		if count := r.sharing(seated, l); count > r.mostSharing(shared.key, len(members)) {
			return fmt.Errorf("%d of the %d members have the hard label %v, and only %d may: name other members, %s",
				count, len(members), shared, cluster.Tolerated(len(members)), orSoften)
		}
	}
	for _, o := range seated {
		if !slices.Contains(present, ops[o].ID) {
			ops[o].Seats++
		}
	}
	return nil
}

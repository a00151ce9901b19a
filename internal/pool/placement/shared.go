package placement

import (
	"cmp"
	"fmt"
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
	var tallies []*tally
	named, ofMember := map[string]*tally{}, map[cluster.OperatorID][]*sharer{}
	for id, list := range causes {
		for _, cause := range slices.Compact(slices.Sorted(slices.Values(list))) { // one that is listed twice counts once
			if named[cause] == nil {
				named[cause] = &tally{SharedCause: SharedCause{Cause: cause}}
				tallies = append(tallies, named[cause])
			}
			ofMember[id] = append(ofMember[id], &sharer{tally: named[cause], id: id})
		}
	}
	var present []*sharer
	for _, members := range committees {
		present = present[:0]
		for _, id := range members {
			present = append(present, ofMember[id]...)
		}
		countShared(present, cluster.Tolerated(len(members)))
	}
	for _, t := range tallies {
		if slices.Sort(t.Operators); t.Validators > 0 {
			all = append(all, t.SharedCause)
		}
	}
	slices.SortFunc(all, func(a, b SharedCause) int {
		return cmp.Or(b.Threshold-a.Threshold, b.Validators-a.Validators, cmp.Compare(a.Cause, b.Cause))
	})
	return all
}

// tally is what has been counted of one cause.
type tally struct {
	SharedCause
	here int // members of the present committee
}

// sharer is one operator's part in one cause.
type sharer struct {
	*tally
	id       cluster.OperatorID
	isListed bool
}

// countShared counts one committee, given each cause of each member.
func countShared(present []*sharer, f int) {
	for _, s := range present {
		if s.here++; s.here == f+1 {
			s.Validators++
		}
		if s.here == 2*f+1 {
			s.Threshold++
		}
	}
	for _, s := range present {
		if s.here > f && !s.isListed {
			s.Operators, s.isListed = append(s.Operators, s.id), true
		}
	}
	for _, s := range present {
		s.here = 0
	}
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
			return errNoSeat(ops[o])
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

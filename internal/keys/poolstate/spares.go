package poolstate

import (
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
)

// ErrSparesUnaccepted is no reason of the fold's: see CheckFillable.
const ErrSparesUnaccepted Reason = "spares hold as many of its seats as they may, until the guardian signs the auto-replace policy without them"

// CheckFillable fails unless members may accuse a leaver, so that a spare gets its seat.
//
// For the fold, any mandate that names a committee's members has chosen them. But a refresh chooses nobody. So the members
// count each spare that the policy has seated against f, until the guardian signs a policy that does not name it.
// The fold cannot, since every release must judge a record alike.
func (s *State) CheckFillable(v *Validator, leaver cluster.OperatorID) error {
	if err := v.CheckReplaceable(leaver); err != nil || s.Rule == nil {
		return err
	}
	unaccepted := slices.DeleteFunc(v.seatedByRule(), func(id cluster.OperatorID) bool { return id == leaver || !s.Rule.hasNamed(id) })
	if len(unaccepted) >= cluster.Tolerated(len(v.Members())) {
		return ErrSparesUnaccepted
	}
	return nil
}

// hasNamed reports whether the guardian has signed an operator into the policy. A spare that loses a seat in one committee
// is no spare from then on, but nobody has accepted it in the others.
func (r *RuleInForce) hasNamed(id cluster.OperatorID) bool {
	return slices.Contains(r.Spares, id) || slices.Contains(r.Dropped, id)
}

// seatedByRule returns the members that have got their present seats from an auto-replace policy.
func (v *Validator) seatedByRule() (seated []cluster.OperatorID) {
	for i, g := range v.Generations {
		seated = slices.DeleteFunc(seated, func(id cluster.OperatorID) bool { return !slices.Contains(g.Members, id) })
		if i > 0 && g.Leaver != 0 {
			seated = append(seated, without(g.Members, v.Generations[i-1].Members...)...)
		}
	}
	return seated
}

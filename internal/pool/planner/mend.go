package planner

import (
	"errors"
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/mandate"
)

var errNoSpare = errors.New("no spare that answers, and is no suspect, has a free seat and labels that fit: " +
	"name more spares with `splitkey pool auto-replace`")

// ForSpares returns the pool in which only the auto-replace policy's spares may gain a leaver's seats.
func (p Pool) ForSpares(leaver cluster.OperatorID) Pool {
	var spares []cluster.OperatorID
	if rule := p.Log.Rule; rule != nil {
		spares = rule.Spares
	}
	p.Unread = true
	return p.Only(spares).Excluding(leaver)
}

// HasGoodReplacement reports whether the rule has a move open that gives a leaver's seat to a spare that may still join.
func (p Pool) HasGoodReplacement(v *validator, leaver cluster.OperatorID) bool {
	return v.Open.ByRule() && v.Open.Leaver == leaver && p.Admit(v) == nil &&
		slices.ContainsFunc(Newcomers(v, v.Open.Members), p.MayGainSeat)
}

// Replacements returns a move for each of a leaver's seats that has no good one.
func (p Pool) Replacements(leaver cluster.OperatorID, seats []*validator) (moves []mandate.Move, refusals []Refusal) {
	candidates := p.Candidates()
	for _, v := range seats {
		if p.Log.CheckFillable(v, leaver) != nil || p.HasGoodReplacement(v, leaver) {
			continue
		}
		refusal := p.Admit(v)
		if refusal == nil && len(p.Keys[v.ValidatorID].Dealers()) == 0 {
			refusal = errors.New("too few of its members say that they hold its newest shares")
		}
		choose := func() ([]cluster.OperatorID, error) {
			return refit(candidates, without(v.Members(), leaver), len(v.Members()))
		}
		if refusal != nil {
			refusals = append(refusals, Refusal{v.ValidatorID, refusal})
		} else if members, err := p.withIzarKey(v, candidates, choose); err != nil {
			refusals = append(refusals, Refusal{v.ValidatorID, errNoSpare})
		} else {
			moves = append(moves, v.MoveTo(members))
		}
	}
	return moves, refusals
}

package planner

import (
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/placement"
)

// firstColours gives the colours out in turn: to the operators of the definition by id, and then in the order of admission.
// The log forgets no operator, so none of these ever changes.
func (p Pool) firstColours() map[cluster.OperatorID]placement.Colour {
	colours := map[cluster.OperatorID]placement.Colour{}
	founders := without(slices.Sorted(maps.Keys(p.Operators)), p.Log.Latecomers...)
	for place, id := range slices.Concat(founders, p.Log.Latecomers) {
		colours[id] = placement.ColourAt(place)
	}
	return colours
}

// painted returns the candidates for some committees, each with its colour if the pool keeps to colours or is to.
func (p Pool) painted(committees [][]cluster.OperatorID, insist bool) ([]placement.Operator, placement.Colouring) {
	operators := p.withFirstColours(p.CandidatesIn(committees))
	return operators, placement.Paint(operators, committees, insist)
}

func (p Pool) withFirstColours(operators []placement.Operator) []placement.Operator {
	colours := p.firstColours()
	for i := range operators {
		operators[i].Colour = colours[operators[i].ID]
	}
	return operators
}

// Colouring says how well the committees keep to the colours.
func (p Pool) Colouring() placement.Colouring {
	_, colouring := p.painted(p.Committees(), false)
	return colouring
}

// Waves returns the waves in which the operators can stop, and has those with no seat and no admission in none.
// They bear each committee that signs or is to sign. No folder's plan counts, so all agree.
// signing has the oldest generation that may still sign, for each validator that has several.
// moving counts the validators that have several such committees.
func (p Pool) Waves(signing map[manifest.Digest]uint32) (_ []placement.Wave, _ placement.Colouring, moving int) {
	p.Planned, p.Cheats = nil, nil
	var committees [][]cluster.OperatorID
	for v := range p.Log.Like(func(v *validator) bool { return !v.Freed }) {
		if v.GivenUp && !p.Funded[v.ValidatorID] {
			continue
		}
		own := v.CommitteesFrom(signing[v.ValidatorID])
		if committees = append(committees, own...); len(own) > 1 {
			moving++
		}
	}
	operators := slices.DeleteFunc(p.withFirstColours(p.CandidatesIn(committees)), func(o placement.Operator) bool {
		return o.Seats == 0 && !p.Log.Admitted(o.ID)
	})
	waves, colouring := placement.Waves(operators, committees)
	if moving > 0 { // no rebalancing mends a committee that is on its way out
		colouring = p.Colouring()
	}
	return waves, colouring, moving
}

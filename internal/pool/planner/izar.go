package planner

import (
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/pool/placement"
)

// withIzarKey returns what choose does, if the validator's leanXMSS key can follow it there.
// If it cannot, choose has a second try, among the candidates that have never had a seat of that key.
func (p Pool) withIzarKey(
	v *validator, candidates []placement.Operator, choose func() ([]cluster.OperatorID, error),
) ([]cluster.OperatorID, error) {
	key := p.IzarKeys[v.PublicKey]
	if key == nil {
		return choose()
	}
	lineups, err := key.Lineups(p.Log, v)
	if err != nil {
		return nil, err
	}
	before := slices.Clone(candidates)
	members, err := choose()
	refusal := key.CheckMove(p.Log, v, members)
	if err != nil || refusal == nil {
		return members, err
	}
	copy(candidates, before)
	for i := range candidates {
		if _, hasSat := lineups.SeatOf(p.Operators[candidates[i].ID].Identity); hasSat {
			candidates[i].Capacity = 0
		}
	}
	if members, err = choose(); err != nil || key.CheckMove(p.Log, v, members) != nil {
		copy(candidates, before)
		return nil, refusal
	}
	for i := range candidates {
		candidates[i].Capacity = before[i].Capacity
	}
	return members, nil
}

package planner

import (
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/placement"
	"github.com/splitkey/splitkey/internal/pool/report"
)

// Gate holds committees that were chosen earlier, by a plan or an open mandate, to this command's flags and today's rules.
// Each must pass it before its shares are dealt.
type Gate struct {
	pool       Pool
	candidates []placement.Operator
}

// Gate returns a gate for the log as it is now. An operator that is only failing or full passes: it takes no share by itself,
// and the dealing names it.
func (p Pool) Gate() Gate {
	candidates := p.CandidatesIn(nil)
	for i := range candidates {
		candidates[i].Capacity = 1
	}
	return Gate{p, candidates}
}

// Fits fails with report.ErrConflict unless each newcomer among a validator's intended members may still join.
// The validator is nil for a planned key.
func (g Gate) Fits(v *validator, members []cluster.OperatorID) error {
	for _, id := range Newcomers(v, members) {
		if why := g.pool.whyNoSeat(id); why != "" {
			return conflict(fmt.Errorf("%s is %s", g.pool.Operators[id].Name, why))
		}
	}
	if misfits := placement.Misfits(g.candidates, v.Members(), members); len(misfits) > 0 {
		return conflict(misfits[0].Reason)
	}
	return nil
}

func conflict(reason error) error { return fmt.Errorf("%w; %w", reason, report.ErrConflict) }

func (p Pool) asIfAllAnswer() Pool {
	p.Failing = nil
	return p
}

// unfit returns the newcomers among a validator's intended members that no choice would seat now, and frees their room.
func unfit(candidates []placement.Operator, v *validator, members []cluster.OperatorID) (ids []cluster.OperatorID) {
	for _, misfit := range placement.Misfits(candidates, v.Members(), members) {
		ids = append(ids, misfit.ID)
	}
	return ids
}

// exchange returns a validator's intended members with others in the place of some. It returns nil if none is to go, or if
// nobody else fits. The gate or the dealing then names the member.
func exchange(candidates []placement.Operator, v *validator, members, going []cluster.OperatorID) []cluster.OperatorID {
	if len(going) == 0 {
		return nil
	}
	chosen, _ := refill(candidates, v, members, without(members, going...))
	return chosen
}

// refill returns a committee as large as a validator's intended one, with those who stay. It seats none of the other
// intended or present members.
func refill(candidates []placement.Operator, v *validator, intended, staying []cluster.OperatorID) ([]cluster.OperatorID, error) {
	defer shun(candidates, slices.Concat(intended, v.Members()))()
	return refit(candidates, staying, len(intended))
}

// shun takes all room from some of the candidates, until restore is called.
func shun(candidates []placement.Operator, ids []cluster.OperatorID) (restore func()) {
	capacities := map[int]int{}
	for i, o := range candidates {
		if slices.Contains(ids, o.ID) {
			capacities[i], candidates[i].Capacity = o.Capacity, 0
		}
	}
	return func() {
		for i, capacity := range capacities {
			candidates[i].Capacity = capacity
		}
	}
}

// shunLeftOut is shun for the operators that a key's plan has left out.
func (p Pool) shunLeftOut(candidates []placement.Operator, validatorID manifest.Digest) (restore func()) {
	if p.LeftOutOf == nil || p.Log.Validator(validatorID).Newest() != nil {
		return func() {}
	}
	return shun(candidates, p.LeftOutOf(validatorID))
}

package coordinator

import (
	"context"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/pool/placement"
)

// Move reshares these validators, or all if keys is empty, to exactly these members.
func (p *Pool) Move(ctx context.Context, keys []tbls.PublicKey, members []cluster.OperatorID) (*Outcome, error) {
	members = slices.Sorted(slices.Values(members))
	m, err := p.beginMoving(ctx, keys)
	if err != nil {
		return nil, err
	}
	m.membersNamed = true
	m.choose = func(v *validator) ([]cluster.OperatorID, error) {
		if slices.Equal(intended(v), members) {
			return nil, nil
		}
		if err := placement.Take(m.operators, v.Newest().Members, members); err != nil {
			return nil, err
		}
		return members, nil
	}
	return m.finish(m.move())
}

// Rebalancing is what a rebalance would do.
type Rebalancing struct {
	Validators int // that get other members
	PassedOver int // validators that cannot be reshared now, since a member is silent or a change is under way
	After      placement.Assessment

	members map[manifest.Digest][]cluster.OperatorID // by ticket
}

// PreviewRebalance says what Rebalance would do, and changes nothing. Rebalance draws its own choice among equals.
func (p *Pool) PreviewRebalance(ctx context.Context) (Rebalancing, error) {
	if err := p.look(ctx); err != nil {
		return Rebalancing{}, err
	}
	r := p.chooseRebalancing(p.withoutCutOff(p.candidates()))
	var committees [][]cluster.OperatorID
	for _, v := range p.validators() {
		members := r.members[v.Ticket]
		if members == nil {
			members = intended(v)
		}
		committees = append(committees, members)
	}
	r.After = p.assess(append(committees, p.plannedCommittees()...))
	return r, nil
}

// Rebalance reshares the validators that placement.Rebalance gives other members. It also returns how many validators
// it had to pass over.
func (p *Pool) Rebalance(ctx context.Context) (_ *Outcome, passedOver int, _ error) {
	if err := p.beginWithSurvey(ctx); err != nil {
		return nil, 0, err
	}
	m := p.newMover(ctx, p.validators())
	var chosen Rebalancing
	m.before = func() ([]poollog.Order, error) {
		chosen.members = nil
		// After the first dealing the survey is out of date. The mover still exchanges a newcomer that has failed.
		if len(m.dealtNow) == 0 {
			chosen = p.chooseRebalancing(m.operators)
		}
		return nil, nil
	}
	m.choose = func(v *validator) ([]cluster.OperatorID, error) { return chosen.members[v.Ticket], nil }
	outcome, err := m.finish(m.move())
	return outcome, chosen.PassedOver, err
}

// chooseRebalancing takes the candidates, of which those with no capacity may gain no seat.
func (p *Pool) chooseRebalancing(candidates []placement.Operator) Rebalancing {
	operators := slices.Clone(candidates)
	gainers := map[cluster.OperatorID]bool{}
	for i, o := range operators {
		gainers[o.ID] = o.Capacity > 0 && p.report.Silent[o.ID] == nil
		operators[i].Capacity = p.record(o.ID).Capacity // so that a bar takes no seat away
	}
	all := p.validators()
	movable := filter(all, p.isSettled)
	committees := make([][]cluster.OperatorID, len(movable))
	for i, v := range movable {
		committees[i] = v.Newest().Members
	}
	mayGain := func(id cluster.OperatorID) bool { return gainers[id] }
	r := Rebalancing{PassedOver: len(all) - len(movable), members: map[manifest.Digest][]cluster.OperatorID{}}
	for i, members := range placement.Rebalance(operators, committees, mayGain, newRand()) {
		r.members[movable[i].Ticket] = members
		r.Validators++
	}
	return r
}

// isSettled reports whether a validator has no change under way, and every member has answered the survey.
// A rebalance is never urgent, so it spends no committee's margin.
func (p *Pool) isSettled(v *validator) bool {
	if hasMandate(v) || len(v.Generations) == 0 || p.lacksCertificate(v) {
		return false
	}
	isSilent := func(id cluster.OperatorID) bool { return p.holdings[v.Ticket][id] == nil }
	return !slices.ContainsFunc(v.Newest().Members, isSilent)
}

package planner

import (
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/placement"
	"github.com/splitkey/splitkey/internal/pool/survey"
)

// Moves returns the orders that a request still needs for some validators, and why others cannot be moved.
// chosen has the newcomers that this command has chosen, by validator id. Those that no longer fit are exchanged,
// because a dead or Byzantine operator stays the least loaded, and every command would choose it again.
func (p Pool) Moves(
	request Request, scope []manifest.Digest, chosen map[manifest.Digest][]cluster.OperatorID,
) (orders []mandate.Order, refusals []Refusal, _ error) {
	if p = p.Excluding(request.Leaver); len(request.among) > 0 {
		p = p.Only(request.among)
	}
	if request.named {
		p = p.asIfAllAnswer()
	}
	candidates := p.Candidates()
	var takenBack, moves []mandate.Move
	var undealt []*validator
	var unplaced error
	for _, validatorID := range scope {
		v := p.Log.Validator(validatorID)
		if v == nil || v.HasLeft() {
			continue
		}
		if v.Newest() == nil {
			undealt = append(undealt, v)
			continue
		}
		members, err := p.withIzarKey(v, candidates, func() ([]cluster.OperatorID, error) {
			return p.nextMembers(request, v, candidates, chosen[validatorID])
		})
		switch {
		case err != nil:
			refusals = append(refusals, Refusal{validatorID, err})
			if p.Admit(v) == nil && !errors.Is(err, errOtherMove) {
				unplaced = err
			}
		case members == nil || survey.HasMandate(v) && slices.Equal(v.Open.Members, members):
		case v.GivenUp: // the log takes it back only before a member is retired
			takenBack = append(takenBack, v.MoveTo(members))
		default:
			moves = append(moves, v.MoveTo(members))
		}
	}
	orders = []mandate.Order{{Reshare: takenBack}}
	if request.Leaver == 0 {
		return append(orders, mandate.Order{Reshare: moves}), refusals, nil
	}
	// A retirement with nobody to take a seat would only keep the leaver's validators from being refreshed.
	if unplaced != nil && len(takenBack)+len(moves) == 0 && !p.Log.Retired[request.Leaver] {
		return nil, nil, fmt.Errorf("nothing was changed: %w. Admit another operator with `splitkey pool add`, and see that it "+
			"runs. It counts once the pool's delay has passed; `splitkey pool invite` gets its record", unplaced)
	}
	// The guardian must not sign, unread, for the other members of a committee that a delegated key has chosen.
	for _, v := range slices.DeleteFunc(undealt, (*validator).ByDelegate) {
		restore := p.shunLeftOut(candidates, v.ValidatorID)
		members, err := request.Choose(v, candidates)
		if restore(); err != nil {
			return nil, nil, fmt.Errorf("a validator that has no shares yet: %w; or give it up with `splitkey pool discard`", err)
		}
		if members != nil {
			orders = p.reordered(orders, v, members)
		}
	}
	// The retirement follows those, because it closes the moves that still name the leaver.
	if !p.Log.Retired[request.Leaver] {
		orders = append(orders, mandate.Order{Retire: []cluster.OperatorID{request.Leaver}})
	}
	return append(orders, mandate.Order{Reshare: moves}), refusals, nil
}

func (p Pool) nextMembers(
	request Request, v *validator, candidates []placement.Operator, chosen []cluster.OperatorID,
) ([]cluster.OperatorID, error) {
	if refusal := p.Admit(v); refusal != nil {
		// The choice is tried on a copy, so that a refused validator takes no room.
		isMet := func(v *validator) bool {
			members, err := request.Choose(v, slices.Clone(candidates))
			return members == nil && err == nil
		}
		// Only the whole key can carry an open import out, so that must not stand for what the request asks.
		asItIs := *v
		if errors.Is(refusal, ErrOpenImport) {
			asItIs.Open = nil
		}
		if isMet(v) && isMet(&asItIs) {
			return nil, nil
		}
		return nil, refusal
	}
	members, err := request.Choose(v, candidates)
	if members != nil || err != nil || !survey.HasMandate(v) {
		return members, err
	}
	isOwn := request.owns != nil && request.owns(v)
	if isOwn && len(v.Open.Members) < len(v.Members()) && slices.ContainsFunc(v.Open.Members, p.isFailing) {
		if members, _ = refit(candidates, v.Members(), len(v.Open.Members)); !slices.ContainsFunc(members, p.isFailing) {
			return members, nil
		}
	}
	if request.named || !isOwn && len(chosen) == 0 {
		return nil, nil
	}
	going := unfit(candidates, v, v.Open.Members)
	if !isOwn && len(without(going, chosen...)) > 0 {
		return nil, nil
	}
	return exchange(candidates, v, v.Open.Members, going), nil
}

// reordered adds to some orders one that gives a validator's open move other members.
func (p Pool) reordered(orders []mandate.Order, v *validator, members []cluster.OperatorID) []mandate.Order {
	var order mandate.Order
	switch v.Open.Kind {
	case poolstate.Create:
		order.Create = &mandate.Create{Scheme: mandate.SchemeBLS, Credentials: v.Credentials, Gwei: v.Gwei}
		if own := v.OwnPolicies; len(own) > 0 {
			order.Create.Own = own[len(own)-1].Own
		}
	case poolstate.Import:
		order.Import = new(mandate.Import) // the log has the key's policy
	}
	move := []mandate.Move{v.MoveTo(members)}
	if last := len(orders) - 1; last >= 0 && len(orders[last].Moves()) > 0 && reflect.DeepEqual(orders[last].WithMoves(nil), order) {
		return append(orders[:last], order.WithMoves(append(orders[last].Moves(), move...)))
	}
	return append(orders, order.WithMoves(move))
}

// Bars returns the orders that bar some operators and every proved cheat, and that take all barred operators out of the
// open moves. A move for which nobody else fits stays as it is, and is not dealt.
// A delegated key's open creation is withdrawn: it may be a thief's, and the guardian must not sign for it unread.
func (p Pool) Bars(ids ...cluster.OperatorID) []mandate.Order {
	barred := cluster.Union(p.Barred(), ids)
	orders := []mandate.Order{p.BarsAlone(barred...)}
	var candidates []placement.Operator
	var withdrawn []manifest.Digest
	for _, v := range p.Validators() {
		if !survey.HasMandate(v) {
			continue
		}
		staying := without(v.Open.Members, without(barred, v.Members()...)...)
		if len(staying) == len(v.Open.Members) {
			continue
		}
		if v.ByDelegate() && v.Newest() == nil {
			withdrawn = append(withdrawn, v.ValidatorID)
			continue
		}
		if candidates == nil {
			candidates = p.Excluding(barred...).Candidates()
		}
		restore := p.shunLeftOut(candidates, v.ValidatorID)
		if members, err := refill(candidates, v, v.Open.Members, staying); err == nil {
			orders = p.reordered(orders, v, members)
		}
		restore()
	}
	return append(orders, mandate.Order{Withdraw: withdrawn})
}

// BarsAlone returns the order that bars those of some operators that the log does not bar yet.
func (p Pool) BarsAlone(ids ...cluster.OperatorID) mandate.Order {
	return mandate.Order{Placement: &mandate.PlacementChange{Bar: slices.DeleteFunc(slices.Clone(ids), p.Log.Placement.Barred)}}
}

// Rebalancing is what a rebalance would do.
type Rebalancing struct {
	Validators int // that get other members
	PassedOver int // validators that cannot be reshared now, since a member is silent or a change is under way, or that have leanXMSS keys
	After      placement.Assessment

	members map[manifest.Digest][]cluster.OperatorID // by validator id
}

// Rebalance chooses other members for the validators that placement.Rebalance would move. It needs all surveyed.
// A rebalance is never urgent, so it spends no committee's margin. Nor does it move a leanXMSS key, which each leaver weakens.
// toColours has it keep to colours even where most committees do not.
func (p Pool) Rebalance(toColours bool) Rebalancing {
	operators, _ := p.painted(p.Committees(), toColours)
	for i, o := range operators {
		operators[i].Capacity = p.Operators[o.ID].Capacity // so that a bar takes no seat away
	}
	all := p.Validators()
	movable := slices.DeleteFunc(slices.Clone(all), func(v *validator) bool {
		isSilent := func(id cluster.OperatorID) bool { return p.Keys[v.ValidatorID].Holdings[id] == nil }
		return v.Newest() == nil || p.IzarKeys[v.PublicKey] != nil || survey.HasMandate(v) ||
			p.Admit(v) != nil || slices.ContainsFunc(v.Members(), isSilent)
	})
	committees := make([][]cluster.OperatorID, len(movable))
	for i, v := range movable {
		committees[i] = v.Members()
	}
	r := Rebalancing{PassedOver: len(all) - len(movable), members: map[manifest.Digest][]cluster.OperatorID{}}
	for i, members := range placement.Rebalance(operators, committees, p.MayGainSeat, newRand()) {
		r.members[movable[i].ValidatorID] = members
	}
	r.Validators = len(r.members)
	after := p.Committees()
	for i, v := range all {
		if members := r.members[v.ValidatorID]; members != nil {
			after[i] = members
		}
	}
	r.After = p.Assess(after)
	return r
}

// Request carries the rebalancing out. It asks for each move once, on the generation that was surveyed.
func (r Rebalancing) Request(surveyed survey.Snapshot) Request {
	return Request{Choose: func(v *validator, _ []placement.Operator) ([]cluster.OperatorID, error) {
		if k := surveyed[v.ValidatorID]; k == nil || k.NextGeneration() != v.NextGeneration() || survey.HasMandate(v) {
			return nil, nil
		}
		return r.members[v.ValidatorID], nil
	}}
}

package planner

import (
	"errors"
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/poolstate"
	"github.com/splitkey/splitkey/internal/pool/placement"
	"github.com/splitkey/splitkey/internal/pool/survey"
)

// Choice returns the members that a request wants for a validator, or nil if the log has what it asks for.
// It takes room from the candidates.
type Choice func(v *validator, candidates []placement.Operator) ([]cluster.OperatorID, error)

// Request is a command that reshares validators.
type Request struct {
	Choose Choice
	// Leaver is retired, and taken out of the keys that are not dealt yet. It may be zero.
	Leaver cluster.OperatorID

	among []cluster.OperatorID // the only operators that it may choose, unless it is empty
	named bool                 // a person has named the members, so they are tried even if they are failing
	// owns reports whether an earlier run of the request may have ordered a validator's open move. Only then may this run
	// exchange that move's members. It may be nil.
	owns func(v *validator) bool
}

var errOtherMove = conflict(errors.New("it has an open move to other members than this command would choose, " +
	"which `splitkey pool resume` carries out"))

// Replace gives a leaver's seats to those in with, or to any others if that is empty.
func Replace(leaver cluster.OperatorID, with ...cluster.OperatorID) Request {
	r := Request{Leaver: leaver, among: with}
	r.owns = func(v *validator) bool {
		return len(v.Open.Members) == len(v.Members()) && slices.Equal(without(v.Members(), v.Open.Members...), []cluster.OperatorID{leaver})
	}
	r.Choose = func(v *validator, candidates []placement.Operator) ([]cluster.OperatorID, error) {
		members := survey.Intended(v)
		newcomers := Newcomers(v, members)
		switch {
		case slices.Contains(members, leaver) && len(with) > 0: // these may be members that an open move was to drop
			return refit(candidates, without(members, leaver), len(members))
		case slices.Contains(members, leaver):
			return refill(candidates, v, members, without(members, leaver))
		case len(with) == 0 || !slices.Contains(v.Members(), leaver) || len(without(newcomers, with...)) < len(newcomers):
			return nil, nil
		case r.owns(v):
			return refit(candidates, without(v.Members(), leaver), len(members))
		}
		return nil, errOtherMove
	}
	return r
}

// Resize gives validators committees of a size, with as many of their members as fit. Failing members are the first to go.
func Resize(size int) Request {
	keepsMost := func(v *validator) bool { return size-len(Newcomers(v, v.Open.Members)) == min(size, len(v.Members())) }
	return Request{owns: keepsMost, Choose: func(v *validator, candidates []placement.Operator) ([]cluster.OperatorID, error) {
		switch {
		case len(survey.Intended(v)) != size:
			return refit(candidates, v.Members(), size)
		case survey.HasMandate(v) && !v.Stopping() && size >= len(v.Members()) && !keepsMost(v): // a smaller one may need newcomers
			return nil, errOtherMove
		}
		return nil, nil
	}}
}

// MoveTo gives validators exactly these members.
func MoveTo(members []cluster.OperatorID) Request {
	members = slices.Sorted(slices.Values(members))
	return Request{named: true, Choose: func(v *validator, candidates []placement.Operator) ([]cluster.OperatorID, error) {
		if slices.Equal(survey.Intended(v), members) {
			return nil, nil
		}
		if err := placement.Take(candidates, v.Members(), members); err != nil {
			return nil, err
		}
		return members, nil
	}}
}

// Refresh gives the same members new shares. It passes over a validator that has got a generation since the survey,
// and one whose last resharing is yet to take effect and gave every member a share. So the command can be run again.
// It also passes over one whose newest shares are from a later record than upTo.
func Refresh(surveyed survey.Snapshot, present duty.Epoch, upTo uint64) Request {
	return Request{Choose: func(v *validator, _ []placement.Operator) ([]cluster.OperatorID, error) {
		k := surveyed[v.ValidatorID]
		if !slices.Equal(survey.Intended(v), v.Members()) {
			return nil, errOtherMove
		}
		if !v.Stopping() && survey.HasMandate(v) || k.NextGeneration() != v.NextGeneration() || v.Newest().Record > upTo {
			return nil, nil
		}
		c := k.Certificate(k.Last())
		holders, _ := k.Holders(k.Last())
		isAhead := k.Newest().Kind == poolstate.Reshare && (c == nil || c.LowWatermark.Target > present)
		if isAhead && holders == len(v.Members()) && !v.Stopping() {
			return nil, nil
		}
		return v.Members(), nil
	}}
}

// Resume asks for nothing but new shares where the newest are lost.
func Resume(surveyed survey.Snapshot) Request {
	return Request{Choose: func(v *validator, _ []placement.Operator) ([]cluster.OperatorID, error) {
		k := surveyed[v.ValidatorID]
		if v.Open == nil && k != nil && k.NextGeneration() == v.NextGeneration() && k.Last() > 0 && k.HasLost(k.Last()) {
			return v.Members(), nil
		}
		return nil, nil
	}}
}

// Complete is Resume for a command that has the guardian. It also asks for new shares where the guardian's last change of
// members has left out one that answers by now.
func Complete(surveyed survey.Snapshot) Request {
	resume := Resume(surveyed).Choose
	return Request{Choose: func(v *validator, candidates []placement.Operator) ([]cluster.OperatorID, error) {
		k := surveyed[v.ValidatorID]
		if v.Open == nil && k != nil && k.NextGeneration() == v.NextGeneration() && k.Last() > 0 && k.Certificate(k.Last()) != nil {
			last := k.Newest()
			wasMoved := last.Kind == poolstate.Reshare && last.Leaver == 0 && !slices.Equal(last.Members, k.Generation(k.Last()-1).Members)
			if holders, shareless := k.Holders(k.Last()); wasMoved && shareless > 0 && holders+shareless == len(last.Members) {
				return v.Members(), nil
			}
		}
		return resume(v, candidates)
	}}
}

// EvenIfLogged also asks for new shares where the log has the wanted members, but their shares were lost before the handover.
// That switch never takes effect, so the former members still have the key.
func (r Request) EvenIfLogged(surveyed survey.Snapshot) Request {
	choose, dealAgain := r.Choose, Resume(surveyed).Choose
	r.Choose = func(v *validator, candidates []placement.Operator) ([]cluster.OperatorID, error) {
		members, err := choose(v, candidates)
		if k := surveyed[v.ValidatorID]; members != nil || err != nil || k == nil || k.Certificate(k.Last()) != nil {
			return members, err
		}
		return dealAgain(v, candidates)
	}
	return r
}

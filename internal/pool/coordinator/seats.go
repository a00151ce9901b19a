package coordinator

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/pool/placement"
)

// This file has the commands that decide who may get new seats. None of them moves a seat.

// mayGainSeat reports whether this command may give an operator a seat that it does not have.
func (p *Pool) mayGainSeat(id cluster.OperatorID) bool {
	return p.State().Admitted(id) && !p.isBarred(id) && !slices.Contains(p.LeftOut, id)
}

// isBarred also counts a proved cheat of which the log has yet to hear.
func (p *Pool) isBarred(id cluster.OperatorID) bool {
	return p.State().Placement.Barred(id) || p.isCheat(id)
}

// Barred returns the operators that the log bars, and those that this folder has proved to be cheats.
func (p *Pool) Barred() []cluster.OperatorID {
	return filter(slices.Sorted(maps.Keys(p.State().Operators)), p.isBarred)
}

// beginWithWitnesses is begin for a command that may find nothing to do. An old copy of the log must not tell it so.
func (p *Pool) beginWithWitnesses(ctx context.Context) error {
	if err := p.begin(ctx); err != nil || p.report.CanDecide {
		return err
	}
	return errors.New("the witnesses cannot decide an entry now, so nothing was changed: see `splitkey pool status`")
}

// SetHardLabels makes these labels hard, and all others soft.
func (p *Pool) SetHardLabels(ctx context.Context, keys []string) error {
	if err := p.beginWithWitnesses(ctx); err != nil {
		return err
	}
	var hard []string
	for _, key := range keys {
		key = strings.ToLower(key)
		if !slices.Contains(p.LabelKeys(), key) {
			return fmt.Errorf("no operator has a label %.70q, so nothing was changed; the labels in use are %v",
				key, p.LabelKeys())
		}
		hard = append(hard, key)
	}
	slices.Sort(hard)
	hard = slices.Compact(hard)
	return p.orderAfresh(ctx, func() ([]poollog.Order, error) {
		if slices.Equal(hard, p.State().Placement.Hard()) {
			return nil, nil
		}
		return []poollog.Order{{Placement: &poollog.PlacementChange{Hard: &poollog.HardLabels{Keys: hard}}}}, nil
	})
}

// LabelKeys returns the key of each label that any operator has, sorted.
func (p *Pool) LabelKeys() (keys []string) {
	for _, record := range p.Operators() {
		hard, soft := p.State().Placement.Labels(record)
		keys = slices.AppendSeq(slices.AppendSeq(keys, maps.Keys(hard)), maps.Keys(soft))
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

// CorrectLabels overrules what an operator says of some labels, also in its later records.
// An empty value takes the operator at its word again.
func (p *Pool) CorrectLabels(ctx context.Context, id cluster.OperatorID, labels map[string]string) error {
	if err := p.beginWithWitnesses(ctx); err != nil {
		return err
	}
	return p.orderAfresh(ctx, func() ([]poollog.Order, error) {
		corrected := p.State().Placement.Corrected(id)
		var change poollog.PlacementChange
		for _, key := range slices.Sorted(maps.Keys(labels)) {
			correction := poollog.LabelCorrection{Operator: id, Key: strings.ToLower(key), Value: labels[key]}
			if corrected[correction.Key] != correction.Value {
				change.Corrections = append(change.Corrections, correction)
			}
		}
		return []poollog.Order{{Placement: &change}}, nil
	})
}

// Bar lets operators keep their seats, and gain none. Open moves that would seat them get other members, where any fit.
func (p *Pool) Bar(ctx context.Context, ids []cluster.OperatorID) error {
	if err := p.beginWithWitnesses(ctx); err != nil {
		return err
	}
	return p.orderAfresh(ctx, func() ([]poollog.Order, error) { return p.draftBars(ids), nil })
}

// LiftBar lets operators gain seats again. It sets aside the evidence that this folder has against them.
func (p *Pool) LiftBar(ctx context.Context, ids []cluster.OperatorID) error {
	if err := p.beginWithWitnesses(ctx); err != nil {
		return err
	}
	// The log's bar holds until the mandate, however this ends.
	if err := p.forgive(ids); err != nil {
		return err
	}
	return p.orderAfresh(ctx, func() ([]poollog.Order, error) {
		change := poollog.PlacementChange{Lift: filter(ids, p.State().Placement.Barred)}
		return []poollog.Order{{Placement: &change}}, nil
	})
}

// draftBars returns the orders that bar some operators and every proved cheat, and that take all barred operators out
// of the open moves.
func (p *Pool) draftBars(ids []cluster.OperatorID) []poollog.Order {
	barred := cluster.Union(p.Barred(), ids)
	operators := p.withoutCutOff(p.candidates())
	for i, o := range operators {
		if slices.Contains(barred, o.ID) {
			operators[i].Capacity = 0
		}
	}
	orders := []poollog.Order{p.draftBarsAlone(barred)}
	var imports poollog.Import
	var resharings []poollog.Move
	for _, v := range filter(filter(p.validators(), hasMandate), opensGeneration) {
		staying := filter(v.Open.Members, func(id cluster.OperatorID) bool {
			return !slices.Contains(barred, id) || hasSeat(v, id)
		})
		if len(staying) == len(v.Open.Members) {
			continue
		}
		members, err := placement.Refit(operators, staying, len(v.Open.Members), nil, newRand())
		if err != nil {
			continue // checkNoBarredNewcomer keeps the move from being dealt, and says what to do
		}
		move := poollog.Move{Ticket: v.Ticket, PublicKey: v.PublicKey, Generation: v.Open.Generation, Members: members}
		switch {
		case move.Generation > 0:
			resharings = append(resharings, move)
		case v.Imported():
			imports.Moves = append(imports.Moves, move)
		default:
			terms := poollog.Create{Credentials: v.Credentials, Gwei: v.Gwei, Own: p.ownPolicy(v)}
			orders = withCreation(orders, terms, move)
		}
	}
	return append(orders, poollog.Order{Import: &imports}, poollog.Order{Reshare: resharings})
}

// withBars adds to an order those of draftBars, if the guardian is at hand.
func (p *Pool) withBars(order poollog.Order) []poollog.Order {
	if !p.HasQuorum() {
		return []poollog.Order{order}
	}
	return append([]poollog.Order{order}, p.draftBars(nil)...)
}

// draftBarsAlone returns the order that bars those of some operators that the log does not bar yet.
func (p *Pool) draftBarsAlone(ids []cluster.OperatorID) poollog.Order {
	unbarred := filter(ids, func(id cluster.OperatorID) bool { return !p.State().Placement.Barred(id) })
	return poollog.Order{Placement: &poollog.PlacementChange{Bar: unbarred}}
}

func hasSeat(v *validator, id cluster.OperatorID) bool {
	return v.Newest() != nil && slices.Contains(v.Newest().Members, id)
}

// checkNoBarredNewcomer fails a job whose move was mandated before one of its newcomers was barred, or caught cheating.
func (p *Pool) checkNoBarredNewcomer(j *job) error {
	v := p.validatorOf(j)
	if !opensGeneration(v) {
		return nil
	}
	for _, id := range v.Open.Members {
		if p.isBarred(id) && !hasSeat(v, id) {
			j.blame(id, errBarred)
			j.noRetry = true
			return fmt.Errorf("%s is barred, and gets no new seat: run the command again with the guardian, "+
				"once another operator fits; or give the move up with `splitkey pool discard`", p.record(id).Name)
		}
	}
	return nil
}

// ChooseOrNameCommittees is ChooseLinkedCommittees, unless members are named. Then each committee has exactly those,
// whatever its size was to be, if the hard labels, the capacities and their links allow that.
func (p *Pool) ChooseOrNameCommittees(
	ctx context.Context, sizes []int, members []cluster.OperatorID,
) ([][]cluster.OperatorID, error) {
	if len(members) == 0 {
		return p.ChooseLinkedCommittees(ctx, sizes)
	}
	members = slices.Sorted(slices.Values(members))
	operators := p.candidates()
	for range sizes {
		if err := placement.Take(operators, nil, members); err != nil {
			return nil, err
		}
	}
	committees := slices.Repeat([][]cluster.OperatorID{members}, len(sizes))
	if p.checkLinks(ctx, committees) {
		return nil, p.errCutOff()
	}
	return committees, nil
}

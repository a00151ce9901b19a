package coordinator

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/mandate"
)

// This file has the commands that decide who may get new seats. None of them moves a seat.

// Barred returns the operators that the log bars, and those that this folder has proved to be cheats.
func (p *Pool) Barred() []cluster.OperatorID { return p.view().Barred() }

// change is a command that only gives orders.
func (p *Pool) change(ctx context.Context, plan func(*command) ([]mandate.Order, error)) error {
	c, err := p.begin(ctx)
	if err != nil {
		return err
	}
	return c.orderForGood(func() ([]mandate.Order, error) { return plan(c) })
}

// SetHardLabels makes these labels hard, and all others soft.
func (p *Pool) SetHardLabels(ctx context.Context, keys []string) error {
	return p.change(ctx, func(*command) ([]mandate.Order, error) {
		var hard []string
		for _, key := range keys {
			key = strings.ToLower(key)
			if !slices.Contains(p.LabelKeys(), key) {
				return nil, fmt.Errorf("no operator has a label %.70q, so nothing was changed; the labels in use are %v",
					key, p.LabelKeys())
			}
			hard = append(hard, key)
		}
		if hard = slices.Compact(slices.Sorted(slices.Values(hard))); slices.Equal(hard, p.State().Placement.Hard()) {
			return nil, nil
		}
		return []mandate.Order{{Placement: &mandate.PlacementChange{Hard: &mandate.HardLabels{Keys: hard}}}}, nil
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
	return p.change(ctx, func(*command) ([]mandate.Order, error) {
		corrected := p.State().Placement.Corrected(id)
		var change mandate.PlacementChange
		for _, key := range slices.Sorted(maps.Keys(labels)) {
			correction := mandate.LabelCorrection{Operator: id, Key: strings.ToLower(key), Value: labels[key]}
			if corrected[correction.Key] != correction.Value {
				change.Corrections = append(change.Corrections, correction)
			}
		}
		return []mandate.Order{{Placement: &change}}, nil
	})
}

// Bar lets operators keep their seats, and gain none. Open moves that would seat them get other members, where any fit.
func (p *Pool) Bar(ctx context.Context, ids []cluster.OperatorID) error {
	c, err := p.begin(ctx)
	if err != nil {
		return err
	}
	return c.notingSeats(c.orderForGood, func() ([]mandate.Order, error) { return c.planner().Bars(ids...), nil })
}

// LiftBar lets operators gain seats again. It sets aside the evidence that this folder has against them.
func (p *Pool) LiftBar(ctx context.Context, ids []cluster.OperatorID) error {
	err := p.change(ctx, func(*command) ([]mandate.Order, error) {
		return []mandate.Order{{Placement: &mandate.PlacementChange{Lift: filter(ids, p.State().Placement.Barred)}}}, nil
	})
	if err != nil {
		return err
	}
	return p.folder.Forgive(ids) // also those that the log has not barred yet
}

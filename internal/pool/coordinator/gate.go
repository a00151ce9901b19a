package coordinator

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// After a takeover the log lets no key move without a new mandate. This file is the one gate before such mandates.
//
//  1. No command touches any key while AppendDropped can bring back a sharing, a watermark, an eviction or a label.
//  2. A key is held for as long as the log lacks the members of its next generation, and a dropped sharing has those.
//     No mandate for it is drafted, whether or not that sharing can come back yet.
//  3. While dropped entries may be unseen, no key moves without evidence that it has no other members: see unseen.go.
//
// AppendDropped can always end the first. Only the sharing's return ends the second, so that holds up no other key.

// checkNothingDropped is the gate's first rule.
func (p *Pool) checkNothingDropped(ctx context.Context) error {
	d, err := p.passGate(ctx)
	p.mayBeUnseen = len(d.unheard) > 0
	return err
}

// checkMayOrder is the gate before each draft. A takeover can come in the middle of a command, too.
func (p *Pool) checkMayOrder(ctx context.Context, orders []poollog.Order) error {
	if !slices.ContainsFunc(orders, givesSeats) {
		return nil
	}
	if err := p.checkNoLaterTakeover(ctx); err != nil {
		return err
	}
	d, doubted, err := p.judgeOrders(ctx, orders)
	if len(doubted) > 0 && p.callRetired(ctx, d) {
		d, doubted, err = p.judgeOrders(ctx, orders)
	}
	if err != nil {
		return err
	}
	if err := p.checkNothingUnseen(d, doubted); err != nil {
		return err
	}
	if err := p.checkOrdersNothingRivalled(ctx, d, orders); err != nil {
		return err
	}
	if err := p.checkNotOnOtherBranch(orders); err != nil {
		return err
	}
	return p.checkNotDealtElsewhere(ctx, importsOf(orders))
}

func givesSeats(o poollog.Order) bool {
	return len(o.Moves()) > 0 || o.Rule != nil && len(o.Rule.Spares) > 0
}

// judgeOrders fails by the first two rules, and returns the moves that the third doubts.
func (p *Pool) judgeOrders(ctx context.Context, orders []poollog.Order) (d dropped, doubted []poollog.Move, err error) {
	d, err = p.passGate(ctx)
	if err != nil {
		return d, nil, err
	}
	held := d.held(p.State())
	var moves []poollog.Move
	for _, order := range orders {
		moves = append(moves, p.movesOfRule(order.Rule)...)
		for _, move := range order.Moves() {
			o, isHeld := held[move.Ticket]
			switch {
			case !isHeld:
				moves = append(moves, move)
			case !o.isStop() || len(order.Stop) == 0: // otherwise it is the same move, with a new proof
				return d, nil, o.errHeld()
			}
		}
	}
	if err := p.checkOverDroppedHistories(ctx, d, moves); err != nil {
		return d, nil, err
	}
	if err := p.checkOverUnprovedHistories(ctx, d, moves); err != nil {
		return d, nil, err
	}
	return d, p.doubted(ctx, d, moves), ctx.Err()
}

// checkNotHeld is the gate's second rule for jobs that may need no new mandate.
func (d dropped) checkNotHeld(state *poollog.State, jobs []*job) error {
	held := d.held(state)
	for _, j := range jobs {
		if o, isHeld := held[j.ticket]; isHeld {
			return o.errHeld()
		}
	}
	return nil
}

func (o droppedOutcome) errHeld() error {
	what := fmt.Sprintf("a sharing of validator %v, by which the operators %v may sign", o.PublicKey, o.move.Members)
	if o.isStop() {
		what = fmt.Sprintf("the stop of validator %v", o.PublicKey)
	}
	if o.isBarred {
		return fmt.Errorf("a takeover has dropped %s, so nothing was ordered. An earlier guardian had ordered that. %s",
			what, aboutFormerGuardiansBranch)
	}
	return fmt.Errorf("a takeover has dropped %s, so nothing was ordered: "+
		"run `splitkey pool apply --dropped` until it succeeds", what)
}

// passGate is readDropped, and fails by the gate's first rule.
func (p *Pool) passGate(ctx context.Context) (dropped, error) {
	d, err := p.readDropped(ctx)
	if err != nil {
		return d, err
	}
	state := p.State()
	for _, entry := range d.entries {
		if entry.canComeBack(state) {
			return d, fmt.Errorf("a takeover has dropped entry %d, by which members may hold shares: "+
				"run `splitkey pool apply --dropped` first", entry.Height)
		}
	}
	if retire, bar := d.owedEvictions(state); len(retire)+len(bar) > 0 {
		return d, fmt.Errorf("a takeover has dropped the retirement or the bar of the operators %v: "+
			"run `splitkey pool apply --dropped` first", slices.Concat(retire, bar))
	}
	if len(d.owedLabels(state)) > 0 {
		return d, errors.New("a takeover has dropped a change of labels: run `splitkey pool apply --dropped` first")
	}
	if len(p.endOverruled(d)) > 0 {
		return d, errors.New("a mandate is in force without a dropped entry that had overruled it, or may have: " +
			"run `splitkey pool apply --dropped` with the guardian")
	}
	return d, nil
}

// canComeBack reports whether all commands must wait for an entry. They need not for a lock or for what another guardian
// had ordered, unless its move is open: a liar may be able to show ever more of those. Nor for a stop,
// which may need its keystore.
func (entry droppedEntry) canComeBack(state *poollog.State) bool {
	fitting := partThatFits(state, entry.outcomes)
	if fitting != nil && (len(fitting.Sharings) > 0 || !entry.IsLock) {
		return true
	}
	if entry.IsLock || entry.outlived {
		return false
	}
	isOurs := map[*poollog.Mandate]bool{}
	ours := filter(entry.outcomes, func(o droppedOutcome) bool {
		if _, checked := isOurs[o.mandate]; !checked {
			isOurs[o.mandate] = o.mandate.Verify(state.Pool, state.Guardian) == nil
		}
		return isOurs[o.mandate] && !o.isStop()
	})
	reopening, _ := reopenable(state, ours)
	return len(reopening) > 0
}

// held returns, by ticket, a dropped sharing of each key that the gate's second rule holds.
func (d dropped) held(state *poollog.State) map[manifest.Digest]droppedOutcome {
	held := map[manifest.Digest]droppedOutcome{}
	for _, entry := range d.entries {
		for _, o := range entry.outcomes {
			v := state.Validators[o.Ticket]
			isNext := o.follows(state) && (v == nil || len(v.Generations) == int(o.Generation))
			// Former members hand over to one list only. But nothing else keeps a first generation from a second list.
			if isNext && (!entry.outlived || o.Generation == 0) {
				o.isBarred = entry.isBarred && o.needsMandate(state)
				held[o.Ticket] = o
			}
		}
	}
	return held
}

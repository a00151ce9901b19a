package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// ErrStillDropped says that the log's rules keep out a dropped sharing or watermark.
var ErrStillDropped = errors.New("the log does not take all of the dropped sharings and watermarks")

// AppendDropped brings back the dropped sharings and watermarks. The members may be signing with those, and may have
// erased the shares that could deal them again.
//
// The guardian first orders the admissions, lifts and withdrawal addresses that they need, which may wait for the delay.
// It then orders their moves again, and last the dropped evictions, labels and stops. No other dropped order comes back,
// and no move that had no sharing: so nothing that was withdrawn is ever in force again, not even for a moment.
func (p *Pool) AppendDropped(ctx context.Context) error {
	if err := p.begin(ctx); err != nil {
		return err
	}
	d, err := p.readDropped(ctx)
	if err == nil && p.callRetired(ctx, d) {
		d, err = p.readDropped(ctx)
	}
	if err != nil {
		return err
	}
	if slices.ContainsFunc(d.entries, func(entry droppedEntry) bool { return len(entry.outcomes) > 0 }) {
		if err := p.checkNoLaterTakeover(ctx); err != nil {
			return err
		}
	}
	doubtedLock := p.leaveOutDoubtedLocks(ctx, d)
	takeover := p.State().Takeover
	order := func(orders []poollog.Order, returning ...droppedOutcome) error {
		if p.State().Takeover != takeover {
			return errors.New("another takeover has come meanwhile: run this again")
		}
		mandates, err := p.draftReturns(slices.Concat(d.endChain(p.State()), orders), returning)
		if err != nil {
			return err
		}
		return p.enact(ctx, mandates)
	}
	prerequisites := slices.Concat(d.endRuleFirst(p.State()), d.prerequisites(p.State()))
	all := slices.Concat(d.endChain(p.State()), prerequisites, d.furtherOrders(p.State()), p.lastOrders(d))
	if len(all) > 0 {
		if err := p.ConfirmDropped(all); err != nil {
			return err
		}
	}
	defer p.writer.Spread(ctx)
	if len(prerequisites) > 0 {
		if err := order(prerequisites); err != nil {
			return err
		}
		if err := p.confirmSoon(ctx); err != nil {
			return err
		}
	}
	for {
		if err := p.appendWhatFits(ctx, d); err != nil {
			return err
		}
		next, refusal := d.nextMoves(p.State())
		if dealt := filter(next, func(o droppedOutcome) bool { return !o.isStop() }); len(dealt) > 0 {
			if err := order(nil, dealt...); err != nil {
				return err
			}
			continue
		}
		// The stops come last, since witnesses that have never had one refuse its old proof.
		if err := order(slices.Concat(p.lastOrders(d), p.dueEvictions(d), ordersFor(next))); err != nil {
			return err
		}
		if len(next) == 0 {
			return cmp.Or(refusal, doubtedLock)
		}
	}
}

// lastOrders returns what AppendDropped orders with the evictions.
func (p *Pool) lastOrders(d dropped) []poollog.Order {
	return slices.Concat(p.endOverruled(d), d.owedLabels(p.State()))
}

// furtherOrders returns all that AppendDropped may order after the prerequisites, for a person to read.
func (d dropped) furtherOrders(state *poollog.State) []poollog.Order {
	var outcomes []droppedOutcome
	for _, entry := range d.entries {
		if !entry.outlived {
			outcomes = append(outcomes, entry.outcomes...)
		}
	}
	members, _ := d.needs(state)
	matters := func(id cluster.OperatorID) bool { return state.Admitted(id) || members[id] }
	retired, barred := d.evictions()
	return slices.Concat(ordersFor(outcomes), evictionOrders(filter(retired, matters), filter(barred, matters)))
}

// dueEvictions spares the members of the dropped sharings while those may only be waiting for the delay. The gate stays
// shut meanwhile.
func (p *Pool) dueEvictions(d dropped) []poollog.Order {
	members, _ := d.needs(p.State())
	waits := slices.ContainsFunc(p.Waiting(), func(w WaitingMandate) bool {
		admitsMember := slices.ContainsFunc(w.Mandate.Admit, func(r manifest.OperatorRecord) bool { return members[r.ID] })
		return admitsMember || w.Mandate.WithdrawalAddress != nil
	})
	isDue := func(id cluster.OperatorID) bool { return !waits || !members[id] }
	retire, bar := d.owedEvictions(p.State())
	return evictionOrders(filter(retire, isDue), filter(bar, isDue))
}

func (p *Pool) appendWhatFits(ctx context.Context, d dropped) error {
	for i, entry := range d.entries {
		p.Progress("appending the dropped entries", i, len(d.entries))
		fitting := func(state *poollog.State) (*poollog.Change, error) { return partThatFits(state, entry.outcomes), nil }
		for partThatFits(p.State(), entry.outcomes) != nil {
			if err := p.writer.Append(ctx, fitting); err != nil {
				return fmt.Errorf("entry %d, %s: %w", entry.Height, entry.Summary(), err)
			}
		}
	}
	return nil
}

// partThatFits returns an entry's worth of the outcomes that a state lacks and can take, or nil.
func partThatFits(state *poollog.State, outcomes []droppedOutcome) *poollog.Change {
	var sharings, watermarks []poollog.Outcome
	for _, o := range outcomes {
		switch {
		case state.Has(o.Outcome):
		case o.isLaterWatermark(state):
			watermarks = append(watermarks, o.Outcome)
		case o.isOpen(state):
			sharings = append(sharings, o.Outcome)
		}
	}
	switch {
	case len(sharings) > 0:
		return &poollog.Change{Sharings: sharings}
	case len(watermarks) > 0:
		return &poollog.Change{Watermarks: watermarks}
	}
	return nil
}

// nextMoves returns the first outcome of each key whose move can be ordered now, so that a guardian on another machine
// signs once for all keys. It also says why the first of the others cannot.
func (d dropped) nextMoves(state *poollog.State) (next []droppedOutcome, firstRefusal error) {
	taken := map[manifest.Digest]bool{}
	// The locks come last, so that a list which is known to be decided is not kept out by one that may not be.
	isLock := func(entry droppedEntry) bool { return entry.IsLock }
	decided := slices.DeleteFunc(slices.Clone(d.entries), isLock)
	for _, entry := range slices.Concat(decided, filter(d.entries, isLock)) {
		outcomes := filter(entry.outcomes, func(o droppedOutcome) bool { return !taken[o.Ticket] })
		reopening, refusal := reopenable(state, outcomes)
		if entry.outlived && len(reopening) > 0 {
			reopening, refusal = nil, entry.errOutlived()
		}
		if refusal != nil && firstRefusal == nil {
			firstRefusal = fmt.Errorf("%w: entry %d: %w", ErrStillDropped, entry.Height, refusal)
		}
		for _, o := range reopening {
			if !taken[o.Ticket] {
				next = append(next, o)
			}
			taken[o.Ticket] = true
		}
	}
	return next, firstRefusal
}

func (entry droppedEntry) errOutlived() error {
	if entry.isBarred {
		return errors.New("its guardian had been replaced before the takeover. " + aboutFormerGuardiansBranch)
	}
	return errors.New("its guardian has been replaced since the takeover, and the witnesses never had the entry: " +
		"if it is yours, name witnesses that had it, and that have followed the takeover")
}

// reopenable returns those of some outcomes that need their move ordered again, and for which the log would take that
// order. It also says why it would not for the first of the others.
func reopenable(state *poollog.State, outcomes []droppedOutcome) (_ []droppedOutcome, refusal error) {
	needy := filter(outcomes, func(o droppedOutcome) bool { return o.needsMandate(state) })
	following := filter(needy, func(o droppedOutcome) bool { return o.follows(state) })
	check := func(outcomes ...droppedOutcome) error {
		if len(outcomes) == 0 {
			return nil
		}
		_, err := poollog.Draft(state, ordersFor(outcomes)...)
		return err
	}
	if refusal = check(following...); refusal != nil {
		return filter(following, func(o droppedOutcome) bool { return check(o) == nil }), refusal
	}
	if len(following) < len(needy) {
		refusal = errors.New("the log has another key, or lacks the members that it was dealt from")
	}
	return following, refusal
}

// ordersFor returns the orders that open the moves of some outcomes, on the terms of their own mandates.
func ordersFor(outcomes []droppedOutcome) (orders []poollog.Order) {
	type terms struct {
		mandate *poollog.Mandate
		own     manifest.OwnPolicy
	}
	var all []terms
	moves := map[terms][]poollog.Move{}
	for _, o := range outcomes {
		its := terms{o.mandate, o.own}
		if moves[its] == nil {
			all = append(all, its)
		}
		isSame := func(move poollog.Move) bool {
			return move.Ticket == o.Ticket && move.Generation == o.Generation && slices.Equal(move.Members, o.move.Members)
		}
		if !slices.ContainsFunc(moves[its], isSame) {
			moves[its] = append(moves[its], o.move)
		}
	}
	for _, its := range all {
		order := its.mandate.WithMoves(moves[its])
		if order.Import != nil {
			order.Import.Own = its.own
		}
		orders = append(orders, order)
	}
	return orders
}

// withOwnPolicies gives each import the fee recipient and the graffiti of its key's first mandate on an entry's branch.
// The log has ignored those of any later one, such as the mandate under which the sharing was dealt.
func withOwnPolicies(
	outcomes []droppedOutcome, from manifest.Digest, known map[manifest.Digest]*poollog.Entry,
) []droppedOutcome {
	if !slices.ContainsFunc(outcomes, func(o droppedOutcome) bool { return o.mandate.Import != nil }) {
		return outcomes
	}
	first := map[manifest.Digest]manifest.OwnPolicy{}
	for at := known[from]; at != nil; at = known[at.Previous] {
		if moves, mandate := movesOf(at, known); mandate != nil && mandate.Import != nil {
			for _, move := range moves {
				first[move.Ticket] = mandate.Import.Own
			}
		}
	}
	for i := range outcomes {
		outcomes[i].own = first[outcomes[i].Ticket]
	}
	return outcomes
}

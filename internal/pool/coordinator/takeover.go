package coordinator

import (
	"context"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/base/vault"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// TakeoverOptions say how the log goes on after a takeover.
type TakeoverOptions struct {
	Keep      *uint64              // the height of the last entry to keep; nil keeps all that our copy has
	Witnesses []cluster.OperatorID // nil for as many as possible of the operators that answer
	Cost      vault.Cost           // for a new hot key, if this folder does not have the present one
	// Confirm is called before the guardian signs. It gets the decided entries that the takeover would drop, of our
	// copy and of every other that was in reach. An error stops the takeover.
	Confirm func(dropped []poollog.Decided) error
}

// TakeOver begins a takeover, unless one of this folder's waits already. It finishes the takeover if its delay has
// passed or is about to, and reports whether it did.
func (p *Pool) TakeOver(ctx context.Context, options TakeoverOptions) (finished bool, _ error) {
	if err := p.ReadLog(ctx); err != nil {
		return false, err
	}
	if p.ownTakeover() == nil || options.Keep != nil || options.Witnesses != nil {
		takeover, err := p.draftTakeover(options)
		if err != nil {
			return false, err
		}
		dropped := slices.Concat(p.log.Entries()[takeover.KeptHeight:], p.writer.Rivals(ctx, p.report))
		if err := options.Confirm(dropped); err != nil {
			return false, err
		}
		if err := p.order(ctx, poollog.Order{Takeover: takeover}); err != nil {
			return false, err
		}
		if err := p.catchUp(ctx); err != nil {
			return false, err
		}
	}
	return p.finishTakeover(ctx)
}

// ownTakeover returns the takeover that waits, if it names a key of this folder's.
func (p *Pool) ownTakeover() *poollog.Mandate {
	notice := p.log.WaitingTakeover()
	if notice == nil || !isKey(p.key, notice.Takeover.HotKey) && !isKey(p.nextKey, notice.Takeover.HotKey) {
		return nil
	}
	return notice
}

func (p *Pool) draftTakeover(options TakeoverOptions) (_ *poollog.Takeover, err error) {
	state := p.State()
	takeover := &poollog.Takeover{
		Number:     p.writer.NextNumber(),
		KeptHeight: state.Height,
		Kept:       state.Pool,
		Witnesses:  slices.Sorted(slices.Values(options.Witnesses)),
	}
	if options.Keep != nil {
		takeover.KeptHeight = *options.Keep
	}
	if takeover.KeptHeight > state.Height {
		return nil, fmt.Errorf("the log has no entry %d to keep: its last is %d", takeover.KeptHeight, state.Height)
	}
	kept, err := poollog.Fold(p.Definition(), p.log.Entries()[:takeover.KeptHeight])
	if err != nil {
		return nil, err
	}
	takeover.Kept = kept.Entry
	if len(takeover.Witnesses) == 0 {
		takeover.Witnesses, err = chooseWitnesses(p.candidatesAfter(kept), nil)
		if err != nil {
			return nil, err
		}
	}
	for _, id := range takeover.Witnesses {
		if !kept.Serving(id) {
			return nil, fmt.Errorf("operator %d is not admitted at entry %d, so it cannot be a witness",
				id, kept.Height)
		}
	}
	if err := p.checkCouldVote(takeover.Witnesses); err != nil {
		return nil, err
	}
	takeover.HotKey = p.log.HotKey().Key
	if p.CheckHotKey() != nil {
		takeover.HotKey, err = p.makeNextKey(options.Cost)
	}
	return takeover, err
}

// candidatesAfter returns the operators from which to choose the witnesses of a takeover that keeps a state. As a rule
// those are the admitted ones that answer. Three of four witnesses decide, so the fourth may be silent. A retired
// operator that still has a seat is the last resort, since the takeover admits it again.
func (p *Pool) candidatesAfter(kept *poollog.State) []manifest.OperatorRecord {
	const fewest = 4
	var candidates, retired, silent []manifest.OperatorRecord
	for _, record := range p.Operators() {
		_, answers := p.report.Heads[record.ID]
		switch {
		case !kept.Serving(record.ID):
		case !answers:
			silent = append(silent, record)
		case kept.Admitted(record.ID) && p.State().Admitted(record.ID):
			candidates = append(candidates, record)
		default:
			retired = append(retired, record)
		}
	}
	needed := min(len(retired), max(0, fewest-1-len(candidates)))
	candidates = append(candidates, retired[:needed]...)
	spare := slices.Concat(silent, retired[needed:])
	if len(candidates) == fewest-1 && len(spare) > 0 {
		candidates = append(candidates, spare[0])
	}
	return candidates
}

// finishTakeover finishes this folder's takeover, if its delay has passed or is about to. It reports whether it did.
func (p *Pool) finishTakeover(ctx context.Context) (finished bool, _ error) {
	notice := p.ownTakeover()
	if notice == nil {
		return false, nil
	}
	soon := filter(p.Waiting(), func(w WaitingMandate) bool {
		return w.Mandate.Digest() == notice.Digest() && w.Left <= longestWait
	})
	if len(soon) == 0 {
		return false, nil
	}
	if err := p.waitOut(ctx, soon); err != nil {
		return false, err
	}
	// The store keeps the entries that our own copy drops.
	if err := p.store.AddDropped(p.writer.Rivals(ctx, p.report)); err != nil {
		return false, err
	}
	if _, err := p.writer.TakeOver(ctx); err != nil {
		return false, err
	}
	return true, p.catchUp(ctx)
}

// Dropped returns the entries that takeovers have dropped, by height, but for those that the log has made good.
func (p *Pool) Dropped() ([]poollog.Decided, error) {
	dropped, err := p.store.Dropped()
	return filter(dropped, func(entry poollog.Decided) bool {
		switch {
		case entry.Takeover() != nil:
			return false // a later takeover has overruled it
		case entry.Mandate != nil:
			return !p.log.HasMandate(entry.Mandate.Digest())
		case entry.Confirm != nil:
			return !p.log.Confirms(*entry.Confirm)
		}
		return slices.ContainsFunc(slices.Concat(entry.Sharings, entry.Watermarks), func(o poollog.Outcome) bool {
			logged := loggedSharing(p.State(), o)
			return logged == nil || !slices.Contains(logged.Watermarks, o.Watermark)
		})
	}), err
}

// loggedSharing returns the sharing that an outcome names, or nil if the log does not have it.
func loggedSharing(state *poollog.State, o poollog.Outcome) *poollog.LoggedSharing {
	v := state.Validators[o.Ticket]
	if v == nil || int(o.Generation) >= len(v.Generations) {
		return nil
	}
	return v.Generations[o.Generation].Sharing(o.Sharing)
}

// AppendDropped appends again, in their order, the dropped entries that still fit the log. The members may be signing
// with a dropped sharing, and may have erased the shares that could deal it again.
//
// A mandate fits while it follows the log's last one.
// A sharing fits if the same move is open for it as before, be that by a new mandate.
// An admission waits for the delay again.
func (p *Pool) AppendDropped(ctx context.Context) error {
	if err := p.begin(ctx); err != nil {
		return err
	}
	all, err := p.store.Dropped()
	if err != nil {
		return err
	}
	defer p.writer.Spread(ctx)
	mandated := map[manifest.Digest][]cluster.OperatorID{} // by ticket: the members in the last dropped move
	for i, entry := range all {
		p.Progress("appending the dropped entries", i, len(all))
		if entry.Mandate != nil {
			for _, move := range entry.Mandate.Moves() {
				mandated[move.Ticket] = move.Members
			}
		}
		err := p.writer.Append(ctx, func(state *poollog.State) (*poollog.Change, error) {
			return partThatFits(state, entry.Change, mandated), nil
		})
		if err != nil {
			return fmt.Errorf("entry %d, %s: %w", entry.Height, entry.Summary(), err)
		}
	}
	return nil
}

// partThatFits returns what a state can take of a dropped change, or nil.
func partThatFits(
	state *poollog.State, dropped poollog.Change, mandated map[manifest.Digest][]cluster.OperatorID,
) *poollog.Change {
	if dropped.Mandate != nil && dropped.Mandate.Previous == state.LastMandate {
		return &dropped
	}
	isLate := func(o poollog.Outcome) bool {
		return o.Generation > 0 && o.Watermark.Target <= state.Validators[o.Ticket].LastEpoch()
	}
	var change poollog.Change
	change.Sharings = filter(dropped.Sharings, func(o poollog.Outcome) bool {
		v := state.Validators[o.Ticket]
		if v == nil || v.Open == nil || v.Open.Generation != o.Generation || loggedSharing(state, o) != nil ||
			isLate(o) {
			return false
		}
		members, wasDropped := mandated[o.Ticket]
		return !wasDropped || slices.Equal(members, v.Open.Members)
	})
	change.Watermarks = filter(dropped.Watermarks, func(o poollog.Outcome) bool {
		logged := loggedSharing(state, o)
		return logged != nil && !slices.Contains(logged.Watermarks, o.Watermark) && !isLate(o)
	})
	if len(change.Sharings)+len(change.Watermarks) == 0 {
		return nil
	}
	return &change
}

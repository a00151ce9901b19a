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
		takeover, err := p.draftTakeover(ctx, options)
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

func (p *Pool) draftTakeover(ctx context.Context, options TakeoverOptions) (_ *poollog.Takeover, err error) {
	branches := p.otherBranches(ctx)
	strays := p.underOtherGuardians(branches)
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
		refused, err := p.refusedAsWitnesses(ctx, kept, branches)
		if err != nil {
			return nil, err
		}
		takeover.Witnesses, err = chooseWitnesses(p.candidatesAfter(kept, strays, refused), nil, p.State().Placement)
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
	if err := p.checkFewStray(takeover.Witnesses, strays, "follow another branch, under another guardian"); err != nil {
		return nil, err
	}
	takeover.HotKey = p.log.HotKey().Key
	if p.CheckHotKey() != nil {
		takeover.HotKey, err = p.makeNextKey(options.Cost)
	}
	return takeover, err
}

// candidatesAfter returns the operators from which to choose the witnesses of a takeover that keeps a state. As a rule
// those are the admitted ones that answer. Three of four witnesses decide, so the fourth may be silent or stray. A retired
// operator that still has a seat is the last resort, since the takeover admits it again. So is one that some copy refuses.
func (p *Pool) candidatesAfter(kept *poollog.State, strays, refused []cluster.OperatorID) []manifest.OperatorRecord {
	const fewest = 4
	var candidates, retired, silent []manifest.OperatorRecord
	for _, record := range p.Operators() {
		_, answers := p.report.Heads[record.ID]
		switch {
		case !kept.Serving(record.ID), slices.Contains(p.report.Outdated, record.ID):
		case !answers, slices.Contains(strays, record.ID):
			silent = append(silent, record)
		case kept.Admitted(record.ID) && !slices.Contains(refused, record.ID):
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
	// The guardian may have named a witness that is gone, for want of a fourth.
	p.writer.Gone = p.goneIfAtHand
	defer func() { p.writer.Gone = p.impliedGone }()
	if _, err := p.writer.TakeOver(ctx); err != nil {
		return false, err
	}
	p.behind = nil
	return true, p.catchUp(ctx)
}

package coordinator

import (
	"cmp"
	"context"
	"slices"

	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// An operator may have followed a takeover that our log cannot follow, and may refuse ours. It has then dropped nothing,
// and so lists nothing. The gate reads its whole log.

// readUnknownBranches notes each finished takeover that an operator has, and that our log lacks. Their branches go to
// the dropped entries.
//
// A guardian that we have replaced can make up a branch from before that at any time, with operators that have left.
// So such a branch gets no note, and holds only its own keys.
func (p *Pool) readUnknownBranches(ctx context.Context) error {
	if entries := p.writer.UnknownBranches(ctx); len(entries) > 0 {
		p.unkeptBranch = cmp.Or(p.unkeptBranch, p.keepUnknownBranches(entries)) // each log is fetched only once
	}
	return cmp.Or(p.unkeptBranch, p.recallOtherBranches(), ctx.Err())
}

// recallOtherBranches adds what the store has of such branches, since those who have shown them may be away by now.
func (p *Pool) recallOtherBranches() error {
	if p.hasRecalled {
		return nil
	}
	stored, err := p.store.Dropped()
	p.hasRecalled = err == nil
	if !slices.ContainsFunc(stored, p.isLaterTakeover) {
		return err
	}
	entries, forks := p.writer.Proved(stored), map[uint64]bool{}
	for _, entry := range entries {
		if p.isLaterTakeover(entry.Decided) && entry.Fork < p.log.Authority().GuardianHeight {
			forks[entry.Fork] = true
		}
	}
	for _, entry := range entries {
		if forks[entry.Fork] {
			p.dealtOnOtherBranch = append(p.dealtOnOtherBranch, entry.Sharings...)
		}
	}
	return nil
}

func (p *Pool) isLaterTakeover(entry poollog.Decided) bool {
	return entry.Takeover() != nil && entry.Takeover().Number > p.State().Takeover
}

func (p *Pool) keepUnknownBranches(entries []poollog.Decided) error {
	isLater := slices.ContainsFunc(entries, p.isLaterTakeover)
	underOurGuardian := map[manifest.Digest]bool{}
	for _, entry := range entries {
		forksSince := entry.Height > p.log.Authority().GuardianHeight && p.log.Has(entry.Height-1, entry.Previous)
		if !forksSince && !underOurGuardian[entry.Previous] {
			if isLater { // otherwise it is a dropped entry like any other
				p.dealtOnOtherBranch = append(p.dealtOnOtherBranch, entry.Sharings...)
			}
			continue
		}
		underOurGuardian[entry.Digest()] = true
		if entry.Takeover() != nil {
			if err := p.noteInFolder(*entry.Mandate, nil); err != nil {
				return err
			}
		}
	}
	return p.store.AddDropped(entries)
}

// onOtherBranch returns those of some moves whose keys an earlier guardian's branch has dealt, and that are not risked.
// It goes by what readUnknownBranches has found.
func (p *Pool) onOtherBranch(moves []poollog.Move) (held []poollog.Move) {
	dealt, risked := map[manifest.Digest]bool{}, p.riskedKeys()
	for _, o := range p.dealtOnOtherBranch {
		dealt[o.Ticket] = dealt[o.Ticket] || !p.State().Has(o)
	}
	for _, move := range moves {
		if dealt[move.Ticket] && risked[move.PublicKey] {
			p.tookRisk = append(p.tookRisk, move.PublicKey)
		} else if dealt[move.Ticket] {
			held = append(held, move)
		}
	}
	return held
}

// checkNotOnOtherBranch fails if some orders give seats for such a key.
func (p *Pool) checkNotOnOtherBranch(orders []poollog.Order) error {
	var moves []poollog.Move
	for _, order := range orders {
		moves = slices.Concat(moves, order.Moves(), p.movesOfRule(order.Rule))
	}
	return errOtherBranch(p.onOtherBranch(moves))
}

// errOtherBranch returns nil if no move is held.
func errOtherBranch(held []poollog.Move) error {
	if len(held) == 0 {
		return nil
	}
	refusal := &UnseenError{otherBranch: true}
	for _, move := range held {
		refusal.Keys = append(refusal.Keys, move.PublicKey)
	}
	return refusal
}

package coordinator

import (
	"fmt"
	"slices"
	"strings"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// The mandate that brings dropped sharings back names them. An operator of an earlier release hangs up on it. No command
// falls back on an ordinary mandate for those, or a liar could have the move opened for a thief of the hot key.

// draftReturns is draft for some orders, and then for the moves of some dropped sharings, one for each key.
func (p *Pool) draftReturns(orders []poollog.Order, returning []droppedOutcome) ([]poollog.Mandate, error) {
	sharings := map[manifest.Digest]manifest.Digest{}
	for _, o := range returning {
		sharings[o.Ticket] = o.Sharing
	}
	mandates, err := poollog.DraftReturns(p.State(), sharings, slices.Concat(orders, ordersFor(returning))...)
	if err != nil || len(mandates) == 0 {
		return nil, err
	}
	if err := p.checkWitnessesRead(mandates); err != nil {
		return nil, err
	}
	return mandates, p.sign(mandates)
}

// checkWitnessesRead fails if too few witnesses could vote on some mandates, and an upgrade would add to them.
func (p *Pool) checkWitnessesRead(mandates []poollog.Mandate) error {
	witnesses := p.State().Witnesses
	var earlier []string
	for _, id := range filter(p.report.Earlier, witnesses.Has) {
		earlier = append(earlier, p.record(id).Name)
	}
	silent := filter(witnesses.IDs(), func(id cluster.OperatorID) bool { return p.report.Silent[id] != nil })
	isReturn := func(m poollog.Mandate) bool { return len(m.Dropped) > 0 }
	if len(earlier) == 0 || len(earlier)+len(silent) <= witnesses.F() || !slices.ContainsFunc(mandates, isReturn) {
		return nil
	}
	return fmt.Errorf("the witnesses %s run an earlier release, which cannot read the mandate that brings a dropped "+
		"sharing back. So that was not ordered: upgrade them, and run this again", strings.Join(earlier, ", "))
}

// mustUpgrade reports whether an operator's release cannot read our log.
func (p *Pool) mustUpgrade(id cluster.OperatorID) bool {
	isReturn := func(entry poollog.Decided) bool { return entry.Mandate != nil && len(entry.Mandate.Dropped) > 0 }
	return slices.Contains(p.report.Outdated, id) ||
		slices.Contains(p.report.Earlier, id) && slices.ContainsFunc(p.log.Entries(), isReturn)
}

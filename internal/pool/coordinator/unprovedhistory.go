package coordinator

import (
	"context"
	"fmt"
	"slices"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// In a pool that logs no proofs, nothing tells the owner's watermark from a thief's. Members hand over under such a
// one, or a thief could keep a key from its owner. So the commands refuse, unless a person overrules it: Pool.Overruled.

// UnprovedHistoryError says that some keys may have a history of which no certificate is in reach.
type UnprovedHistoryError struct {
	Keys    []tbls.PublicKey
	history duty.Watermark // of the first
}

func (e *UnprovedHistoryError) Error() string {
	keys := fmt.Sprint("validator ", e.Keys[0])
	if len(e.Keys) > 1 {
		keys += fmt.Sprintf(" and %d more", len(e.Keys)-1)
	}
	return fmt.Sprintf("%s: an import with a history, %+v, was logged, and its owner may have chosen that. "+
		"So nothing was ordered or exported: import the key again, or wait until the chain has passed that history", keys, e.history)
}

// furthestOf returns how far a key's watermarks with no proof count.
func (p *Pool) furthestOf(key tbls.PublicKey, now chainState) duty.Watermark {
	if slices.Contains(p.Overruled, key) {
		return duty.Watermark{}
	}
	return furthestImport(now)
}

// checkOverUnprovedHistories fails if the first move of some key could start under a watermark with no proof, logged
// or dropped. It also fails for a key that has stopped under one, since that stop's export would lie under it.
func (p *Pool) checkOverUnprovedHistories(ctx context.Context, d dropped, moves []poollog.Move) error {
	log := p.State()
	moves = filter(moves, func(m poollog.Move) bool {
		v := log.Validators[m.Ticket]
		return !isImport(m) && v != nil && v.Imported() && (len(v.Generations) == 1 || len(v.Generations) == 2 && v.Stopped())
	})
	dropped := map[manifest.Digest][]poollog.Outcome{}
	for _, entry := range d.entries {
		for _, o := range filter(entry.outcomes, func(o droppedOutcome) bool { return o.Generation == 0 && !o.Proved() }) {
			dropped[o.Ticket] = append(dropped[o.Ticket], o.Outcome)
		}
	}
	var now chainState
	refusal := &UnprovedHistoryError{}
	for _, move := range moves {
		v := log.Validators[move.Ticket]
		// The members hold a move to these two themselves.
		held := log.ProvedHistory(v.Ticket)
		if c := p.certificate(v, 0); c != nil {
			held = held.Max(c.LowWatermark)
		}
		exceeds := func(name manifest.ImportName) bool { return !held.Covers(name.LowWatermark) }
		if len(dropped[v.Ticket]) == 0 && !slices.ContainsFunc(log.Imports(v.Ticket), exceeds) {
			continue // this needs no beacon node
		}
		if now.Chain == nil {
			var err error
			if now, err = p.now(ctx); err != nil {
				return err
			}
		}
		furthest := p.furthestOf(v.PublicKey, now)
		history := log.OwnersHistory(v.Ticket, furthest)
		for _, o := range dropped[v.Ticket] {
			if log.WouldCount(o, furthest) {
				history = history.Max(o.Watermark)
			}
		}
		if !held.Max(now.nextWatermark()).Covers(history) {
			if refusal.Keys == nil {
				refusal.history = history
			}
			refusal.Keys = append(refusal.Keys, v.PublicKey)
		}
	}
	if refusal.Keys != nil {
		return refusal
	}
	return nil
}

package coordinator

import (
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// Dropped mandates go back into the log only up to the first that no longer fits. So a move or a standing rule can come
// back without the later mandate that had overruled it.

// overruled is what the log has in force, and a dropped mandate had ended.
type overruled struct {
	tickets []manifest.Digest // of open or postponed moves
	rule    bool
	// cameBack says that one of those was dropped itself, and has been appended again.
	cameBack bool
}

// orders returns what ends those moves and that rule again.
func (o overruled) orders() []poollog.Order {
	orders := []poollog.Order{{Withdraw: o.tickets}}
	if o.rule {
		orders = append(orders, poollog.Order{Rule: &poollog.StandingRule{}})
	}
	return orders
}

// findOverruled compares the log with the dropped mandates that the log lacks.
func (p *Pool) findOverruled(entries []droppedEntry) (found overruled) {
	if len(entries) == 0 {
		return found
	}
	previous := map[manifest.Digest]manifest.Digest{}
	for _, entry := range p.log.Entries() {
		if entry.Mandate != nil {
			previous[entry.Mandate.Digest()] = entry.Mandate.Previous
		}
	}
	cameBack := map[manifest.Digest]bool{}
	var lacking []*poollog.Mandate
	for _, entry := range entries {
		if entry.Mandate == nil {
			continue
		}
		_, isLogged := previous[entry.Mandate.Digest()]
		cameBack[entry.Mandate.Digest()] = isLogged
		if !isLogged {
			lacking = append(lacking, entry.Mandate)
		}
	}
	for _, mandate := range lacking {
		previous[mandate.Digest()] = mandate.Previous
	}
	// isEnded reports whether a lacking mandate comes after another in its chain, and ends what that one has ordered.
	isEnded := func(earlier manifest.Digest, ends func(*poollog.Mandate) bool) bool {
		for _, later := range filter(lacking, ends) {
			for at := later.Previous; at != (manifest.Digest{}); at = previous[at] {
				if at == earlier {
					return true
				}
			}
		}
		return false
	}

	for _, v := range p.State().InOrder() {
		for _, move := range []*poollog.OpenMove{v.Open, v.Postponed} {
			if move != nil && isEnded(move.Mandate, func(m *poollog.Mandate) bool { return endsMove(m, v, move) }) {
				found.tickets = append(found.tickets, v.Ticket)
				found.cameBack = found.cameBack || cameBack[move.Mandate]
				break
			}
		}
	}
	rule := p.State().Rule
	if rule != nil && isEnded(rule.Mandate, func(m *poollog.Mandate) bool { return m.Rule != nil }) {
		found.rule = true
		found.cameBack = found.cameBack || cameBack[rule.Mandate]
	}
	return found
}

// endsMove reports whether a mandate withdraws an open move, takes its place, or retires one of its newcomers.
func endsMove(m *poollog.Mandate, v *validator, open *poollog.OpenMove) bool {
	replaces := func(move poollog.Move) bool {
		return move.Ticket == v.Ticket && move.Generation == open.Generation &&
			!slices.Equal(move.Members, open.Members)
	}
	isNewcomer := func(id cluster.OperatorID) bool {
		seated := v.Newest() != nil && slices.Contains(v.Newest().Members, id)
		return !seated && slices.Contains(open.Members, id)
	}
	return slices.Contains(m.Withdraw, v.Ticket) || slices.ContainsFunc(m.Moves(), replaces) ||
		slices.ContainsFunc(m.Retire, isNewcomer)
}

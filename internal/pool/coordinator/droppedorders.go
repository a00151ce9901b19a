package coordinator

import (
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/keys/poollog"
)

// No dropped mandate fits the log again. This file finds which of their orders the guardian must give anew, beside the
// moves: those that keep an operator from new seats, and those without which a dropped sharing cannot come back.

// subject is one thing that an order decides.
type subject struct {
	kind     string
	operator cluster.OperatorID
	digest   manifest.Digest
}

func admission(id cluster.OperatorID) subject  { return subject{kind: "admission", operator: id} }
func retirement(id cluster.OperatorID) subject { return subject{kind: "retirement", operator: id} }
func bar(id cluster.OperatorID) subject        { return subject{kind: "bar", operator: id} }
func lift(id cluster.OperatorID) subject       { return subject{kind: "lift", operator: id} }

func subjectsOf(order *poollog.Order) (subjects []subject) {
	for _, move := range order.Moves() {
		subjects = append(subjects, subject{kind: "move", digest: move.Ticket})
	}
	for _, record := range order.Admit {
		subjects = append(subjects, admission(record.ID))
	}
	for _, id := range order.Retire {
		subjects = append(subjects, retirement(id))
	}
	if order.Placement != nil {
		if order.Placement.Hard != nil {
			subjects = append(subjects, hardLabels)
		}
		for _, correction := range order.Placement.Corrections {
			subjects = append(subjects, label(correction))
		}
		for _, id := range order.Placement.Bar {
			subjects = append(subjects, bar(id))
		}
		for _, id := range order.Placement.Lift {
			subjects = append(subjects, lift(id))
		}
	}
	switch {
	case len(subjects) > 0:
		return subjects
	case order.Policy != nil:
		return []subject{{kind: "policy"}}
	case order.Vouch != nil:
		return []subject{{kind: "vouch"}}
	case order.Rule != nil && len(order.Rule.Spares) > 0:
		return []subject{{kind: "rule"}}
	case order.Takeover != nil, len(order.Witnesses) > 0, len(order.Withdraw) > 0, order.Rule != nil:
		return []subject{{kind: "what a takeover does too"}}
	}
	unchained := poollog.Mandate{Order: *order}
	return []subject{{kind: "the very order", digest: unchained.Digest()}}
}

func lastOrdered(log []poollog.Decided) map[subject]uint64 {
	heights := map[subject]uint64{}
	for _, entry := range log {
		if entry.Mandate != nil {
			for _, s := range subjectsOf(&entry.Mandate.Order) {
				heights[s] = entry.Height
			}
		}
	}
	return heights
}

// orderedSince reports whether the log has a mandate on any of some subjects, after the takeover that has dropped an
// entry. One from before that is of a fork, and may be the older word.
func (d dropped) orderedSince(entry droppedEntry, subjects ...subject) bool {
	return slices.ContainsFunc(subjects, func(s subject) bool { return d.lastOrdered[s] > entry.droppedAt })
}

// isOrderedAgain reports whether the log has a later word on all that an entry had ordered.
func (d dropped) isOrderedAgain(entry droppedEntry) bool {
	return !slices.ContainsFunc(subjectsOf(entry.order), func(s subject) bool {
		isBarredInstead := s == retirement(s.operator) && d.orderedSince(entry, bar(s.operator))
		return !d.orderedSince(entry, s) && !isBarredInstead
	})
}

// inForce returns the subjects of the order that an entry had put in force. An admission holds only from its second
// entry, and may have been cancelled before that.
func (entry droppedEntry) inForce() []subject {
	if entry.order == nil || entry.outlived || len(entry.order.Admit) > 0 && entry.Confirm == nil {
		return nil
	}
	return subjectsOf(entry.order)
}

// isUndone reports whether a later entry of the same branch has put an order on a subject in force.
func (d dropped) isUndone(entry droppedEntry, by subject) bool {
	digest := entry.Digest()
	return slices.ContainsFunc(d.entries, func(later droppedEntry) bool {
		if later.Height <= entry.Height || !slices.Contains(later.inForce(), by) {
			return false
		}
		at := &later.Entry
		for at.Height > entry.Height+1 {
			at = d.known[at.Previous]
		}
		return at.Previous == digest
	})
}

// evictions returns the operators that dropped entries had retired or barred for good, and that the log has not since.
func (d dropped) evictions() (retired, barred []cluster.OperatorID) {
	for _, entry := range d.entries {
		for _, s := range entry.inForce() {
			id := s.operator
			switch {
			case s == retirement(id) && !d.orderedSince(entry, s, bar(id)) && !d.isUndone(entry, admission(id)):
				retired = cluster.Union(retired, []cluster.OperatorID{id})
			case s == bar(id) && !d.orderedSince(entry, s) && !d.isUndone(entry, lift(id)):
				barred = cluster.Union(barred, []cluster.OperatorID{id})
			}
		}
	}
	return retired, barred
}

// owedEvictions returns those of the evictions that would change a state. A witness cannot be retired, so it is barred.
func (d dropped) owedEvictions(state *poollog.State) (retire, bar []cluster.OperatorID) {
	retired, barred := d.evictions()
	retire = filter(retired, func(id cluster.OperatorID) bool { return state.Admitted(id) && !state.Witnesses.Has(id) })
	return retire, filter(cluster.Union(barred, filter(retired, state.Witnesses.Has)), state.MayGainSeat)
}

func evictionOrders(retire, bar []cluster.OperatorID) (orders []poollog.Order) {
	if len(bar) > 0 {
		orders = append(orders, poollog.Order{Placement: &poollog.PlacementChange{Bar: bar}})
	}
	if len(retire) > 0 {
		orders = append(orders, poollog.Order{Retire: retire})
	}
	return orders
}

// needs returns the members and the withdrawal addresses of the dropped sharings that a state lacks.
func (d dropped) needs(state *poollog.State) (members map[cluster.OperatorID]bool, addresses map[duty.Address]bool) {
	members, addresses = map[cluster.OperatorID]bool{}, map[duty.Address]bool{}
	for _, entry := range d.entries {
		for _, o := range entry.outcomes {
			if entry.outlived || !o.needsMandate(state) {
				continue
			}
			for _, id := range o.move.Members {
				members[id] = true
			}
			if o.mandate.Create != nil {
				addresses[o.mandate.Create.Credentials.Address()] = true
			}
		}
	}
	return members, addresses
}

// prerequisites returns the dropped admissions, lifts and withdrawal addresses that the dropped sharings need. It leaves
// out each on which the guardian has had a later word.
func (d dropped) prerequisites(state *poollog.State) (orders []poollog.Order) {
	members, addresses := d.needs(state)
	given := map[subject]bool{}
	give := func(s subject, order poollog.Order) {
		if _, err := poollog.Draft(state, append(slices.Clip(orders), order)...); err == nil && !given[s] {
			given[s] = true
			orders = append(orders, order)
		}
	}
	for _, entry := range d.entries {
		for i, s := range entry.inForce() {
			id, address := s.operator, entry.order.WithdrawalAddress
			switch {
			case d.orderedSince(entry, s):
			case s == admission(id) && members[id] && !state.Admitted(id) && !d.orderedSince(entry, retirement(id)):
				give(s, poollog.Order{Admit: entry.order.Admit[i : i+1]})
			case s == lift(id) && members[id] && state.Placement.Barred(id) && !d.orderedSince(entry, bar(id)):
				give(s, poollog.Order{Placement: &poollog.PlacementChange{Lift: []cluster.OperatorID{id}}})
			case address != nil && entry.Confirm != nil && addresses[*address] &&
				!slices.Contains(state.WithdrawalAddresses(), *address):
				give(s, *entry.order)
			}
		}
	}
	return orders
}

package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"
)

// This file has the events that break a machine by half: its routes to some peers, or its node for a part of the time.

// HandedImportMS is how long a node under late_gossip takes to import a block that is published to it.
const HandedImportMS = 100

// CutsRoute reports whether the action breaks the direct route between two operators, and leaves their other routes alone.
func (a Action) CutsRoute() bool { return a == Cut || a == Flap }

// LosesPackets reports whether the fault loses the packets on its operator's direct route to a peer, in DirectionIn or
// DirectionOut. Unlike with CutsOff, what goes through a third operator still arrives.
func (f Fault) LosesPackets(peer uint32, direction string) bool {
	return f.Do.CutsRoute() && (f.Direction == direction || f.Direction == DirectionBoth) && slices.Contains(f.Peers, peer)
}

// InNamespaces reports whether each operator needs a network namespace of its own when it runs as a real process.
// Virtual time can cut a route by itself.
func (s *Scenario) InNamespaces() bool {
	return s.RealPackets() || slices.ContainsFunc(s.Events, func(e Event) bool { return e.Do.CutsRoute() })
}

func (s *Scenario) checkGrey(e Event) error {
	switch e.Do {
	case Cut:
		return s.checkRoutes(e)
	case Flap:
		return cmp.Or(s.checkRoutes(e), within("down_ms", e.DownMS, 1, maxMS), within("up_ms", e.UpMS, 1, maxMS))
	case SlowNode:
		return within("delay_ms (at most slot_ms)", e.DelayMS, 1, s.SlotMS)
	case FrozenNode:
		return within("freeze_ms (at most slot_ms)", e.FreezeMS, 1, s.SlotMS)
	}
	return nil
}

func (s *Scenario) checkRoutes(e Event) error {
	p := e.Peers
	if p == nil || !exactlyOne(len(p.IDs) > 0, p.Count != nil, p.Share != nil, p.Region != nil, p.All) || p.Busiest != nil {
		return errors.New("peers must be one of {ids: [3, 9]}, {count: 30}, {share: 0.5}, {region: 1} or all")
	}
	if e.Who != nil && len(p.IDs) == 1 && slices.Equal(p.IDs, e.Who.IDs) {
		return fmt.Errorf("who and peers are both operator %d: name the route's other end in peers", p.IDs[0])
	}
	err := cmp.Or(withinIfGiven("count", p.Count, 1, s.Operators-1), s.checkPick("peers", p))
	if err != nil {
		return fmt.Errorf("peers: %w", err)
	}
	return oneOf("direction", e.Direction, directions)
}

// Outages yields the faults that one operator's part in an event comes to. That is the whole, but for an event that comes and goes.
func (p *Plan) Outages(whole Fault) iter.Seq[Fault] {
	first, length, period := whole.FromMS, whole.DownMS, whole.DownMS+whole.UpMS
	if whole.Do == FrozenNode {
		first, length, period = whole.FromMS-whole.FromMS%p.SlotMS, whole.FreezeMS, p.SlotMS
	}
	return func(yield func(Fault) bool) {
		if period == 0 {
			yield(whole)
			return
		}
		for from := first; from < whole.ToMS; from += period {
			spell := whole
			spell.FromMS, spell.ToMS = max(from, whole.FromMS), min(from+length, whole.ToMS)
			if spell.FromMS < spell.ToMS && !yield(spell) {
				return
			}
		}
	}
}

// peersOf draws the other ends of one operator's routes, ids rising.
func (p picker) peersOf(operator uint32, peers *Who) []uint32 {
	if peers == nil {
		return nil
	}
	itself := func(id uint32) bool { return id == operator }
	picked := slices.DeleteFunc(p.pickAmong(slices.DeleteFunc(p.plan.OperatorIDs(), itself), peers), itself)
	slices.Sort(picked)
	return picked
}

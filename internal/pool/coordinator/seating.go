package coordinator

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/calls"
	"github.com/splitkey/splitkey/internal/pool/planner"
	"github.com/splitkey/splitkey/internal/pool/survey"
)

// Shares go only to a committee that meets the command's flags and today's rules. Each choice of members passes through
// linked, and each dealing through planner.Gate, since an earlier command may have chosen its members.

// seatNotes is what a command has done about seats.
type seatNotes struct {
	chosen     map[manifest.Digest][]cluster.OperatorID // the newcomers that it has added to each validator's order
	exchanges  map[manifest.Digest]exchange             // the committees that a person may not expect
	passedOver map[cluster.OperatorID]error             // the operators that were silent when it chose
	needed     []cluster.OperatorID                     // the members of a plan that cannot do without all of those
	lacksFlags bool                                     // it has kept a silent member, since it does not know whether that was named
	uncoloured error                                    // why its new committees do not keep to the colours
	clients    map[cluster.OperatorID]string            // nil until askClients
}

// exchange is a committee in the place of that of a plan or a mandate. With no from, it is an earlier mandate's own.
type exchange struct{ from, to []cluster.OperatorID }

// clientsPatience is short, because a large pool always has a silent operator, and the clients are only a soft label.
const clientsPatience = 3 * time.Second

// askClients comes before a choice of members. An operator that is too slow for it does not count as silent.
func (c *command) askClients() {
	if c.seating.clients != nil {
		return
	}
	caller := c.Caller()
	caller.Timeout = min(caller.Timeout, clientsPatience)
	conns := caller.Connect(c.ctx, c.silent)
	defer conns.Close()
	c.seating.clients = survey.Clients(conns, c.serving())
}

// callMembers finds out whether the members of some committees answer. If one does not, it calls all operators, so that
// the choice of another takes no further wait.
func (c *command) callMembers(committees [][]cluster.OperatorID) {
	members, silent := slices.Compact(slices.Sorted(slices.Values(slices.Concat(committees...)))), len(c.silent)
	if c.ask(func(conns *calls.Conns) { conns.RollCall(members) }); len(c.silent) > silent {
		c.rollCall()
	}
}

// checkLinks calls the members of some committees, and has them call each other. It reports whether one more turns out to
// be silent or cut off.
func (c *command) checkLinks(committees [][]cluster.OperatorID) (found bool) {
	silent := len(c.silent)
	if len(committees) > 0 {
		c.Progress("checking the links between the members", 0, len(committees))
		c.callMembers(committees)
		c.ask(func(conns *calls.Conns) { found = c.links.Check(conns, committees) })
		c.seating.passedOver = maps.Clone(c.silent)
	}
	return found || len(c.silent) > silent
}

// linked plans again for as long as the plan gives a new seat to an operator that turns out to be silent or cut off.
// A member keeps its seat, since only the guardian may decide to replace it.
func (c *command) linked(plan func() ([]mandate.Order, error)) ([]mandate.Order, error) {
	for {
		orders, err := plan()
		if err != nil {
			return nil, c.withUnfit(err)
		}
		var committees [][]cluster.OperatorID
		for _, move := range movesOf(orders) {
			if len(planner.Newcomers(c.State().Validator(move.ValidatorID), move.Members)) > 0 {
				committees = append(committees, move.Members)
			}
		}
		if found := c.checkLinks(committees); !found || c.ctx.Err() != nil {
			return orders, c.ctx.Err()
		}
	}
}

// withUnfit adds to a plan's failure the operators that it could not seat.
func (c *command) withUnfit(err error) error {
	if cutOff := c.links.Err(c.roster()); cutOff != nil {
		err = fmt.Errorf("%w; %w", cutOff, err)
	}
	if silent := c.passedOver(); len(silent) > 0 {
		err = fmt.Errorf("%w. These get no seat until they answer, with this release: %s", err, c.names(silent))
	}
	return err
}

func (c *command) passedOver() []cluster.OperatorID {
	return filter(slices.Sorted(maps.Keys(c.seating.passedOver)), c.State().MayGainSeat)
}

func movesOf(orders []mandate.Order) (moves []mandate.Move) {
	for _, order := range orders {
		moves = append(moves, order.Moves()...)
	}
	return moves
}

// orderSeats is order for a plan that chooses members.
func (c *command) orderSeats(plan func() ([]mandate.Order, error)) error {
	return c.notingSeats(c.order, func() ([]mandate.Order, error) {
		orders, err := c.linked(plan)
		return orders, cmp.Or(err, c.checkImports(orders))
	})
}

// notingSeats has a plan ordered, and notes how that has changed the intended members.
func (c *command) notingSeats(order func(func() ([]mandate.Order, error)) error, plan func() ([]mandate.Order, error)) error {
	var before planner.Pool
	var orders []mandate.Order
	err := order(func() (_ []mandate.Order, err error) {
		before = c.planner()
		orders, err = plan()
		return orders, err
	})
	if err == nil {
		c.seating.note(before, movesOf(orders))
	}
	return err
}

func (s *seatNotes) note(before planner.Pool, moves []mandate.Move) {
	if s.chosen == nil {
		s.chosen, s.exchanges = map[manifest.Digest][]cluster.OperatorID{}, map[manifest.Digest]exchange{}
	}
	ordered := map[manifest.Digest][]cluster.OperatorID{}
	for _, key := range before.Planned {
		ordered[key.ValidatorID] = key.Members
	}
	for _, move := range moves {
		id, v := move.ValidatorID, before.Log.LeadingTry(move.ValidatorID)
		if v != nil && survey.HasMandate(v) {
			ordered[id] = v.Open.Members
		}
		isAdded := func(member cluster.OperatorID) bool { return !slices.Contains(ordered[id], member) }
		s.chosen[id] = cluster.Union(s.chosen[id], filter(planner.Newcomers(v, move.Members), isAdded))
		if len(ordered[id]) > 0 && !slices.Equal(ordered[id], move.Members) {
			s.exchanges[id] = exchange{ordered[id], move.Members}
		}
	}
}

// noteDealt notes an open move that the command deals, if an earlier one has chosen its newcomers.
func (s *seatNotes) noteDealt(v *validator) {
	if _, isOurs := s.chosen[v.ValidatorID]; !isOurs && len(planner.Newcomers(v, v.Open.Members)) > 0 {
		s.exchanges[v.ValidatorID] = exchange{to: v.Open.Members}
	}
}

// mostReseated is how many committees Reseated names.
const mostReseated = 20

// Reseated says which operators the last command has passed over, which committees it has ordered in the place of those
// that a plan or a mandate had, and which it has taken from an earlier mandate.
func (p *Pool) Reseated() (lines []string) {
	if p.last == nil {
		return nil
	}
	for _, id := range p.last.passedOver() {
		effect := "is passed over, unless it is named"
		if slices.Contains(p.last.seating.needed, id) {
			effect = "MUST RUN before this plan can be made, since the plan cannot do without it"
		}
		lines = append(lines, fmt.Sprintf("%s %s: %v", p.State().Operators[id].Name, effect, p.last.seating.passedOver[id]))
	}
	if p.last.seating.lacksFlags {
		lines = append(lines, "this folder does not know the plan's --committee and --leave-out, so it exchanges no silent member "+
			"until you repeat that `splitkey pool plan`")
	}
	if why := p.last.seating.uncoloured; why != nil {
		lines = append(lines, fmt.Sprintf("the new committees do not keep to the colours, so an upgrade may take more than four waves: %v", why))
	}
	counts := map[string]int{}
	for _, e := range p.last.seating.exchanges {
		origin := "by an earlier mandate"
		if e.from != nil {
			origin = "in place of " + p.names(e.from)
		}
		counts[p.names(e.to)+", "+origin]++
	}
	for i, change := range slices.Sorted(maps.Keys(counts)) {
		if i == mostReseated {
			return append(lines, fmt.Sprintf("so it is with %d more committees: see `splitkey pool log`", len(counts)-i))
		}
		lines = append(lines, fmt.Sprintf("%d validators are ordered for %s", counts[change], change))
	}
	return lines
}

func (p *Pool) names(ids []cluster.OperatorID) string {
	names := make([]string, len(ids))
	for i, id := range ids {
		names[i] = p.State().Operators[id].Name
	}
	return strings.Join(names, ", ")
}

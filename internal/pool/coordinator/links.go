package coordinator

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/poollog"
	"github.com/splitkey/splitkey/internal/pool/placement"
)

// Before the pool gives seats, it has the members of the new committees call each other. A link is broken if both of
// its ends say, twice, that they cannot call the other. An operator is cut off if it has broken links to more than f
// members of a committee. So f liars cannot keep an honest operator from a seat.

// linksChecked is how many checked links are enough for one operator. A large plan has too many links to check all.
const linksChecked = 12

// link is two operators, the lower id first.
type link [2]cluster.OperatorID

func linksOf(members []cluster.OperatorID) (links []link) {
	for i, a := range members {
		for _, b := range members[i+1:] {
			links = append(links, link{min(a, b), max(a, b)})
		}
	}
	return links
}

// linkReport is what one command has found out about links.
type linkReport struct {
	checked map[link]bool
	count   map[cluster.OperatorID]int // of checked links
	broken  map[link]error
	cutOff  map[cluster.OperatorID]bool
}

func newLinkReport() linkReport {
	return linkReport{
		checked: map[link]bool{},
		count:   map[cluster.OperatorID]int{},
		broken:  map[link]error{},
		cutOff:  map[cluster.OperatorID]bool{},
	}
}

// checkLinks checks the links in some committees, and reports whether it has found one more operator to be cut off.
func (p *Pool) checkLinks(ctx context.Context, committees [][]cluster.OperatorID) (found bool) {
	r := &p.links
	var suspects []link
	for _, members := range committees {
		if !slices.ContainsFunc(members, func(id cluster.OperatorID) bool { return r.count[id] < linksChecked }) {
			continue
		}
		for _, l := range filter(linksOf(members), func(l link) bool { return !r.checked[l] }) {
			r.checked[l] = true
			r.count[l[0]]++
			r.count[l[1]]++
			suspects = append(suspects, l)
		}
	}
	if len(suspects) > 0 {
		p.Progress("checking the links between the members", 0, len(committees))
		conns := p.connectToAnswering(ctx)
		defer conns.closeAll()
		failedOnce := slices.Collect(maps.Keys(conns.tryLinks(suspects)))
		maps.Copy(r.broken, conns.tryLinks(failedOnce))
	}

	for _, members := range committees {
		brokenAt := map[cluster.OperatorID]int{}
		for _, l := range filter(linksOf(members), func(l link) bool { return r.broken[l] != nil }) {
			brokenAt[l[0]]++
			brokenAt[l[1]]++
		}
		for id, broken := range brokenAt {
			if broken > cluster.Tolerated(len(members)) && !r.cutOff[id] {
				r.cutOff[id] = true
				found = true
			}
		}
	}
	return found
}

// tryLinks returns the links of which both ends have answered that they cannot call the other.
func (conns *connections) tryLinks(links []link) map[link]error {
	type trial struct {
		link
		refusals [2]error
	}
	trials := make([]*trial, len(links))
	for i, l := range links {
		trials[i] = &trial{link: l}
	}
	askAll(conns, keyapi.CheckLink, trials, func(t *trial, ask asker[cluster.OperatorID, keyapi.None]) {
		if !conns.reachable(t.link[0]) || !conns.reachable(t.link[1]) {
			return
		}
		for end, id := range t.link {
			ask(id, t.link[1-end], func(_ keyapi.None, err error) {
				if conns.reachable(id) {
					t.refusals[end] = err
				}
			})
		}
	})
	failed := map[link]error{}
	for _, t := range trials {
		if t.refusals[0] != nil && t.refusals[1] != nil {
			failed[t.link] = fmt.Errorf("%s and %s cannot link. %[1]s: %[3]w. %[2]s: %[4]w",
				conns.record(t.link[0]).Name, conns.record(t.link[1]).Name, t.refusals[0], t.refusals[1])
		}
	}
	return failed
}

// BrokenLinks says, for each link that this command has found broken, what its two ends have said.
func (p *Pool) BrokenLinks() (lines []string) {
	for _, err := range p.links.broken {
		lines = append(lines, err.Error())
	}
	slices.Sort(lines)
	return lines
}

// ChooseLinkedCommittees is ChooseCommittees, but leaves out each operator that turns out to be cut off.
func (p *Pool) ChooseLinkedCommittees(ctx context.Context, sizes []int) ([][]cluster.OperatorID, error) {
	for {
		committees, err := p.ChooseCommittees(sizes)
		if err != nil && len(p.links.cutOff) > 0 {
			return nil, fmt.Errorf("%w; %w", p.errCutOff(), err)
		}
		if err != nil || !p.checkLinks(ctx, committees) {
			return committees, err
		}
	}
}

func (p *Pool) errCutOff() error {
	var names []string
	for id := range p.links.cutOff {
		names = append(names, p.record(id).Name)
	}
	slices.Sort(names)
	return fmt.Errorf("%v cannot link to enough other members, and can have no seat: ask them to run `splitkey doctor`",
		names)
}

// withoutCutOff takes away the capacity of the operators that are cut off.
func (p *Pool) withoutCutOff(operators []placement.Operator) []placement.Operator {
	for i, o := range operators {
		if p.links.cutOff[o.ID] {
			operators[i].Capacity = 0
		}
	}
	return operators
}

// checkPlansLinks refuses a plan that has an operator which is cut off.
func (p *Pool) checkPlansLinks(ctx context.Context) error {
	if p.checkLinks(ctx, p.plannedCommittees()) {
		return fmt.Errorf("nothing was changed: %w, or plan anew after `splitkey pool discard`", p.errCutOff())
	}
	return nil
}

// draftLinkedMoves is draftMoves, but gives no new seat to an operator that turns out to be cut off.
// A member keeps its seat, since only the guardian may decide to replace it.
func (m *mover) draftLinkedMoves() (orders []poollog.Order, refused []*job, err error) {
	for {
		orders, refused, err = m.draftMoves()
		var committees [][]cluster.OperatorID
		for _, order := range orders {
			for _, move := range order.Reshare {
				present := m.State().Validators[move.Ticket].Newest().Members
				if len(cluster.Union(present, move.Members)) > len(present) {
					committees = append(committees, move.Members)
				}
			}
		}
		if err != nil || !m.checkLinks(m.ctx, committees) {
			return orders, refused, err
		}
	}
}

package survey

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/keys/keyapi"
	"github.com/splitkey/splitkey/internal/keys/manifest"
	"github.com/splitkey/splitkey/internal/pool/calls"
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

// Links is what one command has found out about links.
type Links struct {
	checked map[link]bool
	count   map[cluster.OperatorID]int // of checked links
	broken  map[link]error
	cutOff  map[cluster.OperatorID]bool
}

// NewLinks returns a Links that has checked nothing.
func NewLinks() *Links {
	return &Links{
		checked: map[link]bool{},
		count:   map[cluster.OperatorID]int{},
		broken:  map[link]error{},
		cutOff:  map[cluster.OperatorID]bool{},
	}
}

// Check checks the links in some committees, and reports whether it has found one more operator to be cut off.
func (r *Links) Check(conns *calls.Conns, committees [][]cluster.OperatorID) (found bool) {
	var suspects []link
	for _, members := range committees {
		if !slices.ContainsFunc(members, func(id cluster.OperatorID) bool { return r.count[id] < linksChecked }) {
			continue
		}
		for _, l := range slices.DeleteFunc(linksOf(members), func(l link) bool { return r.checked[l] }) {
			r.checked[l] = true
			r.count[l[0]]++
			r.count[l[1]]++
			suspects = append(suspects, l)
		}
	}
	if len(suspects) > 0 {
		failedOnce := slices.Collect(maps.Keys(tryLinks(conns, suspects)))
		maps.Copy(r.broken, tryLinks(conns, failedOnce))
	}

	if len(r.broken) == 0 {
		return false
	}
	for _, members := range committees {
		brokenAt := map[cluster.OperatorID]int{}
		for _, l := range slices.DeleteFunc(linksOf(members), func(l link) bool { return r.broken[l] == nil }) {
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
func tryLinks(conns *calls.Conns, links []link) map[link]error {
	type trial struct {
		link
		refusals [2]error
	}
	trials := make([]*trial, len(links))
	for i, l := range links {
		trials[i] = &trial{link: l}
	}
	calls.Ask(conns, keyapi.CheckLink, trials, func(t *trial, ask calls.Asker[cluster.OperatorID, keyapi.None]) {
		if cmp.Or(conns.Failure(t.link[0]), conns.Failure(t.link[1])) != nil {
			return
		}
		for end, id := range t.link {
			ask(id, t.link[1-end], func(_ keyapi.None, err error) {
				if conns.Failure(id) == nil {
					t.refusals[end] = err
				}
			})
		}
	})
	failed := map[link]error{}
	for _, t := range trials {
		if t.refusals[0] != nil && t.refusals[1] != nil {
			failed[t.link] = fmt.Errorf("%s and %s cannot link. %[1]s: %[3]w. %[2]s: %[4]w",
				conns.Operators[t.link[0]].Name, conns.Operators[t.link[1]].Name, t.refusals[0], t.refusals[1])
		}
	}
	return failed
}

// Broken says, for each link that this command has found broken, what its two ends have said.
func (r *Links) Broken() (lines []string) {
	for _, err := range r.broken {
		lines = append(lines, err.Error())
	}
	slices.Sort(lines)
	return lines
}

// CutOff returns the operators that cannot link to enough other members.
func (r *Links) CutOff() []cluster.OperatorID { return slices.Sorted(maps.Keys(r.cutOff)) }

// Err names those operators. It is nil if there are none.
func (r *Links) Err(operators manifest.Roster) error {
	var names []string
	for id := range r.cutOff {
		names = append(names, operators[id].Name)
	}
	if len(names) == 0 {
		return nil
	}
	slices.Sort(names)
	return fmt.Errorf("%v cannot link to enough other members, and can have no seat: ask them to run `splitkey doctor`", names)
}

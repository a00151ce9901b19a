package poollog

import (
	"errors"
	"slices"

	"github.com/splitkey/splitkey/internal/keys/mandate"
	"github.com/splitkey/splitkey/internal/keys/manifest"
)

// An opening carries its log's lineage: each entry whose mandate has changed the guardian, and each takeover. With that,
// a reader whose copy is short, or is of a dropped branch, can tell an opening that others may have taken from a
// stranger's record. The model is model/chainlog/lineage.go.

var errLineage = errors.New("the opening does not show the old log's changes of guardian and its takeovers")

// Lineage returns that of a verified log, for an opening after its last entry.
func Lineage(entries []Decided) (lineage [][]byte) {
	for _, link := range linksOf(entries) {
		lineage = append(lineage, DecidedFormat.Encode(link))
	}
	return lineage
}

// linksOf returns the entries of a log's lineage, in the order in which they took effect.
func linksOf(entries []Decided) (links []*Decided) {
	proposed := map[manifest.Digest]*Decided{}
	for i := range entries {
		switch entry := &entries[i]; {
		case entry.Takeover() != nil:
			links = append(links, entry)
		case entry.Mandate != nil && entry.Mandate.Guardian != nil:
			proposed[entry.Mandate.Digest()] = entry
		case entry.Confirm != nil && proposed[*entry.Confirm] != nil:
			links = append(links, proposed[*entry.Confirm])
		}
	}
	return links
}

// descent is what a lineage shows to a copy.
type descent struct {
	links    []manifest.Digest
	guardian manifest.Guardian // the last
	hasOurs  bool              // the copy's guardian is one of its guardians
	// How many takeovers it has, and how many of those the copy's operators have endorsed.
	takeovers, endorsed int
}

// trace fails unless the guardian before each link has signed it, from the definition's on.
func (c Copy) trace(lineage [][]byte) (d descent, valid bool) {
	reach := func(guardian manifest.Guardian) {
		d.guardian = guardian
		d.hasOurs = d.hasOurs || guardian.Threshold == c.Guardian.Threshold && slices.Equal(guardian.Keys, c.Guardian.Keys)
	}
	reach(c.Definition.Guardian)
	for _, encoded := range lineage {
		link, err := DecidedFormat.Decode(encoded)
		if err != nil || link.Mandate == nil || link.Mandate.Verify(c.Pool, d.guardian) != nil {
			return descent{}, false
		}
		d.links = append(d.links, link.Digest())
		switch order := link.Mandate.Order; {
		case order.Guardian != nil:
			reach(*order.Guardian)
		case order.Takeover != nil:
			d.takeovers++
			witnesses, err := c.Operators.Committee(order.Takeover.Witnesses)
			if err == nil && link.Quorum.Check(witnesses, Endorse, link.Digest()) == nil {
				d.endorsed++
			}
		default:
			return descent{}, false
		}
	}
	return d, true
}

// HasLineage reports whether a lineage is the copy's own, with every signature that another reader needs.
func (c Copy) HasLineage(lineage [][]byte) bool {
	d, valid := c.trace(lineage)
	return valid && d.endorsed == d.takeovers && slices.Equal(d.links, c.links)
}

// Claimant implements [poolstate.OldLog].
func (c Copy) Claimant(order *mandate.OpenLane) (_ manifest.Guardian, exists bool) {
	if then, known := c.signersAfter[order.End]; known {
		return then.guardian, then.checkEnd(order) == nil
	}
	// A log with an end that we lack goes on from ours, or a takeover in one of the two has parted them. If ours has
	// none, the other's first follows an entry of ours, so we know the operators that have endorsed it.
	d, valid := c.trace(order.Lineage)
	return d.guardian, valid && (d.hasOurs || d.endorsed > 0 || c.Takeover != 0)
}

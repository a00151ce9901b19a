package lending

import (
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Hearsay holds what the peers say that we propose, while our own node lists nothing. The zero value is ready for use.
type Hearsay struct {
	// said has each peer's last list. So a liar takes no more room than one frame.
	said map[cluster.OperatorID][]duty.Duty
}

// Hear takes a peer's list, and returns those of its proposals that f+1 members of their committee have named.
// committeeOf returns nil for a proposal that we do not want.
func (h *Hearsay) Hear(from cluster.OperatorID, listed []duty.Duty, committeeOf func(duty.Duty) *cluster.Committee) (borneOut []duty.Duty) {
	if h.said == nil {
		h.said = map[cluster.OperatorID][]duty.Duty{}
	}
	h.said[from] = listed
	for _, d := range listed {
		if c := committeeOf(d); c != nil && hasHonest(c, h.namers(c, d)) {
			borneOut = append(borneOut, d)
		}
	}
	return borneOut
}

func (h *Hearsay) namers(c *cluster.Committee, d duty.Duty) []cluster.OperatorID {
	return slices.DeleteFunc(slices.Clone(c.Members), func(id cluster.OperatorID) bool { return !slices.Contains(h.said[id], d) })
}

// Forget drops all lists, before the peers are asked again.
func (h *Hearsay) Forget() { clear(h.said) }

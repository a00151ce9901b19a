package audit

import (
	"math/bits"
	"slices"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// The third promise holds "with at most f faulty members and the rest connected". So a broken route makes no member faulty
// by itself. It counts only in a committee that holds both of its ends, and only against as few members as leave the
// rest connected.

// blameForRoutes returns, as bits by place, the fewest members that must count as faulty for a slot beyond those that do,
// so that no route between two of the rest is broken. Among equals it takes recovering members, which excuses least.
func (t *Timeline) blameForRoutes(members []uint32, conditions []condition, s duty.Slot) (blamed uint) {
	var routes []uint // the two ends of each
	var ends, unready uint
	for k, id := range members {
		if conditions[k] == recovering {
			unready |= 1 << k
		}
		for _, f := range t.cuts[id] {
			if conditions[k] == faulty || !f.Touches(t.cluster.StartMS(s-1), t.cluster.DueMS(s)) {
				continue
			}
			for other, peer := range members {
				if conditions[other] != faulty && slices.Contains(f.Peers, peer) {
					routes = append(routes, 1<<k|1<<other)
					ends |= 1<<k | 1<<other
				}
			}
		}
	}
	cost := func(set uint) int { return bits.OnesCount(set)*len(members) + bits.OnesCount(set&^unready) }
	blamed = ends
	for set := ends; set != 0; set = (set - 1) & ends {
		if cost(set) < cost(blamed) && !slices.ContainsFunc(routes, func(route uint) bool { return route&set == 0 }) {
			blamed = set
		}
	}
	return blamed
}

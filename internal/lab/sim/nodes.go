package sim

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/splitkey/splitkey/internal/lab/chain"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// node is one of an operator's beacon nodes. All of an operator's nodes show the same chain, so a bait,
// a fork or a beacon_down strikes them all. Each has its own clock, and can fall silent alone.
type node struct {
	local    bool            // it runs on the operator's machine, and so shares that clock
	undated  bool            // a proxy takes its Date header away
	cachedAt time.Duration   // unless zero, it makes a new Date header only this far into each second
	faults   scenario.Faults // its own: Clock and BeaconDown
}

// drawNodes gives each operator one to three healthy nodes. It has a stream of its own, so that it shifts no other draw.
func drawNodes(plan *scenario.Plan) map[uint32][]node {
	random, nodes := rand.New(scenario.Stream(plan.Seed, "nodes")), map[uint32][]node{}
	for _, id := range plan.OperatorIDs() {
		nodes[id] = make([]node, 1+random.IntN(3))
	}
	return nodes
}

// view returns what the operator's nodes show now.
func (m *machine) view() chain.View { return m.world.View(uint32(m.id), m.now) }

func (m *machine) ownNodes() []node { return m.nodes[uint32(m.id)] }

func (m *machine) answers(n node) bool {
	return !m.view().Down() && len(n.faults.Doing(scenario.BeaconDown).At(m.now.Milliseconds())) == 0
}

// nextNodeFault returns the next moment at which a fault of a single node begins or ends.
func (m *machine) nextNodeFault() time.Duration {
	next := time.Duration(math.MaxInt64)
	for _, n := range m.ownNodes() {
		for _, f := range n.faults {
			for _, edge := range []time.Duration{milliseconds(f.FromMS), milliseconds(f.ToMS)} {
				if edge > m.now {
					next = min(next, edge)
				}
			}
		}
	}
	return next
}

// date returns the Date header of a node's answer.
func (m *machine) date(n node) time.Time {
	shown := origin.Add(m.now)
	switch {
	case n.undated:
		return time.Time{}
	case n.local:
		shown = m.wall()
	}
	for _, f := range n.faults.Doing(scenario.Clock).At(m.now.Milliseconds()) {
		shown = shown.Add(milliseconds(f.OffsetMS))
	}
	if n.cachedAt != 0 {
		shown = shown.Add(-n.cachedAt)
	}
	return shown.Truncate(time.Second)
}

// vetoSlots is for how long a node that has fallen silent may keep its veto, by docs/safety.md.
const vetoSlots = 32

// nodeFaults returns the nodes' wrong clocks as the audit would count them, if it knew of several nodes.
// An operator stops signing while any node's clock disagrees with its own, so that is a faulty clock of the operator's.
// The fault lasts until the node's clock is next read, which each slot begins with. A silent node is no fault, since another one answers.
func (s *script) nodeFaults() (faults scenario.Faults) {
	for _, id := range s.plan.OperatorIDs() {
		for _, n := range s.nodes[id] {
			silences := n.faults.Doing(scenario.BeaconDown)
			for _, f := range slices.Concat(n.faults.Doing(scenario.Clock), s.sharedWrongClocks(id, n)) {
				for _, silence := range silences {
					if silence.Touches(f.ToMS, f.ToMS+s.plan.SlotMS) {
						vetoEndsMS := silence.FromMS + (vetoSlots+1)*s.plan.SlotMS
						f.ToMS = max(f.ToMS, min(silence.ToMS, vetoEndsMS))
					}
				}
				f.Operator, f.OffsetMS, f.ToMS = id, s.plan.EndMS(), f.ToMS+s.plan.SlotMS
				faults = append(faults, f)
			}
		}
	}
	return faults
}

// sharedWrongClocks returns the faults of an operator's clock that a node on its machine showed, and then fell silent in.
// That node's last reading stays wrong when the machine's clock is put right.
func (s *script) sharedWrongClocks(id uint32, n node) (shared scenario.Faults) {
	for _, f := range s.faults {
		if !n.local || f.Operator != id || f.Do != scenario.Clock || milliseconds(f.OffsetMS) < maxSkew {
			continue
		}
		outlasts := func(silence scenario.Fault) bool {
			return f.FromMS < silence.FromMS && silence.FromMS <= f.ToMS && f.ToMS < silence.ToMS
		}
		if slices.ContainsFunc(n.faults.Doing(scenario.BeaconDown), outlasts) {
			shared = append(shared, f.Fault)
		}
	}
	return shared
}

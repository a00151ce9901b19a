package virtual

import (
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"
	"testing/synctest"
	"time"

	"github.com/splitkey/splitkey/internal/lab/devnet"
	"github.com/splitkey/splitkey/internal/lab/scenario"
	"github.com/splitkey/splitkey/internal/node/operator"
)

// StartCopy starts a copy of the operator's folder on a new machine, with a keeper, an address and a beacon node of its own,
// as a failover does. The record does not show it, so the audit takes its partials for the operator's. Call kill before the run ends.
func (o *Operator) StartCopy() (kill func()) {
	n := o.network
	n.T.Helper()
	const firstSpare = 200
	name := fmt.Sprint(o.ID, "-copy-", o.moves)
	spare := &Operator{ID: o.ID, Dir: o.scratch(name), Seams: o.Seams, network: n, machine: machineOf(o.ID, firstSpare), moves: o.moves}
	o.moves++
	n.must(devnet.CopyForTwin(o.Dir, spare.Dir))
	original, err := operator.LoadConfig(filepath.Join(o.Dir, operator.ConfigFile))
	n.must(err)
	node := n.newNode(machineOf(o.ID, firstSpare+o.moves), 0)
	spare.Configure(func(c *operator.Config) { c.Listen, c.Beacon = original.Listen, operator.URLs{node.URL} })
	spare.Move()
	p := spare.spawn(spare.Dir, name, "", nil)
	synctest.Wait()
	return p.kill
}

// PauseWorker is Pause, but the keeper runs on.
func (o *Operator) PauseWorker() {
	o.process().setPaused(true, false)
	o.paused = o.network.beginScripted(o.ID, scenario.Pause, scenario.Details{Only: scenario.OnlyWorker})
}

// CutOff loses all packets between the machines of a site and those of all other operators and their copies, from now until a
// moment in slots. Unless the site keeps its nodes, those are lost to it too. The record does not show the cut.
func (n *Network) CutOff(until float64, keepsNodes bool, site ...*Operator) {
	const mostMoves = 4
	var outside []netip.Addr
	for _, o := range n.operators {
		if !slices.Contains(site, o) {
			outside = append(outside, o.machine)
		} else if !keepsNodes {
			outside = append(outside, o.Nodes[0].at.Addr())
		}
		for move := range mostMoves {
			outside = append(outside, machineOf(o.ID, firstNewMachine+move))
		}
	}
	for _, o := range site {
		for _, far := range outside {
			n.wires.Cut(o.machine, far, time.Now(), momentOf(n.Plan.MS(until)))
			n.wires.Cut(far, o.machine, time.Now(), momentOf(n.Plan.MS(until)))
		}
	}
}

// CutRoutes loses all packets between one operator's machine and those of some others, from now until a moment in slots.
// The record does not show the cut.
func (n *Network) CutRoutes(until float64, o *Operator, others ...*Operator) {
	for _, far := range others {
		n.wires.Cut(o.machine, far.machine, time.Now(), momentOf(n.Plan.MS(until)))
		n.wires.Cut(far.machine, o.machine, time.Now(), momentOf(n.Plan.MS(until)))
	}
}

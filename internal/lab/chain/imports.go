package chain

import (
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// This file says when each beacon node imports each block, and so which chain the node has.

// readyAt returns the moment at which a node imports a block, unless a later block gets there first.
func (w *World) readyAt(operator uint32, b block) time.Duration {
	byGossip, soonest := w.gossipAt(operator, b)
	if soonest == byGossip {
		return byGossip
	}
	return min(byGossip, max(soonest, w.handedAt(operator, b)))
}

// gossipAt is readyAt for a node that is handed nothing. It also returns the same moment without late_gossip.
func (w *World) gossipAt(operator uint32, b block) (byGossip, soonest time.Duration) {
	if b.came == never || !w.measured(b.slot) || operator == faultlessNode {
		return b.came, b.came
	}
	ready := b.came
	if spread := w.plan.ImportSpreadMS; spread > 0 {
		ready += milliseconds(w.random("import", uint64(b.slot), uint64(operator)).Int64N(spread + 1))
	}
	synced, gossipLag := b.came, time.Duration(0)
	for _, f := range w.faults[operator] {
		if f.do == scenario.LateBlock && f.holds(b.came) {
			ready += f.lag
		}
		if f.do == scenario.LateGossip && f.holds(b.came) {
			gossipLag += f.lag
		}
		if f.do == scenario.Syncing && f.holds(b.came) {
			synced = max(synced, f.to)
		}
	}
	return max(ready+gossipLag, synced), max(ready, synced)
}

// head returns the latest block that the node has imported.
func (v View) head() block {
	for s := v.slot; ; s-- {
		if b := v.world.blockOf(s); s == 0 || v.world.readyAt(v.operator, b) <= v.at {
			return b
		}
	}
}

func (v View) headSlot() duty.Slot { return v.head().slot }

// ancestor returns the latest block of a slot or before it, on the chain that ends in the node's head.
// Nothing builds on an orphan, so only the head itself can be one.
func (v View) ancestor(s duty.Slot) block {
	if head := v.head(); head.slot <= s {
		return head
	}
	return v.world.canonicalAt(s)
}

// importedAt returns the moment at which a node imports a block, or never if it does not before a limit.
// A later block brings its ancestors along, but not an orphan.
func (w *World) importedAt(operator uint32, b block, limit time.Duration) time.Duration {
	if b.came == never {
		return never
	}
	imported := w.readyAt(operator, b)
	for s := b.slot + 1; w.Start(s) < min(imported, limit); s++ {
		overtaken := w.readyAt(operator, w.blockOf(s))
		if overtaken < imported && w.orphaned(b) {
			return never
		}
		imported = min(imported, overtaken)
	}
	if imported >= limit {
		return never
	}
	return imported
}

// Imports returns every node's imports of the measured slots' blocks, up to the start of slot end, in order of slot.
// Measured slot 0 began at zeroMS on the record's clock.
func (w *World) Imports(end duty.Slot, zeroMS int64) []record.Import {
	var imports []record.Import
	operators := w.plan.OperatorIDs()
	for s := w.first; s < end; s++ {
		b := w.blockOf(s)
		for _, id := range operators {
			if at := w.importedAt(id, b, w.Start(end)); at != never {
				line := record.Import{Slot: s, Operator: id, AtMS: zeroMS + at.Milliseconds()}
				if byGossip, _ := w.gossipAt(id, b); w.readyAt(id, b) < byGossip {
					line.GossipMS = zeroMS + byGossip.Milliseconds()
				}
				imports = append(imports, line)
			}
		}
	}
	return imports
}

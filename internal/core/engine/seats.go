package engine

import "github.com/splitkey/splitkey/internal/core/cluster"

func (e *Engine) onReseat(event Reseat) {
	const slotsToHear = 2 // the rest of this slot, and the next
	if e.slot != nil {
		e.step.DoubtUntil = e.slot.number + slotsToHear
	}
	e.nextCluster = event.Cluster
	e.reseat()
}

// reseat switches to the next cluster, if there is one.
// The switch waits until there is no task, at the latest until the slot ends.
// So no task ever sees its committee change.
func (e *Engine) reseat() {
	if e.nextCluster == nil || e.working() {
		return
	}
	e.Cluster = e.nextCluster
	e.nextCluster = nil
	e.takeSeats()
	e.recovery.SetCluster(e.Cluster)
	e.inbox.dropSenders(func(p *peer) bool { return e.peers.byID[p.id] != p })
	if e.slot != nil {
		e.slot.schedule()
	}
}

// takeSeats tells the engine's parts of its cluster.
func (e *Engine) takeSeats() {
	e.peers.meet()
	clear(e.roster.registering)
	e.desk.Reseat(e.Cluster, func(id cluster.OperatorID) bool { return e.peers.byID[id] != nil })
	e.words.Meet(e.peers.withShared)
	e.Guard.NoteSeats(e.Cluster)
}

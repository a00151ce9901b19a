package engine

import (
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/instance"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// validatorOf returns the generation of the validator that signs a duty, or nil if the duty is not ours.
func (e *Engine) validatorOf(d duty.Duty) *cluster.Validator {
	return e.Cluster.During(d.Validator, e.Chain.EpochOf(d.Slot))
}

// policyOf returns the policy under which a duty is done. It is zero if the duty is not ours.
func (e *Engine) policyOf(d duty.Duty) duty.Policy {
	v := e.validatorOf(d)
	if v == nil {
		return duty.Policy{}
	}
	return v.PolicyAt(e.Chain.EpochOf(d.Slot)).Policy
}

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
// So no task ever sees its committee change. What we know of a peer that stays is kept.
func (e *Engine) reseat() {
	if e.nextCluster == nil || e.working() {
		return
	}
	e.Cluster = e.nextCluster
	e.nextCluster = nil
	e.meetPeers()
	e.Guard.NoteSeats(e.Cluster)
	e.recovery.SetCluster(e.Cluster)
	e.inbox.dropSenders(func(p *peer) bool { return e.peerByID[p.id] != p })
	if e.slot != nil {
		e.schedule()
	}
}

// meetPeers brings the peers into line with the cluster.
func (e *Engine) meetPeers() {
	known := e.peerByID
	e.peers = nil
	e.peerByID = map[cluster.OperatorID]*peer{}
	for _, v := range e.Cluster.Validators() {
		for _, id := range v.Operators {
			if id == e.Self {
				continue
			}
			p := e.peerByID[id]
			if p == nil {
				p = known[id]
				if p == nil {
					p = &peer{id: id}
				}
				p.shared = nil
				e.peers = append(e.peers, p)
				e.peerByID[id] = p
			}
			p.shared = append(p.shared, v)
		}
	}
	e.desk.Reseat(e.Cluster, func(id cluster.OperatorID) bool { return e.peerByID[id] != nil })
	e.words.Meet(func(yield func(cluster.OperatorID, []*cluster.Validator) bool) {
		for _, p := range e.peers {
			if !yield(p.id, p.shared) {
				return
			}
		}
	})
}

// measureRoundTrip takes what a peer's message says about our frames.
func (e *Engine) measureRoundTrip(from *peer, m *wire.Consensus) {
	committee := e.Cluster.Committee(m.Instance.Committee)
	if committee != nil && len(m.Delays) == len(committee.Members) {
		from.meter.CloseLoop(m.Delays[committee.Position(e.Self)])
	}
}

func (e *Engine) tripMetersOf(c *cluster.Committee) instance.Meters {
	meters := make(instance.Meters, len(c.Members))
	for place, id := range c.Members {
		if p := e.peerByID[id]; p != nil {
			meters[place] = &p.meter
		}
	}
	return meters
}

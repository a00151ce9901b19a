package recovery

import "github.com/splitkey/splitkey/internal/core/cluster"

// This file spares an operator with hundreds of peers from asking them all for reports after a start.
//
// Reports serve to lower a lowest source. No lowest source needs that once the chain has justified the epoch before
// ours, because no later vote has a lower source. Our own node's word for that is not enough: the node may be misled.
// So a sample of the members must bear the node out. If the sample does not, all are asked one slot later.
// Only time is at stake here. A lowest source that stays high can fence a validator, but never gets one slashed.

const (
	// sampleSize is how many members are asked first. An operator with no more peers than this asks them all.
	sampleSize = 24
	// sampleQuorum is how many members' nodes must bear ours out. They must also be three quarters of all that answered.
	sampleQuorum = 18
)

// sampleOf returns members that are spread evenly over a list. The sample differs between operators and epochs.
func (m *Machine) sampleOf(members []cluster.OperatorID) []cluster.OperatorID {
	if len(members) <= sampleSize {
		return members
	}
	first := int((uint64(m.Self) + uint64(m.since.epoch)) % uint64(len(members)))
	sample := make([]cluster.OperatorID, sampleSize)
	for i := range sample {
		sample[i] = members[(first+i*len(members)/sampleSize)%len(members)]
	}
	return sample
}

// nodeShowsFinality reports whether our beacon node names the epoch before our latest as the source.
func (m *Machine) nodeShowsFinality() bool {
	source, known := m.nodeSource()
	return known && source+1 == m.since.epoch
}

// sampleShowsFinality reports whether our own node shows finality, and the members that have answered bear it out.
func (m *Machine) sampleShowsFinality() bool {
	answers := m.since.catchUp.nodeSources
	agreeing := 0
	for _, source := range answers {
		if source+1 == m.since.epoch {
			agreeing++
		}
	}
	return m.nodeShowsFinality() && agreeing >= sampleQuorum && 4*agreeing >= 3*len(answers)
}

package recovery

import (
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
)

// This file spares an operator with hundreds of peers from asking them all for reports after a start.
//
// Reports serve to lower a lowest source. No lowest source needs that once the chain has justified the epoch before
// ours, because no later vote has a lower source. Our own node's word for that is not enough: the node may be misled.
// So a sample of the members must bear the node out. If the sample does not, all are asked one slot later.
// Only time is at stake here. A lowest source that stays high can hold a validator up, but never gets one slashed.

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
	members = m.withoutTheLargest(members)
	first := int((uint64(m.Self) + uint64(m.since.epoch)) % uint64(len(members)))
	sample := make([]cluster.OperatorID, sampleSize)
	for i := range sample {
		sample[i] = members[(first+i*len(members)/sampleSize)%len(members)]
	}
	return sample
}

// withoutTheLargest drops the members that would send the most reports, as long as those are many and a sample is left.
// To make and read 300,000 reports would hold up the votes of both sides for a second.
func (m *Machine) withoutTheLargest(members []cluster.OperatorID) []cluster.OperatorID {
	const manyReports = 4096
	if len(m.cluster.Validators()) <= manyReports {
		return members
	}
	reports := map[cluster.OperatorID]int{}
	for _, member := range members {
		for _, committee := range m.cluster.CommitteesOf(member) {
			reports[member] += len(committee.Validators)
		}
	}
	slices.SortStableFunc(members, func(a, b cluster.OperatorID) int { return reports[a] - reports[b] })
	for len(members) > sampleSize && reports[members[len(members)-1]] > manyReports {
		members = members[:len(members)-1]
	}
	return members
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

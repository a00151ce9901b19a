package sim

import (
	"slices"

	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/qbft"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// dictate is how consensus is switched off, with no help from the code under test. The network drops every vote,
// and the simulation, which is every link, has f+1 others tell each member that they decided whatever that
// member's own beacon node showed it, often with a head or an index of its own.
// Only the signer and the plans are left.
func (p *process) dictate(q duty.Query, shown duty.Value) {
	for _, c := range p.honest.Cluster.Committees() {
		d := duty.Duty{Kind: q.Kind, Slot: q.Slot, Validator: max(q.Proposer, q.Aggregator), CommitteeIndex: q.CommitteeIndex}
		if !q.Kind.Observed() && p.committeeOf(d) != c {
			continue
		}
		value := duty.ForConsensus(shown)
		if vote, ok := shown.(duty.Attestation); ok && p.chance(0.15) {
			vote.Head[0]++
			value = vote
		} else if ok && q.SeparatePayload && p.chance(0.15) {
			vote.Index ^= 1
			value = vote
		}
		id := wire.InstanceOf(c, d)
		decision := &wire.Consensus{Instance: id, Message: qbft.Message{Type: qbft.Decided, Round: 1, Value: value.Bytes()}}
		others := slices.DeleteFunc(slices.Clone(c.Members), func(id cluster.OperatorID) bool { return id == p.id || p.isByzantine(uint32(id)) })
		for _, from := range others[:min(len(others), c.F()+1)] {
			p.driver.Receive(from, wire.Encode(p.machineOf(from).wall(), decision))
		}
	}
}

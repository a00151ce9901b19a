package chain

import (
	"slices"

	"github.com/OffchainLabs/go-bitfield"
	"github.com/attestantio/go-eth2-client/spec/altair"
	"github.com/attestantio/go-eth2-client/spec/electra"
	"github.com/attestantio/go-eth2-client/spec/phase0"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
	"github.com/splitkey/splitkey/internal/lab/record"
)

// VotePool holds the votes that beacon nodes add up for aggregators. It is not safe for concurrent use.
type VotePool struct {
	world *World
	slots map[duty.Slot]*poolSlot
}

type poolSlot struct {
	committees  []record.Committee
	syncMembers map[duty.ValidatorIndex]bool
	ballots     map[topic]*ballot
	done        map[extraDuty]bool // for the recorder
}

// topic is what some votes are for: the root of attestation data, or a head.
type topic struct {
	kind ethspec.Kind // of their sum
	root duty.Root
}

type ballot struct {
	message duty.Message
	votes   map[duty.ValidatorIndex]tbls.Signature
	sums    map[subset]ethspec.Sum // until there is a new vote
}

// subset is the part of a ballot that a node has seen.
type subset struct {
	committee uint64
	lacksOne  bool
}

// NewVotePool returns an empty vote pool.
func (w *World) NewVotePool() *VotePool { return &VotePool{w, map[duty.Slot]*poolSlot{}} }

func (p *VotePool) slot(s duty.Slot) *poolSlot {
	if p.slots[s] == nil {
		slot := &poolSlot{p.world.Committees(s), map[duty.ValidatorIndex]bool{}, map[topic]*ballot{}, map[extraDuty]bool{}}
		for _, c := range slot.committees {
			for _, m := range c.Members {
				if c.Kind == ethspec.Contribution {
					slot.syncMembers[m.Validator] = true
				}
			}
		}
		p.slots[s] = slot
	}
	return p.slots[s]
}

// Add takes a valid attestation or sync message of a slot.
func (p *VotePool) Add(s duty.Slot, v duty.ValidatorIndex, m duty.Message, signature tbls.Signature) {
	t, ballots := topic{ethspec.Contribution, m.Root()}, p.slot(s).ballots
	if m.Kind() == duty.KindAttestation {
		t.kind = ethspec.Aggregate
	}
	if ballots[t] == nil {
		ballots[t] = &ballot{m, map[duty.ValidatorIndex]tbls.Signature{}, map[subset]ethspec.Sum{}}
	}
	ballots[t].votes[v] = signature
	clear(ballots[t].sums)
}

// Aggregate returns what a node has of a committee's votes for some data, or nil.
func (p *VotePool) Aggregate(operator uint32, s duty.Slot, committee uint64, data duty.Root) *electra.Attestation {
	sum, message := p.sum(operator, s, committee, topic{ethspec.Aggregate, data})
	if message == nil {
		return nil
	}
	a := &electra.Attestation{
		AggregationBits: bitfield.NewBitlist(uint64(sum.Length)), Data: new(phase0.AttestationData),
		Signature: phase0.BLSSignature(sum.Signature), CommitteeBits: bitfield.NewBitvector64(),
	}
	_ = a.Data.UnmarshalSSZ(message.Bytes()) // of a fixed size, and just encoded
	a.CommitteeBits.SetBitAt(committee, true)
	for _, position := range sum.Positions {
		a.AggregationBits.SetBitAt(uint64(position), true)
	}
	return a
}

// Contribution returns what a node has of a subnet's messages for a head, or nil.
func (p *VotePool) Contribution(operator uint32, s duty.Slot, subnet uint64, head duty.Root) *altair.SyncCommitteeContribution {
	sum, message := p.sum(operator, s, subnet, topic{ethspec.Contribution, head})
	if message == nil {
		return nil
	}
	c := &altair.SyncCommitteeContribution{
		Slot: phase0.Slot(s), BeaconBlockRoot: phase0.Root(head), SubcommitteeIndex: subnet,
		AggregationBits: bitfield.NewBitvector128(), Signature: phase0.BLSSignature(sum.Signature),
	}
	for _, position := range sum.Positions {
		c.AggregationBits.SetBitAt(uint64(position), true)
	}
	return c
}

// sum adds up the votes that a node has. One node in four lacks a vote, as with real gossip, so that a committee has something to agree on.
func (p *VotePool) sum(operator uint32, s duty.Slot, index uint64, t topic) (ethspec.Sum, duty.Message) {
	slot := p.slots[s]
	if slot == nil || slot.ballots[t] == nil {
		return ethspec.Sum{}, nil
	}
	b, seen := slot.ballots[t], subset{index, (uint64(operator)+uint64(s))%4 == 0}
	if sum, ready := b.sums[seen]; ready {
		return sum, b.message
	}
	committee := slot.committee(t.kind, index)
	sum := ethspec.Sum{Length: committee.Length}
	var signatures []tbls.Signature
	for _, m := range committee.Members {
		if signature, voted := b.votes[m.Validator]; voted {
			sum.Positions, signatures = append(sum.Positions, m.Position), append(signatures, signature)
		}
	}
	if len(signatures) == 0 {
		return sum, nil
	} else if seen.lacksOne && len(signatures) > 1 {
		sum.Positions, signatures = sum.Positions[1:], signatures[1:]
	}
	sum.Signature = ethspec.SumSignatures(signatures)
	b.sums[seen] = sum
	return sum, b.message
}

// committee returns one with no members if the slot has none such.
func (s *poolSlot) committee(k ethspec.Kind, index uint64) record.Committee {
	if i := slices.IndexFunc(s.committees, func(c record.Committee) bool { return c.Kind == k && c.Index == index }); i >= 0 {
		return s.committees[i]
	}
	return record.Committee{}
}

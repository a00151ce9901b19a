package sim

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/attestantio/go-eth2-client/spec/altair"
	"github.com/attestantio/go-eth2-client/spec/electra"
	"github.com/attestantio/go-eth2-client/spec/phase0"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// From firstBusySeed on, each even seed has every kind of duty. The others only attest and propose, at a fraction of the cost.
const firstBusySeed = 1_000_000_000

// addExtras turns on the duties that cannot be slashed. It has a stream of its own, so that it shifts no other draw.
func addExtras(s *scenario.Scenario) {
	random := rand.New(scenario.Stream(s.Seed, "later duties"))
	s.SlotMS = max(s.SlotMS, 2*s.DeadlineMS)
	s.Aggregation, s.CommitteeLength = true, pick(random, 16, 32, 64)
	s.SyncCommittee, s.SyncPeriodEpochs = pick(random, 1, 4, 8), pick(random, 1, 2, 256)
	s.BuilderShare, s.Blobs = pick(random, 0, 0.5), pick(random, 0, 0, 1)
}

// syncDuties returns an epoch's sync messages. A slot's go into the next slot's block, so that one's committee owes them.
func (s *simulation) syncDuties(e duty.Epoch) (duties []duty.Duty) {
	for slot := s.chain.FirstSlot(e); slot < s.chain.FirstSlot(e+1); slot++ {
		syncPositions := s.world.SyncPositions(s.chain.EpochOf(slot + 1))
		for _, v := range slices.Sorted(maps.Keys(syncPositions)) {
			d := duty.Duty{Kind: duty.KindSyncMessage, Slot: slot, Validator: v}
			for _, position := range syncPositions[v] {
				d.Subnets |= 1 << (position / ethspec.SyncSubnetSize)
			}
			duties = append(duties, d)
		}
	}
	return duties
}

// fetchSum returns the aggregate or the contribution that our node has.
func (p *process) fetchSum(q duty.Query) (duty.Value, error) {
	aggregator, proof := phase0.ValidatorIndex(q.Aggregator), phase0.BLSSignature(q.Proof)
	if q.Kind == duty.KindAggregate {
		if sum := p.pool.Aggregate(uint32(p.id), q.Slot, q.CommitteeIndex, q.About); sum != nil {
			proven := &electra.AggregateAndProof{AggregatorIndex: aggregator, Aggregate: sum, SelectionProof: proof}
			return duty.NewAggregate(p.chain.RulesAt(q.Slot).Name, proven)
		}
	} else if sum := p.pool.Contribution(uint32(p.id), q.Slot, q.CommitteeIndex, q.About); sum != nil {
		return duty.NewContribution(&altair.ContributionAndProof{AggregatorIndex: aggregator, Contribution: sum, SelectionProof: proof})
	}
	return nil, errNoAnswer
}

// observeExtra takes a valid signature that cannot be slashed.
func (s *simulation) observeExtra(done duty.Signed) {
	d := done.Duty
	if block, owed := s.selfBuilt[taskOf(d)]; owed && s.plan.OwnBlocks {
		s.world.Reveal(d.Slot, block, func() time.Duration { return s.now })
		s.announce()
	}
	if origin.Add(s.now).After(s.dueAt(d.Kind, d.Slot)) || d.Kind == duty.KindPayloadAttestation && s.payloadVoteIsLate(d) {
		return
	}
	s.landed[taskOf(d)] = true
	if d.Kind == duty.KindSyncMessage {
		s.pool.Add(d.Slot, d.Validator, done.Message, done.Signature)
	}
}

// taskOf keeps what tells one duty from another. Preferences go by the slot of their proposal.
func taskOf(d duty.Duty) duty.Duty {
	task := duty.Duty{Kind: d.Kind, Slot: max(d.Slot, d.ProposalSlot), Validator: d.Validator}
	if d.Kind == duty.KindContribution {
		task.CommitteeIndex = d.CommitteeIndex
	}
	return task
}

// judgeExtras wants each sync message whose committee was able until the deadline. If it
// was until the slot's end, it wants the registration too, and the sum of any vote that landed.
func (s *simulation) judgeExtras() {
	ableEarly, ableLate := s.eligibility(false), s.eligibility(true)
	for slot := s.world.FirstSlot(); slot < s.endSlot(); slot++ {
		for _, d := range s.extrasOwed(slot) {
			able := ableLate
			if d.Kind == duty.KindSyncMessage {
				able = ableEarly
			}
			if d.Kind == duty.KindProposerPreferences {
				able = func(members []uint32, proposal duty.Slot) bool {
					return ableLate(s.preparers(d, members), proposal-1) && s.hasLanes(d.Validator, members, proposal-1)
				}
			}
			s.counts.Extras.add(d.Kind.String()+" owed", 1)
			if s.landed[taskOf(d)] {
				s.counts.Extras.add(d.Kind.String()+" landed", 1)
			}
			if s.require(d, able) {
				s.counts.Extras.add(d.Kind.String()+" required", 1)
			}
		}
	}
}

func (s *simulation) extrasOwed(slot duty.Slot) (owed []duty.Duty) {
	for _, d := range s.syncDuties(s.chain.EpochOf(slot)) {
		if d.Slot == slot {
			owed = append(owed, d)
		}
	}
	for _, d := range s.world.Owed(slot) {
		registers := s.plan.BuilderShare > 0 && !s.network.UnderGloas(slot)
		if d.Kind == duty.KindAttestation && registers && s.landed[taskOf(d)] {
			owed = append(owed, d.As(duty.KindRegistration))
		}
		_, selfBuilt := s.selfBuilt[taskOf(d.As(duty.KindEnvelope))]
		if d.Kind == duty.KindProposal && selfBuilt && s.landed[taskOf(d)] {
			owed = append(owed, d.As(duty.KindEnvelope))
		}
		if s.owesPreferences(d) {
			owed = append(owed, d.As(duty.KindProposerPreferences))
		}
	}
	for _, c := range s.world.Committees(slot) {
		if c.Kind == ethspec.PayloadAttestation {
			owed = append(owed, s.payloadAttestationsOwed(c)...)
			continue
		}
		for _, member := range c.Members {
			d, vote := duty.Duty{Kind: duty.KindAggregate, Slot: slot, Validator: member.Validator}, duty.KindAttestation
			var selection duty.Message = duty.Selection{Slot: slot}
			if c.Kind == ethspec.Contribution {
				d.Kind, d.CommitteeIndex, vote, selection = duty.KindContribution, c.Index, duty.KindSyncMessage, duty.SyncSelection{Slot: slot, Subnet: c.Index}
			}
			if s.landed[taskOf(d.As(vote))] && !slices.Contains(owed, d) && ethspec.Selected(s.signWhole(d.Validator, selection), c.Length) {
				owed = append(owed, d)
			}
		}
	}
	return owed
}

// signWhole makes a signature from all the shares, as no operator can.
func (s *simulation) signWhole(index duty.ValidatorIndex, m duty.Message) tbls.Signature {
	v, root := s.keys.Cluster.Validator(index), s.chain.SigningRoot(m)
	var partials []tbls.Partial
	for _, id := range v.Operators[:v.Committee().Threshold()] {
		partials = append(partials, tbls.Partial{X: v.X(id), Point: s.keys.Secrets[id].Shares[v.GenerationID()].SignPartial(s.digest(root))})
	}
	return must(tbls.Combine(partials))
}

package sim

import (
	"math/rand/v2"
	"slices"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/chain"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/scenario"
)

// The seeds from firstGloasSeed on are like those with Ethereum's times, but begin under Gloas or cross that fork.
// Payloads come late or never, and nodes see them apart. So members differ on the index of an attestation.
const firstGloasSeed = 9_000_000_000

// The seeds from firstHezeSeed on are like those, and Heze comes with Gloas or up to two epochs later.
const firstHezeSeed = 11_000_000_000

func addHeze(s *scenario.Scenario) {
	random := rand.New(scenario.Stream(s.Seed, "heze"))
	s.HezeEpoch = new(*s.GloasEpoch + pick(random, 0, 1, 1, 2))
}

// addGloas draws the fork's epoch, the payloads and the bids. It has a stream of its own.
func addGloas(s *scenario.Scenario) {
	random := rand.New(scenario.Stream(s.Seed, "gloas"))
	s.GloasEpoch = new(pick(random, 0, 1, 2, 3))
	s.PayloadCommittee = pick(random, 0, 1, 2)
	early := [2]int64{0, 1000}
	aroundItsDeadline := [2]int64{2000, 4500}
	aroundTheNextVote := [2]int64{9000, 13_000}
	s.PayloadMS = new(pick(random, early, aroundItsDeadline, aroundItsDeadline, aroundTheNextVote))
	s.PayloadSpreadMS = pick[int64](random, 0, 600, 3000)
	s.WithheldShare = pick(random, 0, 0.2, 0.5)
	s.BuilderShare = pick(random, 0, 0, 0.5)
	if s.BuilderShare > 0 {
		s.ListedBuilders = 1
		s.BidSpread = pick(random, 0, 0.02)
	}
}

// gloasBlock returns the block that the process's node builds under Gloas.
// Builders bid only if the network has the proposer's preferences.
func (p *process) gloasBlock(q duty.Query) (_ duty.Value, bait bool, err error) {
	var market chain.Market
	preferences := duty.Duty{Kind: duty.KindProposerPreferences, Slot: q.Slot, Validator: q.Proposer}
	if q.Builder && p.landed[preferences] {
		market = p.world.PoolsMarket()
	}
	view := p.view()
	order := chain.GloasOrder{Network: p.network, Offer: view.BestOffer(q.Slot, market)}
	contents, bait := view.GloasBlock(q, order)
	block, err := p.blockFrom(contents, q)
	if err != nil {
		return nil, bait, err
	}
	block.PayloadGwei = order.Offer.Gwei
	block.Staked = p.staked(q.Slot)
	return block, bait, nil
}

// payloadAttestation returns what the process's node says of a slot's payload.
func (p *process) payloadAttestation(s duty.Slot) (duty.Value, error) {
	data := p.view().AnswerPayloadAttestation(s)
	if data == nil {
		return nil, duty.ErrNoBlock
	}
	return duty.PayloadAttestation{
		Block:          duty.Root(data.BeaconBlockRoot),
		Slot:           s,
		PayloadPresent: data.PayloadPresent,
		BlobsAvailable: data.BlobDataAvailable,
	}, nil
}

// payloadDuties returns the seats of some validators in an epoch's payload committees.
func (p *process) payloadDuties(e duty.Epoch, validators []duty.ValidatorIndex) (duties []duty.Duty) {
	for _, seat := range p.view().PayloadDuties(e, validators) {
		d := duty.Duty{Kind: duty.KindPayloadAttestation, Slot: seat.Slot, Validator: seat.Validator}
		duties = append(duties, d)
	}
	return duties
}

// payloadAttestationsOwed returns those of a payload committee, if every member's node had the block in time.
func (s *simulation) payloadAttestationsOwed(c record.Committee) (owed []duty.Duty) {
	due := s.world.Start(c.Slot) + milliseconds(s.timesOf(c.Slot).PayloadDeadline) - maxSkew
	lacksBlock := func(id uint32) bool { return s.world.View(id, due).PayloadAttestation(c.Slot) == nil }
	for _, seat := range c.Members {
		d := duty.Duty{Kind: duty.KindPayloadAttestation, Slot: c.Slot, Validator: seat.Validator}
		if !slices.ContainsFunc(s.membersFor(d), lacksBlock) && !s.reshuffledSince(s.firstOfEpoch(c.Slot), c.Slot) {
			owed = append(owed, d)
		}
	}
	return owed
}

// payloadVoteIsLate reports whether the blobs are due, and every member's node had the payload in time.
// Only a member whose node lacks something may wait that long.
func (s *simulation) payloadVoteIsLate(d duty.Duty) bool {
	start, times := s.world.Start(d.Slot), s.timesOf(d.Slot)
	lacksPayload := func(id uint32) bool {
		data := s.world.View(id, start+milliseconds(times.PayloadDeadline)-maxSkew).PayloadAttestation(d.Slot)
		return data == nil || !data.PayloadPresent
	}
	members := s.membersFor(d)
	if members == nil { // a handover begins later in this slot, and nothing is known of it yet
		members = s.plan.Committees[d.Validator]
	}
	return s.now > start+milliseconds(times.PayloadAttestationDeadline) && !slices.ContainsFunc(members, lacksPayload)
}

// owesPreferences reports whether a duty is a proposal under Gloas, which was known throughout the slot before.
func (s *simulation) owesPreferences(d duty.Duty) bool {
	known := d.Slot > s.world.FirstSlot() && !s.reshuffledSince(d.Slot-2, d.Slot)
	redrawn := s.chain.EpochOf(d.Slot) == s.world.IzarEpoch() // gossip takes none for the upgrade's epoch
	return d.Kind == duty.KindProposal && s.network.UnderGloas(d.Slot) && known && !redrawn
}

// preparers returns who holds a proposer's key in the slot before its proposal, given who holds it in that slot.
// The two differ in the first slot after a handover.
func (s *simulation) preparers(proposal duty.Duty, members []uint32) []uint32 {
	c := s.successions[proposal.Validator]
	if c != nil && c.watermark != nil && s.chain.EpochOf(proposal.Slot-1) < c.watermark.Target {
		return s.plan.Committees[proposal.Validator]
	}
	return members
}

// reshuffledSince reports whether the duties were drawn again in any slot from first to last.
func (s *simulation) reshuffledSince(first, last duty.Slot) bool {
	from := s.world.Start(first).Milliseconds()
	to := s.world.Start(last + 1).Milliseconds()
	return slices.ContainsFunc(s.plan.Faults.Doing(scenario.Reshuffle), func(f scenario.Fault) bool {
		return from <= f.FromMS && f.FromMS < to
	})
}

func (s *simulation) firstOfEpoch(slot duty.Slot) duty.Slot {
	return s.chain.FirstSlot(s.chain.EpochOf(slot))
}

// timesOf returns the times that the scenario gives a slot.
func (s *simulation) timesOf(slot duty.Slot) scenario.Times {
	return s.plan.TimesOf(int(slot) - int(s.world.FirstSlot()))
}

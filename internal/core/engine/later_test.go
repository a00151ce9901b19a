package engine_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/OffchainLabs/go-bitfield"
	"github.com/attestantio/go-eth2-client/api/v1/fulu"
	"github.com/attestantio/go-eth2-client/spec/altair"
	"github.com/attestantio/go-eth2-client/spec/deneb"
	"github.com/attestantio/go-eth2-client/spec/electra"
	"github.com/attestantio/go-eth2-client/spec/phase0"

	"github.com/splitkey/splitkey/internal/base/tbls"
	"github.com/splitkey/splitkey/internal/core/cluster"
	"github.com/splitkey/splitkey/internal/core/engine"
	"github.com/splitkey/splitkey/internal/core/wire"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/memdisk"
)

const committeeLength = 6

// busyNetwork is a committee of 4 with a real chain's timing and every duty. Validator 0 is in all of the sync committee's subnets.
type busyNetwork struct {
	*network
	sums       func(cluster.OperatorID) byte   // the votes that a member's node has gathered
	done       map[kindAndSlot][]time.Duration // when each submission came, into the slot
	subscribed map[duty.Slot][]duty.Slot       // when each member asked
	signed     map[kindAndSlot]int
}

type kindAndSlot struct {
	kind duty.Kind
	slot duty.Slot
}

func newBusyNetwork(t *testing.T, aggregators uint64) *busyNetwork {
	b := &busyNetwork{
		network: newNetwork(t, 4), sums: func(cluster.OperatorID) byte { return 1 },
		done: map[kindAndSlot][]time.Duration{}, subscribed: map[duty.Slot][]duty.Slot{}, signed: map[kindAndSlot]int{},
	}
	b.chain = &duty.Chain{
		Genesis: chain.Genesis, SlotLength: chain.SlotLength, SlotsPerEpoch: slotsPerEpoch,
		GenesisValidatorsRoot: chain.GenesisValidatorsRoot,
		Deadline:              8 * time.Second, ProposalDeadline: 4 * time.Second,
		AggregatorsPerCommittee: aggregators, AggregatorsPerSyncSubnet: 128, SyncCommitteeSize: 512,
	}
	b.attestationWait = 4 * time.Second
	b.policies = []duty.PolicyChange{{Policy: duty.Policy{Builder: true}}}
	b.intercept = b.serve
	b.now = chain.Start(firstSlot - 3)
	for _, id := range b.committee().Members {
		b.restart(id)
	}
	return b
}

func (b *busyNetwork) restart(id cluster.OperatorID) {
	b.start(id, memdisk.New())
	epoch := chain.EpochOf(firstSlot)
	attest, sync := engine.Duties{Kind: duty.KindAttestation, Epoch: epoch}, engine.Duties{Kind: duty.KindSyncMessage, Epoch: epoch}
	for v := range duty.Slot(slotsPerEpoch) {
		attest.Duties = append(attest.Duties, duty.Duty{Kind: attest.Kind, Slot: firstSlot + v, Validator: duty.ValidatorIndex(v), CommitteeLength: committeeLength})
		sync.Duties = append(sync.Duties, duty.Duty{Kind: sync.Kind, Slot: firstSlot + v, Subnets: 0b1111})
	}
	b.post(id, attest)
	b.post(id, sync)
}

func (b *busyNetwork) serve(m *member, action engine.Action) bool {
	slot, _ := chain.SlotAt(b.now)
	switch a := action.(type) {
	case engine.Fetch:
		if a.Query.Kind == duty.KindAttestation {
			return false
		}
		value, err := b.valueFor(m.Self, a.Query)
		b.post(m.Self, engine.Fetched{Query: a.Query, Value: value, Err: err})
	case engine.Sign:
		for _, r := range a.Requests {
			b.signed[kindAndSlot{r.Duty.Kind, r.Duty.Slot}]++
		}
		return false
	case engine.Subscribe:
		b.subscribed[a.Duty.Slot] = append(b.subscribed[a.Duty.Slot], slot)
	case engine.Submit:
		b.done[kindAndSlot{a.Duty.Kind, a.Duty.Slot}] = append(b.done[kindAndSlot{a.Duty.Kind, a.Duty.Slot}], b.now.Sub(chain.Start(a.Duty.Slot)))
		return false
	default:
		return false
	}
	return true
}

func (b *busyNetwork) valueFor(id cluster.OperatorID, q duty.Query) (duty.Value, error) {
	head, epoch := duty.Root{byte(q.Slot)}, chain.EpochOf(q.Slot)
	vote := duty.Attestation{Slot: q.Slot, Source: duty.Checkpoint{Epoch: epoch - 1}, Target: duty.Checkpoint{Epoch: epoch}}
	switch {
	case q.Kind == duty.KindSyncMessage:
		return duty.SyncMessage{Slot: q.Slot, Head: head}, nil
	case q.Kind == duty.KindContribution && q.About == head:
		return duty.NewContribution(&altair.ContributionAndProof{
			AggregatorIndex: phase0.ValidatorIndex(q.Aggregator), SelectionProof: phase0.BLSSignature(q.Proof),
			Contribution: &altair.SyncCommitteeContribution{Slot: phase0.Slot(q.Slot), SubcommitteeIndex: q.CommitteeIndex, AggregationBits: append(make([]byte, 15), b.sums(id))},
		})
	case q.Kind == duty.KindAggregate && q.About == vote.Root():
		sum := &electra.Attestation{Data: new(phase0.AttestationData), AggregationBits: bitfield.Bitlist{1<<committeeLength | b.sums(id)}, CommitteeBits: bitfield.NewBitvector64()}
		sum.CommitteeBits.SetBitAt(q.CommitteeIndex, true)
		if err := sum.Data.UnmarshalSSZ(vote.Bytes()); err != nil {
			return nil, err
		}
		return duty.NewAggregate(duty.Fulu, &electra.AggregateAndProof{AggregatorIndex: phase0.ValidatorIndex(q.Aggregator), SelectionProof: phase0.BLSSignature(q.Proof), Aggregate: sum})
	}
	return nil, errors.New("no such votes")
}

// expectDone wants so many submissions or more, all within the seconds given.
func (b *busyNetwork) expectDone(k duty.Kind, s duty.Slot, count int, from, before time.Duration) {
	b.t.Helper()
	b.runTo(s+1, -step)
	got := b.done[kindAndSlot{k, s}]
	if len(got) < count || got[0] < from*time.Second || got[len(got)-1] >= before*time.Second {
		b.t.Errorf("slot %d: %v submitted at %v, want %d between seconds %d and %d", s, k, got, count, from, before)
	}
}

func TestEveryKindLandsInItsOwnWindow(t *testing.T) {
	b := newBusyNetwork(t, committeeLength)
	for _, m := range b.members {
		m.headless = true
	}
	for s := duty.Slot(firstSlot); s < firstSlot+2; s++ {
		b.expectDone(duty.KindAttestation, s, 2, 4, 5)
		b.expectDone(duty.KindSyncMessage, s, 2, 4, 5)
		b.expectDone(duty.KindAggregate, s, 2, 8, 9)
		b.expectDone(duty.KindContribution, s, 2*duty.SyncSubnets, 8, 9)
		b.expectDone(duty.KindRegistration, s, 4, 10, 11)
	}
	b.runTo(firstSlot+2, 0)
	if c := b.members[1].duties.Totals().Tally; c.Missed != 0 || c.Done() < 2*8 || b.pairings != 0 {
		t.Errorf("%+v, and %d pairings", c, b.pairings)
	}
}

func TestOnlyTheSelectedAggregateAndTheirNodesHearOfItAhead(t *testing.T) {
	b := newBusyNetwork(t, committeeLength/2)
	b.runTo(firstSlot+slotsPerEpoch, 0)
	for s := duty.Slot(firstSlot); s < firstSlot+slotsPerEpoch; s++ {
		v, root := b.keys.Cluster.Validator(duty.ValidatorIndex(s-firstSlot)), chain.SigningRoot(duty.Selection{Slot: s})
		var partials []tbls.Partial
		for _, id := range v.Operators {
			partials = append(partials, tbls.Partial{X: v.X(id), Point: b.keys.Secrets[id].Shares[v.GenerationID()].SignPartial(tbls.Hash(root[:]))})
		}
		proof, _ := tbls.Combine(partials)
		want := 0
		if b.chain.Selects(duty.Duty{Kind: duty.KindAggregate, CommitteeLength: committeeLength}, proof) {
			want = 4
		}
		asked := b.subscribed[s]
		if len(asked) != want || want > 0 && asked[3] != s-2 || b.signed[kindAndSlot{duty.KindSelection, s}] != want || len(b.done[kindAndSlot{duty.KindAggregate, s}]) != want/2 {
			t.Errorf("slot %d: want %d members; subscribed in %d, signed %v, done %v", s, want, asked, b.signed, b.done)
		}
	}
}

func TestSumsLandWithOneDeadAndEveryNodeHoldingOtherVotes(t *testing.T) {
	b := newBusyNetwork(t, committeeLength)
	b.sums = func(id cluster.OperatorID) byte { return byte(id) / 2 * 3 } // two alike, one other; operator 1 is dead
	b.kill(1)
	for s := duty.Slot(firstSlot); s < firstSlot+4; s++ {
		b.expectDone(duty.KindAggregate, s, 1, 8, 12)
		b.expectDone(duty.KindContribution, s, duty.SyncSubnets, 8, 12)
	}
}

func TestAMemberThatMissedTheEarlySelectionStillAggregates(t *testing.T) {
	b := newBusyNetwork(t, committeeLength)
	b.runTo(firstSlot+2, time.Second)
	b.restart(2)
	b.runTo(firstSlot+3, 0)
	if b.signed[kindAndSlot{duty.KindContribution, firstSlot + 2}] != 3*duty.SyncSubnets {
		t.Error("a member took part in the slot of its start")
	}
	b.kill(1)
	b.expectDone(duty.KindAggregate, firstSlot+3, 1, 8, 12)
}

func TestCatchUpIsAnsweredAtOnceAndDoesNotStopTheAggregates(t *testing.T) {
	b := newBusyNetwork(t, committeeLength)
	b.runTo(firstSlot+1, time.Second) // by now it has asked for the reports that follow its first start
	var answered []time.Duration
	b.tamper = func(_, to cluster.OperatorID, f wire.Frame) wire.Frame {
		if _, ok := f.(*wire.Reports); ok && to == 2 {
			answered = append(answered, b.now.Sub(chain.Start(firstSlot+1)))
		}
		return f
	}
	b.restart(2)
	b.expectDone(duty.KindAggregate, firstSlot+1, 1, 8, 12)
	if !slices.Equal(answered, slices.Repeat([]time.Duration{time.Second}, 3)) {
		t.Errorf("answered at %v, want three at the restart", answered)
	}
}

func TestNothingIsSignedForAnUnknownForkNotEvenAhead(t *testing.T) {
	b := newBusyNetwork(t, committeeLength)
	b.chain.SetForks([]duty.Fork{{Name: duty.Fulu}, {Version: duty.Version{9}, Epoch: chain.EpochOf(firstSlot)}})
	b.runTo(firstSlot+1, 0)
	for _, m := range b.members {
		if c := m.State().Counters; c.Partials != 0 || c.Refused == 0 {
			t.Errorf("operator %d: %+v", m.Self, c)
		}
	}
}

func TestABlockIsDueWhileAttestationsGoOn(t *testing.T) {
	for built, want := range map[time.Duration]bool{2 * time.Second: true, 4 * time.Second: false} {
		b := newBusyNetwork(t, 0)
		b.intercept = func(m *member, action engine.Action) bool {
			fetch, ok := action.(engine.Fetch)
			if !ok || fetch.Query.Kind != duty.KindProposal {
				return b.serve(m, action)
			}
			block, err := duty.NewBlock(&fulu.BlockContents{Block: &electra.BeaconBlock{Slot: firstSlot, Body: &electra.BeaconBlockBody{
				RANDAOReveal: phase0.BLSSignature(fetch.Query.RandaoReveal), Graffiti: [32]byte{byte(m.Self)},
				ExecutionPayload: &deneb.ExecutionPayload{FeeRecipient: [20]byte(fetch.Query.FeeRecipient)},
			}}})
			at := chain.Start(firstSlot).Add(built)
			b.delayed[at] = append(b.delayed[at], func() { b.post(m.Self, engine.Fetched{Query: fetch.Query, Value: block, Err: err}) })
			return true
		}
		for id, m := range b.members {
			m.headless = true
			b.post(id, engine.Duties{Kind: duty.KindProposal, Epoch: chain.EpochOf(firstSlot), Duties: []duty.Duty{{Kind: duty.KindProposal, Slot: firstSlot}}})
		}
		b.expectDone(duty.KindAttestation, firstSlot, 2, 4, 8)
		if proposal := (kindAndSlot{duty.KindProposal, firstSlot}); (b.signed[proposal] > 0) != want || (b.done[proposal] != nil) != want {
			t.Errorf("a block built after %v was signed by %d, and submitted at %v", built, b.signed[proposal], b.done[proposal])
		}
	}
}

// No two of the three nodes have the same head, but the later ones have passed through the earlier ones' heads.
func TestASyncMessageLandsThoughNoTwoNodesShareAHead(t *testing.T) {
	b := newBusyNetwork(t, 0)
	b.kill(1)
	b.members[3].blockLag = chain.SlotLength
	b.members[4].blockLag = 2 * chain.SlotLength
	b.intercept = func(m *member, action engine.Action) bool {
		fetch, ok := action.(engine.Fetch)
		if !ok || fetch.Query.Kind != duty.KindSyncMessage {
			return b.serve(m, action)
		}
		head := duty.SyncMessage{Slot: fetch.Query.Slot, Head: blockOf(m.announced)}
		b.post(m.Self, engine.Fetched{Query: fetch.Query, Value: head})
		return true
	}
	for s := duty.Slot(firstSlot); s < firstSlot+4; s++ {
		b.expectDone(duty.KindSyncMessage, s, 1, 4, 8)
	}
}

func TestARegistrationIsSignedAgainOnlyForARestartedMemberOrANewPolicy(t *testing.T) {
	const (
		kept      = firstSlot + slotsPerEpoch
		restarted = firstSlot + 2*slotsPerEpoch
		changed   = firstSlot + 3*slotsPerEpoch
	)
	b := newBusyNetwork(t, 0)
	b.runTo(firstSlot-3, 0)
	newPolicy := duty.Policy{Builder: true, FeeRecipient: duty.Address{1}}
	b.policies = append(b.policies, duty.PolicyChange{From: chain.EpochOf(changed), Policy: newPolicy})
	for _, id := range b.committee().Members {
		b.restart(id)
	}
	expectSigned := func(s duty.Slot, want int) {
		t.Helper()
		b.expectDone(duty.KindRegistration, s, 4, 10, 11)
		if got := b.signed[kindAndSlot{duty.KindRegistration, s}]; got != want {
			t.Errorf("slot %d: %d members signed a registration, want %d", s, got, want)
		}
	}
	expectSigned(firstSlot, 4)
	expectSigned(kept, 0)
	b.runTo(kept+1, 0)
	for peer, stats := range b.members[1].duties.Peers(nil) {
		if stats.Absent != 0 {
			t.Errorf("operator %d counts as absent from %d duties", peer, stats.Absent)
		}
	}
	b.restart(2)
	expectSigned(restarted, 4)
	expectSigned(changed, 4)
}

func TestAVoteWaitsForTheSlotsOtherVotesButOnlyAMoment(t *testing.T) {
	const moment = 2 * grace // on this chain
	for syncLag, want := range map[time.Duration]struct{ signed, submitted time.Duration }{
		moment / 2:  {moment / 2, moment / 2},
		time.Second: {moment, 2 * moment},
	} {
		b := newBusyNetwork(t, 0)
		b.runTo(firstSlot, -step)
		var signed []time.Duration
		b.intercept = func(m *member, action engine.Action) bool {
			if fetch, ok := action.(engine.Fetch); ok && fetch.Query.Kind == duty.KindSyncMessage {
				at := b.now.Add(syncLag)
				b.delayed[at] = append(b.delayed[at], func() { b.serve(m, action) })
				return true
			}
			if sign, ok := action.(engine.Sign); ok && sign.Requests[0].Duty.Kind == duty.KindAttestation {
				signed = append(signed, b.now.Sub(chain.Start(firstSlot)))
			}
			return b.serve(m, action)
		}
		b.runTo(firstSlot, 2*time.Second)
		submitted := b.done[kindAndSlot{duty.KindAttestation, firstSlot}]
		if slices.Min(signed) != want.signed || slices.Max(submitted) != want.submitted {
			t.Errorf("with the sync message %v late: signed after %v, submitted after %v", syncLag, signed, submitted)
		}
	}
}

package chain

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/ethspec"
	"github.com/splitkey/splitkey/internal/lab/record"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

const allDuties = longSlots + ", aggregation: true, sync_committee: 512, preparation: true, builder_share: 1, blobs: 1"

func (b *testbed) submit(t *testing.T, d duty.Duty, m duty.Message) {
	signed := duty.Signed{Duty: d, Message: m, Signature: b.sign(d.Validator, m)}
	signed.Value, _ = m.(duty.Value)
	if err := b.node(1).Submit(t.Context(), []duty.Signed{signed}); err != nil {
		t.Fatal(err)
	}
}

// vote has all attesters of measured slot 0, and all validators as sync members, do their duty.
func (b *testbed) vote(t *testing.T) (attesters []duty.Duty, data duty.Attestation) {
	attesters = b.world.Owed(b.world.first)[1:]
	data, _ = b.world.View(1, 0).Attestation(b.world.first)
	for _, d := range attesters {
		b.submit(t, d, data)
	}
	for v := range b.world.SyncPositions(firstEpoch) {
		b.submit(t, duty.Duty{Kind: duty.KindSyncMessage, Slot: data.Slot, Validator: v}, duty.SyncMessage{Slot: data.Slot, Head: data.Head})
	}
	return attesters, data
}

func (b *testbed) register(t *testing.T, v duty.ValidatorIndex, to duty.Address) {
	d := duty.Duty{Kind: duty.KindRegistration, Slot: b.world.first, Validator: v}
	b.submit(t, d, d.OnlyMessage(b.chain, duty.ProposerConfig{Key: b.Cluster.Validator(v).PublicKey, FeeRecipient: to, GasLimit: 1}))
}

func TestVerdictsOnExtras(t *testing.T) {
	tier.RealTime(t)
	b := newTestbed(t, allDuties).startNow(t)
	attesters, data := b.vote(t)
	sum := func(operator uint32, d duty.Duty, about duty.Root) duty.Message {
		needed, _ := d.Kind.Needs()
		proof := b.sign(d.Validator, d.As(needed).OnlyMessage(b.chain, duty.ProposerConfig{}))
		return ok(b.node(operator).Fetch(t.Context(), b.chain.NewQuery(d, duty.ProposerConfig{}, proof, about))).Message()
	}
	d := attesters[0].As(duty.KindAggregate)
	whole, partial := sum(1, d, data.Root()).(duty.Aggregate), sum(4, d, data.Root()).(duty.Aggregate)
	if a, p := whole.Spec().Aggregate.AggregationBits.Count(), partial.Spec().Aggregate.AggregationBits.Count(); a != 4 || p != 3 {
		t.Errorf("the nodes have %d and %d votes", a, p)
	}
	falseSum, falseProof, outsider := whole.Spec(), whole.Spec(), d
	falseSum.Aggregate.Signature = partial.Spec().Aggregate.Signature
	falseProof.SelectionProof = falseSum.Aggregate.Signature
	outsider.Validator = b.world.Owed(d.Slot + 1)[1].Validator
	want := []string{"refused: the sum of the votes is false", "refused: the selection proof is false", "not owed", "accepted", "repeat"}
	b.submit(t, d, ok(duty.NewAggregate(duty.Fulu, falseSum)))
	b.submit(t, d, ok(duty.NewAggregate(duty.Fulu, falseProof)))
	b.submit(t, outsider, sum(1, outsider, data.Root()))
	b.submit(t, d, partial)
	b.submit(t, d, whole)
	for _, c := range b.world.Committees(d.Slot)[1:] {
		d := duty.Duty{Kind: duty.KindContribution, Slot: d.Slot, Validator: c.Members[0].Validator, CommitteeIndex: c.Index}
		m := sum(1, d, data.Head).(duty.Contribution)
		b.submit(t, d, m)
		want = append(want, map[bool]string{true: "accepted", false: "not owed"}[b.chain.Selects(d, m.Proof)])
	}

	if stats := ok(b.Finish(t.Context())); stats.Slots[0].SyncMessages != (Tally{8, 8}) {
		t.Errorf("stats: %+v", stats)
	}
	var got []string
	for _, e := range ok(record.Extras.Load(b.Dir)) {
		if e.Kind != ethspec.SyncMessage {
			got = append(got, e.Verdict)
		}
	}
	if !slices.Equal(got, want) {
		t.Errorf("verdicts: %q\nwant %q", got, want)
	}
}

func TestBlocksFollowPreparationAndRegistration(t *testing.T) {
	tier.RealTime(t)
	b := newTestbed(t, allDuties).startNow(t)
	d := b.world.Owed(b.world.first)[0]
	q := b.query(d)
	q.Builder = true
	if _, err := b.node(1).Fetch(t.Context(), q); err == nil {
		t.Error("an unprepared node knew the fee recipient, or the builder bid for a stranger")
	}
	b.exchange(t, "POST /eth/v1/validator/prepare_beacon_proposer", []object{{"validator_index": fmt.Sprint(d.Validator), "fee_recipient": q.FeeRecipient}})
	full := b.perform(t, 1, d)
	b.register(t, d.Validator, duty.Address{7})
	blinded := ok(b.node(1).Fetch(t.Context(), q)).(*duty.BlindedBlock)

	full.Value.(*duty.Block).Contents().Blobs[0][0]++
	forged := *blinded.Spec()
	forged.Body = new(*forged.Body)
	forged.Body.ExecutionPayloadHeader = new(*forged.Body.ExecutionPayloadHeader)
	forged.Body.ExecutionPayloadHeader.GasUsed++
	for _, value := range []duty.Value{full.Value, ok(duty.NewBlindedBlock(&forged)), blinded} {
		if err := b.node(1).Submit(t.Context(), []duty.Signed{{Duty: d, Message: value.Message(), Value: value, Signature: b.sign(d.Validator, value.Message())}}); err != nil {
			t.Fatal(err)
		}
	}
	ok(b.Finish(t.Context()))
	if got := ok(record.Blocks.Load(b.Dir)); got[0].Flaw == "" || got[0].FeeRecipient != q.FeeRecipient || got[1].Flaw == "" ||
		got[2] != (record.Block{Root: blinded.Message().Root(), FeeRecipient: duty.Address{7}, Blinded: true, Blobs: 1}) {
		t.Errorf("blocks: %+v", got)
	}
}

func TestCommitteesHaveEachAttesterOnce(t *testing.T) {
	w := NewWorld(planOf("{validators: 1100, operators: 8, slots: 4, slots_per_epoch: 4, aggregation: true}"))
	placed := 0
	for s := w.first; w.measured(s); s++ {
		for _, c := range w.Committees(s) {
			positions := map[int]bool{}
			for _, m := range c.Members {
				positions[m.Position] = m.Position < c.Length
			}
			if placed += len(positions); len(positions) != c.Length || slices.Contains(slices.Collect(maps.Values(positions)), false) {
				t.Errorf("%+v", c)
			}
		}
	}
	if placed != 1100 {
		t.Errorf("%d positions", placed)
	}
}

func TestUnfitNodes(t *testing.T) {
	w := worldOf("events: [{at: 2, for: 3, who: {ids: [1]}, do: syncing}, {at: 2, for: 3, who: {ids: [2]}, do: optimistic}]")
	if during, after := w.View(1, ms(4900)), w.View(1, ms(5000)); during.headSlot() != w.first+1 || after.headSlot() != w.first+4 || during.NextChange() != 5*time.Second {
		t.Errorf("a syncing node's head is %d, then %d", during.headSlot(), after.headSlot())
	}
	if !w.View(2, ms(4900)).Head().Optimistic || w.View(2, ms(5000)).Head().Optimistic {
		t.Error("an optimistic node does not say so for just as long")
	}
}

package interop

import (
	"errors"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/lab/record"
)

const (
	theirs     = index(ourValidators)
	emptySlot  = 100
	aggregates = `p2p_pubsub_deliver_total{topic="/eth2/0/beacon_aggregate_and_proof/ssz_snappy"} 128` + "\n"
)

// flawless is four epochs in which validator 0 and one of Prysm's do everything but one block, and validator 0 exits.
func flawless() *evidence {
	e := &evidence{
		slots: 4 * slotsPerEpoch, finalised: 2, validators: make([]validator, validators), syncCommittee: []index{theirs, 0},
		blocks: map[duty.Slot]block{}, aggregated: map[duty.Slot]bool{}, contributions: 1,
		judged: "slasher_attestations_processed_total 9\nslasher_blocks_processed_total 9\n", rechecked: aggregates,
	}
	for slot := range e.slots {
		e.committees = append(e.committees, committee{slot, []index{theirs, 0}})
		e.proposers = append(e.proposers, proposer{slot + 1, 0})
		e.aggregated[slot] = true
		var b block
		b.Body.Attestations = []attestation{{Bits: record.Hex{0b111}}}
		b.Body.Attestations[0].Data.Slot = slot
		b.Body.Sync.Bits, b.Body.Payload.FeeRecipient = record.Hex{0b11}, ourFeeRecipient
		if slot == 0 {
			b.Body.Blobs, b.Body.Payload.Transactions, b.Body.Exits = make([]record.Hex, 1), make([]record.Hex, 2), make([]exit, 1)
		}
		e.blocks[slot+1] = b
	}
	next := e.blocks[emptySlot+1]
	next.Body.Attestations = append(next.Body.Attestations, e.blocks[emptySlot].Body.Attestations...)
	e.blocks[emptySlot+1], e.proposers[emptySlot-1].Index = next, theirs
	delete(e.blocks, emptySlot)
	return e
}

// inBlocks changes the first n blocks.
func inBlocks(n duty.Slot, change func(*block)) func(*evidence) {
	return func(e *evidence) {
		for slot := range n {
			b := e.blocks[slot+1]
			change(&b)
			e.blocks[slot+1] = b
		}
	}
}

func TestEachFlawFailsItsOwnFinding(t *testing.T) {
	for name, c := range map[string]struct {
		flaw func(*evidence)
		want string
	}{
		"none":                      {func(*evidence) {}, ""},
		"one vote in 128 is lost":   {inBlocks(1, func(b *block) { b.Body.Attestations = nil }), ""},
		"only Prysm's votes":        {inBlocks(2, func(b *block) { b.Body.Attestations[0].Bits = record.Hex{0b101} }), "attestations"},
		"an empty slot has no vote": {func(e *evidence) { e.blocks[emptySlot+1].Body.Attestations[0].Bits[0] = 0b101 }, "empty slots"},
		"finality is late":          {func(e *evidence) { e.finalised = 1 }, "finality"},
		"blocks are missing":        {func(e *evidence) { e.proposers = append(e.proposers, proposer{200, 0}, proposer{201, 0}) }, "blocks"},
		"no blob":                   {inBlocks(1, func(b *block) { b.Body.Blobs = nil }), "payloads"},
		"only Prysm's has a blob":   {inBlocks(1, func(b *block) { b.Proposer = theirs }), "payloads"},
		"fees go astray":            {inBlocks(1, func(b *block) { b.Body.Payload.FeeRecipient = otherFeeRecipient }), "payloads"},
		"only Prysm's sync bits":    {inBlocks(7, func(b *block) { b.Body.Sync.Bits = record.Hex{0b01} }), "sync bits"},
		"no contribution":           {func(e *evidence) { e.contributions = 0 }, "sync bits"},
		"no aggregate":              {func(e *evidence) { clear(e.aggregated) }, "aggregates"},
		"only relayed aggregates":   {func(e *evidence) { e.home = aggregates }, "aggregates"},
		"an invalid message":        {func(e *evidence) { e.rechecked += rejectedMetric + `{topic="t"} 1` }, "gossip"},
		"no exit":                   {inBlocks(1, func(b *block) { b.Body.Exits = nil }), "exit"},
		"someone is slashed":        {func(e *evidence) { e.validators[3].Validator.Slashed = true }, "slashing"},
		"a slashing waits":          {func(e *evidence) { e.slashings = 1 }, "slashing"},
		"the slasher is idle":       {func(e *evidence) { e.judged = "" }, "slashing"},
	} {
		e := flawless()
		c.flaw(e)
		bad := slices.DeleteFunc(e.judge([]index{0}), func(f finding) bool { return f.verdict == good })
		if len(bad) > 1 || (len(bad) == 0) != (c.want == "") || len(bad) == 1 && bad[0].topic != c.want {
			t.Errorf("%s: got %v, want a failure of %q", name, bad, c.want)
		}
	}
}

func TestOnlyOurContributionsCount(t *testing.T) {
	e := evidence{aggregated: map[duty.Slot]bool{}}
	err := readEvents(strings.NewReader(`event: attestation
data: {"aggregation_bits":"0x1f","data":{"slot":"7"}}

event: contribution_and_proof
data: {"message":{"aggregator_index":"55"}}

event: contribution_and_proof
data: {"message":{"aggregator_index":"56"}}
`), e.hear)
	if !errors.Is(err, io.ErrUnexpectedEOF) || e.contributions != 1 || len(e.aggregated) != 1 || !e.aggregated[7] {
		t.Errorf("got %d contributions, aggregates of %v, and %v", e.contributions, e.aggregated, err)
	}
}

func TestMissingProgramsAreNamed(t *testing.T) {
	t.Setenv("PATH", t.TempDir())
	_, err := Run(t.Context(), Options{Dir: filepath.Join(t.TempDir(), "out"), Epochs: 6, Slot: 3 * time.Second})
	if err == nil || !strings.Contains(err.Error(), "not on PATH: beacon-chain, validator, prysmctl, geth") {
		t.Errorf("got %v", err)
	}
}

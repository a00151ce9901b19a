package income

import (
	"math/big"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

func valuerOf(node *execution.Client) valuer {
	chain := duty.NewChain(duty.Network{}, duty.ChainSpec{SlotMS: 12_000, SlotsPerEpoch: 32, GenesisTime: 1})
	return valuer{source: &source{Reader: &Reader{}, chain: chain}, node: node}
}

func TestAnExecutionPaymentIsAtMostWhatWasPromised(t *testing.T) {
	tier.RealTime(t)
	ours, builder, stranger := duty.Address{1}, duty.Address{3}, duty.Address{4}
	const promised = 900
	for last, want := range map[lastTransaction]int64{
		{builder, ours, promised, 1}:  promised,
		{builder, ours, 500, 1}:       500,
		{builder, ours, 32e9, 1}:      promised,
		{stranger, ours, promised, 1}: promised,
		{stranger, ours, 32e9, 1}:     0,
	} {
		v := valuerOf(nodeWithBlock(t, builder, last))
		b, err := v.readPayload(t.Context(), 0, duty.Root{7})
		if err != nil {
			t.Fatal(err)
		}
		if got, err := v.executionPayment(t.Context(), b, ours, big.NewInt(promised)); err != nil || got.Int64() != want {
			t.Errorf("%+v counts as %v (%v), want %d", last, got, err, want)
		}
	}
}

func TestReceiptsMustAddUpToTheirBlocksGas(t *testing.T) {
	tier.RealTime(t)
	for name, c := range map[string]struct {
		header, soFar execution.Quantity
		isTaken       bool
	}{"sound": {100, 100, true}, "against the header": {60, 100, false}, "against the running sum": {100, 60, false}} {
		node := nodeWithBlock(t, duty.Address{}, lastTransaction{}, func(answers object) {
			answers["eth_getBlockByHash"].(object)["gasUsed"] = c.header
			receipts := answers["eth_getBlockReceipts"].([]execution.Outcome)
			receipts[0].GasSoFar, receipts[1].GasSoFar = 50, c.soFar
		})
		if err := valuerOf(node).valuePayload(t.Context(), new(Proposal), duty.Root{7}); (err == nil) != c.isTaken {
			t.Errorf("%s: %v", name, err)
		}
	}
}

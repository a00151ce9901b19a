package income

import (
	"context"
	"encoding/json"
	"fmt"
	"math/big"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

type object = map[string]any

// lastTransaction ends a block of two, each of which pays 100 wei of priority fees.
type lastTransaction struct {
	from, to    duty.Address
	wei, status execution.Quantity
}

func nodeWithBlock(t *testing.T, coinbase duty.Address, last lastTransaction, edits ...func(answers object)) *execution.Client {
	receipt := func(id byte, status execution.Quantity) execution.Receipt {
		return execution.Receipt{Transaction: duty.Root{id}, Status: status, GasUsed: 50, GasPrice: 9}
	}
	block := object{
		"number": "0x1", "hash": duty.Root{7}, "parentHash": duty.Root{6}, "timestamp": "0x1", "baseFeePerGas": "0x7",
		"miner": coinbase, "transactions": []duty.Root{{1}, {2}}, "withdrawals": []object{},
	}
	answers := object{
		"eth_chainId": "0x5", "eth_getBalance": "0x0", "eth_getBlockByHash": block, "eth_getBlockByNumber": block,
		"eth_getBlockReceipts": []execution.Outcome{{Receipt: receipt(1, 1)}, {Receipt: receipt(2, last.status), From: last.from, To: last.to}},

		"eth_getTransactionByBlockHashAndIndex": object{"hash": duty.Root{2}, "value": last.wei},
	}
	for _, edit := range edits {
		edit(answers)
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var request struct{ Method string }
		_ = json.NewDecoder(r.Body).Decode(&request)
		_ = json.NewEncoder(w).Encode(object{"jsonrpc": "2.0", "result": answers[request.Method]})
	}))
	t.Cleanup(server.Close)
	node, err := execution.New(server.URL, execution.Config{ChainID: func(context.Context, duty.Network) (uint64, error) { return 5, nil }})
	if err != nil {
		t.Fatal(err)
	}
	return node
}

func TestABuildersPaymentIsToldFromFees(t *testing.T) {
	tier.RealTime(t)
	ours, former, builder, stranger := duty.Address{1}, duty.Address{2}, duty.Address{3}, duty.Address{4}
	paid := func(source Source, to duty.Address, wei int64) Proposal {
		return Proposal{Source: source, FeeRecipient: to, Wei: big.NewInt(wei)}
	}
	for name, c := range map[string]struct {
		coinbase duty.Address
		last     lastTransaction
		want     Proposal
	}{
		"our own block":                    {ours, lastTransaction{stranger, stranger, 900, 1}, paid(Local, ours, 200)},
		"we spend last in our own block":   {ours, lastTransaction{ours, stranger, 900, 1}, paid(Local, ours, 200)},
		"we are paid last in our own":      {ours, lastTransaction{stranger, ours, 900, 1}, paid(Local, ours, 200)},
		"a node paid its own address":      {former, lastTransaction{stranger, builder, 900, 1}, paid(Local, former, 200)},
		"a builder pays":                   {builder, lastTransaction{builder, ours, 900, 1}, paid(Builder, ours, 900)},
		"it pays from another account":     {builder, lastTransaction{stranger, ours, 900, 1}, paid(Builder, ours, 900)},
		"it pays our former fee recipient": {builder, lastTransaction{builder, former, 900, 1}, paid(Builder, former, 900)},
		"our contract refuses the payment": {builder, lastTransaction{builder, ours, 900, 0}, paid(Builder, ours, 0)},
	} {
		s := &source{
			Reader: &Reader{Lives: map[duty.ValidatorIndex]Life{0: {FeeRecipient: func(duty.Epoch) duty.Address { return ours }}}},
			chain:  duty.NewChain(duty.Network{}, duty.ChainSpec{SlotMS: 12_000, SlotsPerEpoch: 32, GenesisTime: 1}),
		}
		var got Proposal
		err := valuer{source: s, node: nodeWithBlock(t, c.coinbase, c.last)}.valuePayload(t.Context(), &got, duty.Root{7})
		if err != nil || fmt.Sprint(got) != fmt.Sprint(c.want) {
			t.Errorf("%s: %s paid %v wei to %v; %v", name, got.Source, got.Wei, got.FeeRecipient, err)
		}
	}
}

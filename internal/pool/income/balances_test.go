package income

import (
	"math/big"
	"testing"

	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
	"github.com/splitkey/splitkey/internal/lab/tier"
)

func TestEtherFromInsideATransactionCountsOnlyIfTheBuilderNamedIt(t *testing.T) {
	tier.RealTime(t)
	ours, builder, contract, stranger := duty.Address{1}, duty.Address{2}, duty.Address{3}, duty.Address{4}
	const payment, deposit, fees = 7e9, 3e18, 200
	call := lastTransaction{builder, contract, 0, 1}
	for name, c := range map[string]struct {
		coinbase             duty.Address
		last                 lastTransaction
		input                []byte
		weGain, contractPays int64
		wei, unprovenGwei    int64
	}{
		"a contract passes the payment on":  {builder, lastTransaction{builder, contract, payment, 1}, nil, payment, 0, payment, 0},
		"it pays from its own balance":      {builder, call, nil, payment, payment, payment, 0},
		"it is told what to pay":            {builder, call, big.NewInt(payment).FillBytes(make([]byte, 36)), payment, 1, payment, 0},
		"a deposit comes, and no payment":   {builder, call, nil, deposit, 0, 0, deposit / 1e9},
		"a deposit comes beside it":         {builder, call, nil, deposit + payment, payment, 0, (deposit + payment) / 1e9},
		"a deposit comes in our own block":  {ours, lastTransaction{stranger, contract, deposit, 1}, nil, fees + deposit, 0, fees, deposit / 1e9},
		"a plain transfer in our own block": {ours, lastTransaction{stranger, ours, deposit, 1}, nil, fees + deposit, 0, fees, 0},
	} {
		v := valuerOf(nodeWithBlock(t, c.coinbase, c.last, func(answers object) {
			answers["eth_getTransactionByBlockHashAndIndex"].(object)["input"] = execution.Data(c.input)
		}))
		v.Lives = map[duty.ValidatorIndex]Life{0: {FeeRecipient: func(duty.Epoch) duty.Address { return ours }}}
		v.balances = []balance{ // each other is zero
			{v.node.Name(), duty.Root{7}, ours, big.NewInt(c.weGain)}, {v.node.Name(), duty.Root{6}, contract, big.NewInt(c.contractPays)},
		}
		var got Proposal
		must(0, v.valuePayload(t.Context(), &got, duty.Root{7}))
		if got.FeeRecipient != ours {
			got.Wei.SetInt64(0)
		}
		if got.Wei.Int64() != c.wei || int64(got.UnprovenGwei) != c.unprovenGwei {
			t.Errorf("%s: %v wei count, and %d gwei are unproven", name, got.Wei, got.UnprovenGwei)
		}
	}
}

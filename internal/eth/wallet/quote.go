package wallet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"strings"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
)

// Gwei is the usual unit of a gas price, in wei.
const Gwei = 1_000_000_000

// leastTip is the lowest with which geth, by default, puts a transaction in a block. A node may advise less.
const leastTip = Gwei / 1000

var errShort = errors.New("send it the difference")

// Quote is what some calls will cost. Amounts are in wei.
type Quote struct {
	Account  duty.Address
	Gas      uint64
	GasPrice uint64   // the present base fee and tip
	Likely   *big.Int // at that price, with what the calls burn
	Needed   *big.Int // what the account must hold for a node to take the calls
	Balance  *big.Int
}

// Check returns an error if the account cannot pay. It asks for a quarter more than is needed now, rounded up, since the
// gas and its price change before the next try.
func (q Quote) Check() error {
	if q.Balance.Cmp(q.Needed) >= 0 {
		return nil
	}
	unit := big.NewInt(1000 * Gwei)
	asked := new(big.Int).Rsh(q.Needed, 2)
	asked.Add(asked, q.Needed).Add(asked, unit).Div(asked, unit).Mul(asked, unit)
	return fmt.Errorf("account %v holds %s ETH, and needs %s ETH: %w", q.Account, Ether(q.Balance), Ether(asked), errShort)
}

// Quote returns what some calls would cost now, if this wallet sent them. It sends nothing.
func (w *Wallet) Quote(ctx context.Context, calls ...anchor.Call) (q Quote, _ error) {
	err := w.onAnyNode(ctx, func() (err error) {
		q, err = w.quote(ctx, calls)
		return err
	})
	return q, err
}

func (w *Wallet) quote(ctx context.Context, calls []anchor.Call) (Quote, error) {
	q := Quote{Account: w.Address(), Likely: new(big.Int), Needed: new(big.Int)}
	fees, price, err := w.fees(ctx)
	if err != nil {
		return Quote{}, err
	}
	if q.Balance, err = w.node.Balance(ctx, q.Account); err != nil {
		return Quote{}, err
	}
	q.GasPrice = price
	for _, call := range calls {
		gas, err := w.estimate(ctx, call)
		if err != nil {
			return Quote{}, err
		}
		q.Gas += gas
		q.Likely.Add(q.Likely, Cost(gas, price, call.Value))
		q.Needed.Add(q.Needed, Cost(gasLimit(gas), fees.Cap, call.Value))
	}
	return q, nil
}

// estimate returns the gas of a call. A node refuses to estimate for an account that cannot pay the call's value.
// So it is then told to assume a balance. If it cannot, the zero address has one on public networks, and neither
// contract looks at its sender.
func (w *Wallet) estimate(ctx context.Context, call anchor.Call) (uint64, error) {
	// A call to an address with no code would succeed, and do nothing.
	if deployed, err := w.node.HasCode(ctx, call.To); err != nil {
		return 0, err
	} else if !deployed {
		return 0, fmt.Errorf("%w at %v", execution.ErrNotDeployed, call.To)
	}
	gas, err := w.node.EstimateGas(ctx, w.Address(), call)
	if refused(err) {
		if funded, failure := w.node.EstimateFundedGas(ctx, w.Address(), call); failure == nil {
			gas, err = funded, nil
		} else if anonymous, failure := w.node.EstimateGas(ctx, duty.Address{}, call); failure == nil {
			gas, err = anonymous, nil
		}
	}
	if err == nil && gas > maxGas {
		err = fmt.Errorf("the call needs %d gas, and a transaction may have %d", gas, maxGas)
	}
	return gas, err
}

// gasLimit leaves room for the state to change between the estimate and the block.
func gasLimit(estimate uint64) uint64 { return min(estimate+estimate/4, maxGas) }

// fees returns what to offer now, and the price that a block would charge. The cap outlasts six full blocks, but takes
// at most half of the room under the limit, since no tip can rise without it.
func (w *Wallet) fees(ctx context.Context) (_ Fees, price uint64, _ error) {
	head, err := w.node.Head(ctx)
	if err != nil {
		return Fees{}, 0, err
	}
	tip, err := w.node.SuggestedTip(ctx)
	if err != nil {
		return Fees{}, 0, err
	}
	limit := w.options.MaxGasPrice
	if head.BaseFee >= limit {
		return Fees{}, 0, fmt.Errorf("%w: it is %s gwei, and the limit is %s", ErrGasPrice, inGwei(head.BaseFee), inGwei(limit))
	}
	tip = min(max(tip, leastTip), limit-head.BaseFee)
	fees := Fees{Tip: tip, Cap: min(2*head.BaseFee+tip, (head.BaseFee+tip+limit)/2)}.within(limit)
	return fees, min(head.BaseFee+fees.Tip, fees.Cap), nil
}

// outbid returns a fee that replaces another. Nodes want a tenth more, of both the tip and the cap.
func outbid(fee uint64) uint64 { return fee + fee/8 + 1 }

// within returns fees that keep to a limit. If no offer could replace them, they take the tips of many more at once.
func (f Fees) within(limit uint64) Fees {
	const lastTips = 8
	if outbid(f.Cap) > limit {
		f = Fees{Tip: lastTips * f.Tip, Cap: limit}
	}
	return Fees{Tip: min(f.Tip, f.Cap), Cap: f.Cap}
}

// affordable returns the highest gas price, up to a limit, at which a balance pays for a transaction.
func affordable(balance *big.Int, t Transaction, limit uint64) uint64 {
	if balance.Cmp(Cost(t.Gas, limit, t.Value)) >= 0 {
		return limit
	}
	forGas := new(big.Int).Sub(balance, Cost(0, 0, t.Value))
	if forGas.Sign() <= 0 {
		return 0
	}
	return forGas.Div(forGas, new(big.Int).SetUint64(t.Gas)).Uint64()
}

// Cost returns the wei of some gas at a price, and a value.
func Cost(gas, price, value uint64) *big.Int {
	wei := new(big.Int).SetUint64(gas)
	return wei.Mul(wei, new(big.Int).SetUint64(price)).Add(wei, new(big.Int).SetUint64(value))
}

// Ether writes an amount of wei in ETH, to nine places at most.
func Ether(wei *big.Int) string { return decimal(wei, Gwei*Gwei) }

func inGwei(wei uint64) string { return decimal(new(big.Int).SetUint64(wei), Gwei) }

func decimal(wei *big.Int, unit int64) string {
	text := new(big.Rat).SetFrac(wei, big.NewInt(unit)).FloatString(9)
	return strings.TrimSuffix(strings.TrimRight(text, "0"), ".")
}

// Export writes calls for another wallet to send, in order: a JSON list of the objects that eth_sendTransaction takes.
func Export(chainID uint64, calls ...anchor.Call) ([]byte, error) {
	messages := make([]execution.Message, len(calls))
	for i, call := range calls {
		messages[i] = execution.NewMessage(call)
		messages[i].ChainID = execution.Quantity(chainID)
	}
	return json.MarshalIndent(messages, "", "  ")
}

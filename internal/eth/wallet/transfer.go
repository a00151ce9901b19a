package wallet

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/big"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
	"github.com/splitkey/splitkey/internal/eth/execution"
)

// ErrNothingLeft means that an account holds no more than a transfer would cost.
var ErrNothingLeft = errors.New("the account holds no more than a transfer costs")

// Sweep is a transfer of all that an account holds, or of as much as one call can carry.
type Sweep struct {
	Quote
	transaction Transaction
	head        execution.Block // when it was planned
}

// Wei returns what the receiver gets.
func (s Sweep) Wei() *big.Int { return new(big.Int).SetUint64(s.transaction.Value) }

// IsWhole reports whether the sweep leaves only what its gas has not used.
func (s Sweep) IsWhole() bool { return s.transaction.Value < math.MaxUint64 }

// PlanSweep sends nothing. The sweep takes the place of a transaction that blocks pass over.
func (w *Wallet) PlanSweep(ctx context.Context, to duty.Address) (s Sweep, _ error) {
	if err := w.catchUpOnce(ctx); err != nil {
		return s, err
	}
	err := w.onAnyNode(ctx, func() (err error) {
		s, err = w.planSweep(ctx, to)
		return err
	})
	return s, err
}

func (w *Wallet) planSweep(ctx context.Context, to duty.Address) (s Sweep, err error) {
	t := Transaction{Call: anchor.Call{To: to, Value: 1}}
	if s.head, err = w.head(ctx); err != nil {
		return s, err
	}
	if s.Quote, err = w.quote(ctx, nil); err != nil {
		return s, err
	}
	if s.Balance.Cmp(Cost(transferGas, s.GasPrice, 0)) <= 0 {
		return s, ErrNothingLeft
	}
	if t.ChainID, err = w.node.ChainID(ctx); err != nil {
		return s, err
	}
	if t.Nonce, err = w.freeNonce(ctx, s.head); err != nil {
		return s, err
	}
	if t.Fees, _, err = w.fees(ctx); err != nil {
		return s, err
	}
	if s.Gas, err = w.node.EstimateGas(ctx, s.Account, t.Call); err != nil { // a contract takes more, or refuses ether
		return s, fmt.Errorf("%v may take no ether: %w", to, err)
	}
	t.Gas = gasLimit(s.Gas)
	s.Likely, s.Needed = Cost(s.Gas, s.GasPrice, 0), Cost(t.Gas, t.Cap, 0)
	rest := new(big.Int).Sub(s.Balance, s.Needed)
	if rest.Sign() <= 0 {
		return s, ErrNothingLeft
	}
	if t.Value = math.MaxUint64; rest.IsUint64() {
		t.Value = rest.Uint64()
	}
	s.transaction = t
	return s, nil
}

// Sweep sends a sweep, and waits until a block has it. After ErrNonceUsed, the balance calls for another plan.
func (w *Wallet) Sweep(ctx context.Context, s Sweep) (execution.Receipt, error) {
	p := w.newPending(s.transaction)
	defer w.Release(p)
	var receipt execution.Receipt
	err := w.launch(ctx, p, s.head)
	if err == nil {
		receipt, err = w.await(ctx, p, giveUp)
	}
	if p.failed != (duty.Root{}) {
		return receipt, fmt.Errorf("transaction %v: %w", p.failed, ErrReverted)
	}
	if err == nil && receipt.Status != 1 {
		err = fmt.Errorf("block %d has transaction %v, but execution node %s has no receipt to say that the ether arrived: "+
			"look at the account's balance", receipt.Block, receipt.Transaction, w.node.Name())
	}
	return receipt, err
}

package execution

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file has the requests by which a pool learns whom a block has paid.

// codePruned is the JSON-RPC error for a block whose history has expired.
const codePruned = 4444

// ErrNoHistory means that the node answers, but lacks a block or its receipts.
var ErrNoHistory = errors.New("it lacks that part of the chain's history")

// Payload is a block, with those whom it pays.
type Payload struct {
	Number       Quantity
	Hash         duty.Root
	Parent       duty.Root     `json:"parentHash"`
	Time         Quantity      `json:"timestamp"`
	BaseFee      *Quantity     `json:"baseFeePerGas"`
	Coinbase     *duty.Address `json:"miner"` // takes the priority fees
	GasUsed      *Quantity
	Transactions []duty.Root
	Withdrawals  []Withdrawal
}

// Withdrawal is a payment from a validator's or a builder's balance on the beacon chain.
type Withdrawal struct {
	From    Quantity     `json:"validatorIndex"`
	Address duty.Address `json:"address"`
	Gwei    Quantity     `json:"amount"`
}

// Outcome is a receipt with its transaction's two ends.
type Outcome struct {
	Receipt
	From duty.Address `json:"from"`
	To   duty.Address `json:"to"` // zero if it made a contract
	// GasSoFar is what the block has used with this transaction. It is zero if the node does not say.
	GasSoFar Quantity `json:"cumulativeGasUsed,omitempty"`
}

// PayloadWithHash returns a block of any branch.
func (c *Client) PayloadWithHash(ctx context.Context, hash duty.Root) (*Payload, error) {
	return c.payload(ctx, "eth_getBlockByHash", hash, func(p *Payload) bool { return p.Hash == hash })
}

// PayloadAt returns the block with a number, on the node's present chain.
func (c *Client) PayloadAt(ctx context.Context, number Quantity) (*Payload, error) {
	return c.payload(ctx, "eth_getBlockByNumber", number, func(p *Payload) bool { return p.Number == number })
}

func (c *Client) payload(ctx context.Context, method string, which any, isAsked func(*Payload) bool) (*Payload, error) {
	p := new(Payload)
	switch err := c.recall(ctx, p, method, which, false); {
	case err != nil:
		return nil, err
	case p.BaseFee == nil || p.Coinbase == nil || p.Transactions == nil || p.Withdrawals == nil:
		return nil, c.failed(method, errors.New("the block lacks its base fee, fee recipient, transactions or withdrawals"))
	case !isAsked(p):
		return nil, c.failed(method, errors.New("it gave another block"))
	}
	return p, nil
}

// Outcomes returns the receipt of each of a block's transactions, in order.
func (c *Client) Outcomes(ctx context.Context, p *Payload) (outcomes []Outcome, _ error) {
	const method = "eth_getBlockReceipts"
	if len(p.Transactions) == 0 {
		return nil, nil
	}
	if err := c.recall(ctx, &outcomes, method, p.Hash); err != nil {
		return nil, err
	}
	if len(outcomes) == 0 {
		return nil, c.failed(method, ErrNoHistory)
	}
	var gas Quantity
	fits := func(o Outcome, id duty.Root) bool {
		if o.GasSoFar != 0 {
			if gas += o.GasUsed; gas != o.GasSoFar {
				return false
			}
		}
		return o.Transaction == id && o.GasUsed > 0 && o.GasPrice >= *p.BaseFee
	}
	if !slices.EqualFunc(outcomes, p.Transactions, fits) {
		return nil, c.failed(method, fmt.Errorf("the receipts do not fit the transactions of block %d", p.Number))
	}
	return outcomes, nil
}

// Cargo is what a transaction carries.
type Cargo struct {
	Wei   *big.Int
	Input []byte
}

// Sent returns what one of a block's transactions carries.
func (c *Client) Sent(ctx context.Context, p *Payload, position int) (Cargo, error) {
	const method = "eth_getTransactionByBlockHashAndIndex"
	var transaction struct {
		Hash  duty.Root
		Value string
		Input Data
	}
	if err := c.recall(ctx, &transaction, method, p.Hash, Quantity(position)); err != nil {
		return Cargo{}, err
	}
	wei, ok := parseWei(transaction.Value)
	if !ok || transaction.Hash != p.Transactions[position] {
		return Cargo{}, c.failed(method, errors.New("the answer is another transaction, or has no value"))
	}
	return Cargo{wei, transaction.Input}, nil
}

// BalanceAfter returns an account's wei after a block. Each client has its own words for a state that it has dropped,
// so any refusal is ErrNoHistory.
func (c *Client) BalanceAfter(ctx context.Context, block duty.Root, account duty.Address) (*big.Int, error) {
	wei, err := c.balance(ctx, account, map[string]any{"blockHash": block})
	if _, refused := errors.AsType[*Refusal](err); refused || errors.Is(err, errEmpty) {
		return nil, fmt.Errorf("%w: %w", err, ErrNoHistory)
	}
	return wei, err
}

// recall is call for something that the chain is known to have.
func (c *Client) recall(ctx context.Context, result any, method string, params ...any) error {
	err := c.call(ctx, result, method, params...)
	if refusal, ok := errors.AsType[*Refusal](err); ok && refusal.Code == codePruned || errors.Is(err, errEmpty) {
		return fmt.Errorf("%w: %w", err, ErrNoHistory)
	}
	return err
}

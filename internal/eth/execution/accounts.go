package execution

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/big"
	"strings"

	"github.com/splitkey/splitkey/internal/eth/anchor"
	"github.com/splitkey/splitkey/internal/eth/duty"
)

// This file has the requests that only a sender of transactions makes.

// Receipt says how a transaction ended. A reorg can undo it.
type Receipt struct {
	Transaction duty.Root `json:"transactionHash"`
	BlockHash   duty.Root `json:"blockHash"`
	Block       Quantity  `json:"blockNumber"`
	Status      Quantity  `json:"status"` // 1 unless the call failed
	GasUsed     Quantity  `json:"gasUsed"`
	GasPrice    Quantity  `json:"effectiveGasPrice"`
}

// Nonce returns how many transactions of an account the chain has.
func (c *Client) Nonce(ctx context.Context, account duty.Address) (uint64, error) {
	return c.quantity(ctx, "eth_getTransactionCount", account, "latest")
}

// NonceAt is Nonce as of a recent block of the node's present chain.
func (c *Client) NonceAt(ctx context.Context, account duty.Address, block uint64) (uint64, error) {
	return c.quantity(ctx, "eth_getTransactionCount", account, Quantity(block))
}

// PendingNonce is Nonce with the transactions that wait at the node.
func (c *Client) PendingNonce(ctx context.Context, account duty.Address) (uint64, error) {
	return c.quantity(ctx, "eth_getTransactionCount", account, "pending")
}

// SuggestedTip returns the node's advice on the priority fee, in wei for each gas.
func (c *Client) SuggestedTip(ctx context.Context) (uint64, error) {
	return c.quantity(ctx, "eth_maxPriorityFeePerGas")
}

// EstimateGas returns the gas that a call needs at the head.
func (c *Client) EstimateGas(ctx context.Context, from duty.Address, call anchor.Call) (uint64, error) {
	message := NewMessage(call)
	message.From = from
	return c.quantity(ctx, "eth_estimateGas", message)
}

// EstimateFundedGas is EstimateGas as if the sender had ether. Not every node takes such an override of the state.
func (c *Client) EstimateFundedGas(ctx context.Context, from duty.Address, call anchor.Call) (uint64, error) {
	message := NewMessage(call)
	message.From = from
	override := map[string]any{from.String(): map[string]any{"balance": Quantity(math.MaxUint64)}}
	return c.quantity(ctx, "eth_estimateGas", message, "latest", override)
}

func (c *Client) quantity(ctx context.Context, method string, params ...any) (uint64, error) {
	var q Quantity
	err := c.call(ctx, &q, method, params...)
	return uint64(q), err
}

// Balance returns an account's wei.
func (c *Client) Balance(ctx context.Context, account duty.Address) (*big.Int, error) {
	return c.balance(ctx, account, "latest")
}

func (c *Client) balance(ctx context.Context, account duty.Address, block any) (*big.Int, error) {
	var text string
	if err := c.call(ctx, &text, "eth_getBalance", account, block); err != nil {
		return nil, err
	}
	if wei, ok := parseWei(text); ok {
		return wei, nil
	}
	return nil, c.failed("eth_getBalance", fmt.Errorf("%.80q is no balance", text))
}

func parseWei(text string) (*big.Int, bool) {
	const maxText = 2 + 64
	digits, prefixed := strings.CutPrefix(text, "0x")
	if !prefixed || len(text) > maxText {
		return nil, false
	}
	wei, ok := new(big.Int).SetString(digits, 16)
	return wei, ok && wei.Sign() >= 0
}

// HasCode reports whether there is a contract at an address.
func (c *Client) HasCode(ctx context.Context, address duty.Address) (bool, error) {
	var code Data
	err := c.call(ctx, &code, "eth_getCode", address, "latest")
	return len(code) > 0, err
}

// Broadcast hands a signed transaction to the node.
func (c *Client) Broadcast(ctx context.Context, signed []byte) error {
	return c.call(ctx, new(duty.Root), "eth_sendRawTransaction", Data(signed))
}

// Receipt returns a transaction's receipt, if the node's chain has the transaction.
func (c *Client) Receipt(ctx context.Context, transaction duty.Root) (r Receipt, found bool, _ error) {
	err := c.call(ctx, &r, "eth_getTransactionReceipt", transaction)
	if errors.Is(err, errEmpty) {
		return r, false, nil
	}
	return r, err == nil, err
}

// RequestFee returns what the contract of EIP-7002 or EIP-7251 asks for a request now, in wei.
func (c *Client) RequestFee(ctx context.Context, contract duty.Address) (uint64, error) {
	var answer Data
	if err := c.call(ctx, &answer, "eth_call", NewMessage(anchor.Call{To: contract}), "latest"); err != nil {
		return 0, err
	}
	fee := new(big.Int).SetBytes(answer)
	if len(answer) != 32 || !fee.IsUint64() {
		return 0, c.failed("eth_call", fmt.Errorf("the contract at %v names no fee that anybody could pay", contract))
	}
	return fee.Uint64(), nil
}

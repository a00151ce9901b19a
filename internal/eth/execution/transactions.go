package execution

import (
	"context"
	"encoding/json"
	"errors"

	"github.com/splitkey/splitkey/internal/eth/duty"
)

// Transaction is a signed transaction of EIP-1559, as a node shows it. Only its signature proves that it exists.
type Transaction struct {
	ChainID Quantity     `json:"chainId"`
	Nonce   Quantity     `json:"nonce"`
	Tip     Quantity     `json:"maxPriorityFeePerGas"`
	Cap     Quantity     `json:"maxFeePerGas"`
	Gas     Quantity     `json:"gas"`
	From    duty.Address `json:"from"`
	To      duty.Address `json:"to"`
	Value   Quantity     `json:"value"`
	Input   Data         `json:"input"`
	V       Quantity     `json:"v"`
	R       Word         `json:"r"`
	S       Word         `json:"s"`
}

// Word is a number of up to 256 bits, in big-endian bytes.
type Word [32]byte

// MarshalText writes 0x hex.
func (w Word) MarshalText() ([]byte, error) { return Data(w[:]).MarshalText() }

// UnmarshalText reads 0x hex, with or without leading zeros.
func (w *Word) UnmarshalText(text []byte) error {
	number, ok := parseWei(string(text))
	if !ok {
		return errors.New("no 256-bit number in 0x hex")
	}
	number.FillBytes(w[:])
	return nil
}

// HasTransaction reports whether the node has a transaction, in a block or waiting for one.
func (c *Client) HasTransaction(ctx context.Context, transaction duty.Root) (bool, error) {
	err := c.call(ctx, &struct{}{}, "eth_getTransactionByHash", transaction)
	if errors.Is(err, errEmpty) {
		return false, nil
	}
	return err == nil, err
}

// FindTransaction returns the transaction that uses an account's nonce, if a block of the node's present chain has it.
func (c *Client) FindTransaction(ctx context.Context, block uint64, from duty.Address, nonce uint64) (t Transaction, found bool, _ error) {
	var b struct{ Transactions []json.RawMessage }
	if err := c.call(ctx, &b, "eth_getBlockByNumber", Quantity(block), true); err != nil {
		return t, false, err
	}
	for _, text := range b.Transactions {
		var each Transaction
		// What does not fit the type, such as a value of over 64 bits, is from no wallet of ours.
		if json.Unmarshal(text, &each) == nil && each.From == from && uint64(each.Nonce) == nonce {
			return each, true, nil
		}
	}
	return t, false, nil
}
